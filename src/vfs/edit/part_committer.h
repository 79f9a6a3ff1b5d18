#pragma once

#include "vfs/edit/target_path.h"

// The conditional commit of clones onto their origin. It stores at most tree nodes, and no file data.
namespace sparsefs::vfs {

// A working copy, or a clone of a merge.
struct Part {
  InodeId inode_id = 0;
  std::string name;  // For error messages.
  uint64_t index = 0;
  bool is_directory = false;
};

// Makes one synced commit to the regular file `id`, which must have `name`, with the changes of the heads of `parts`.
// Returns the conditions that it had on the path. Its errors are those of publish_edit().
Result<PathConditions> commit_parts(const EditCall& call, std::span<const Part> parts, const EntryName& name,
                                    InodeId id);

// Fails if commit_parts() would refuse the origins of the clones `parts`. Changes nothing.
Status check_clones(const EditCall& call, std::span<const Part> parts);

// A file that is open here keeps its name after another host has replaced it. If that is the name of the target, and
// the file only has readers, this makes the next open get the published inode `id`.
void supersede_replaced_reader(const EditCall& call, InodeId id);

// Makes this host's next open or stat of `inode` get a commit that no open file has made. Readers keep their revision.
void show_commit(const EditCall& call, Inode inode, const metadata::CommitRequest& request,
                 const metadata::CommitResult& result);

// Whether the history of file `id` has the commit of commit_parts().
Result<bool> has_committed_parts(const EditCall& call, InodeId id);

}  // namespace sparsefs::vfs
