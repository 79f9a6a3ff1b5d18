#pragma once

#include "metadata/namespace.h"

namespace sparsefs::vfs {

// Commits the newest history entry of file `id`, with the `mtime` and `kind` of `request`. Fails with kStale unless
// that entry is a draft whose base is the head.
Status publish_newest_draft(metadata::Namespace& directory_tree, metadata::Session& session, metadata::InodeId id,
                            metadata::CommitRequest request, const CallContext& context);

}  // namespace sparsefs::vfs
