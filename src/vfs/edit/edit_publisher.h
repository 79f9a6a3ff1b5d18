#pragma once

#include "vfs/edit/edit_call.h"

namespace sparsefs::vfs {

// Gives the target of a started edit the contents of its working copies or clones, in one etcd transaction, and at most
// once however often it is called. An existing file gets a commit. Anything else is cloned again, out of the reach of
// any remaining writer, and renamed.
//
// Fails with kConflict if the target has changed or the parts contradict each other. After kUnavailable or kCancelled
// the outcome is unknown. After any other error the target is unchanged.
Status publish_edit(EditCall& call);

// Adds regular files of `directory` to the clones of a merge.
Status add_clones(const EditCall& call, const Inode& directory, std::span<const std::string> names);

}  // namespace sparsefs::vfs
