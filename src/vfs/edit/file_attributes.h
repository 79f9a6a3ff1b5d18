#pragma once

#include "vfs/edit/edit_call.h"

// Carries the changes of a working copy's mode, owner and extended attributes to the file that it was cloned for.
namespace sparsefs::vfs {

// The value of metadata::kWorkingCopyAttribute for a new working copy of a regular file.
std::string encode_first_attributes(const Inode& copy);

// Applies to `target` what has changed in each of `copies` since then, with the permissions that the caller would need
// in place. A file that has replaced the working copy changes nothing. Returns whether `target` has changed.
Result<bool> apply_attribute_changes(const EditCall& call, std::span<const metadata::PinnedInode> copies,
                                     Inode& target);

}  // namespace sparsefs::vfs
