#pragma once

#include "metadata/inode.h"

// Maintains Inode::link_parents, so that a file loses a policy key when none of its directories sets it any more. The
// caller of each function must then store the attributes.
namespace sparsefs::metadata {

class NamespaceTransaction;

// An older release drops them when it rewrites the attributes.
inline constexpr uint64_t kMinLinkParentsFormatVersion = 4;
// Each is a condition of an update, and a rename may have those of two files. With more links, they are unknown.
inline constexpr size_t kMaxLinkParentCount = 8;

// `inode.link_count` includes the new link in `parent_id`. `existing_name` may be any name, and counts only if it leads
// to `inode`.
Status add_link_parent(NamespaceTransaction& transaction, Inode& inode, const EntryName& existing_name,
                       InodeId parent_id);
// Moves one link from `parent_id` to `new_parent_id`, or removes it if that is 0.
Status replace_link_parent(NamespaceTransaction& transaction, Inode& inode, InodeId parent_id, InodeId new_parent_id);
// Replaces each value of the policy that no directory of `inode` has. Does nothing if those are unknown.
Status drop_unset_policy_keys(NamespaceTransaction& transaction, Inode& inode);

}  // namespace sparsefs::metadata
