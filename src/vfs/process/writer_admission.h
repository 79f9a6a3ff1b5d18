#pragma once

#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// Fails with kPermissionDenied if the mount could not tell the death of `caller` from a close or an exit. Logs the
// cause and the remedies, at most once a second. An untraceable process of the mount's own user is admitted, and
// its exit counts as a death unless /proc shows an exit call.
Status check_writer_visibility(const Caller& caller, Visibility visibility);

}  // namespace sparsefs::vfs
