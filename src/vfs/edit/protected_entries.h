#pragma once

#include "vfs/edit/edit_call.h"

namespace sparsefs::vfs {

// Fails with kPermissionDenied unless `result` has each entry of `target` that the caller may not remove, and the
// contents of each such file that the caller may not write. The caller may have moved their directories.
Status check_protected_entries(const EditCall& call, const metadata::TreeState& target,
                               const metadata::TreeState& result);

}  // namespace sparsefs::vfs
