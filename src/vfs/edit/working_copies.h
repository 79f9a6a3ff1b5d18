#pragma once

#include "vfs/edit/edit_call.h"

namespace sparsefs::vfs {

class SnapshotView;

// Records the base of a pending edit, and returns that file or directory, if any, as it was then.
Result<std::optional<metadata::TreeState>> start_edit(EditCall& call, uint64_t part_count);

// Creates the parts of a started edit. Each has a clone of `tree`, if there is one, under the name of the target.
// `target` is the result of start_edit().
Status create_working_copies(const EditCall& call, const std::optional<metadata::TreeState>& tree,
                             const std::optional<metadata::TreeState>& target);

// Returns what a handle of `kind` and `inode` shows: the committed state of a file or directory, a revision, or a part
// of a snapshot. The attributes are those for a copy by the caller.
Result<metadata::TreeState> read_source(const EditCall& call, KernelInodeKind kind, const Inode& inode,
                                        SnapshotView& snapshots);

// Undoes what create_working_copies() has changed in the attributes. If `parent`, the directory that gets `tree`, is in
// another edit, then `tree` becomes a part of that working copy.
void set_published_attributes(metadata::TreeState& tree, const Inode& parent);

}  // namespace sparsefs::vfs
