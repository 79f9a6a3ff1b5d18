#pragma once

#include "vfs/edit/edit_call.h"

// The directories above the target of an edit, as the metadata has them.
namespace sparsefs::vfs {

struct PathConditions {
  std::vector<etcd::Compare> conditions;
  bool is_complete = false;  // They cover every directory above the target.
};

// Fails with kConflict if a directory between the mount's root and the target has been renamed or replaced since the
// edit was created. The result holds until that happens to one of the nearest ones.
Result<PathConditions> check_target_path(const EditCall& call);

// Fails with kConflict if directory `id` is in a tree that an edit has replaced.
Status check_not_replaced(const EditCall& call, InodeId id);

// Makes the kernel look directory `id` up by its present path, which getcwd(2) and /proc then show.
Status locate_directory(const EditCall& call, InodeId id);

}  // namespace sparsefs::vfs
