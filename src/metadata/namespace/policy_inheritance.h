#pragma once

#include "metadata/inode.h"

// Each inode stores the policy in effect for it, so an open needs no read of its ancestors. The transaction that
// changes a directory's policy also puts its keys::format_policy_update(), which stays until all its entries have
// inherited the change (journal/directory-policies.md).
namespace sparsefs::metadata {

class NamespaceTransaction;

// An extended attribute of a file that was empty when it lost `commit=fsync`, and so may have an unpublished first
// save.
inline constexpr const char* kFormerFsyncAttribute = "system.sparsefs.former_fsync";

// Returns the policy that `inode` gets in a directory with `parent_policy`. A file with several links keeps the keys
// that this directory leaves unset, since another of its directories may have set them.
Policy compute_inherited_policy(const Inode& inode, const Policy& parent_policy);
// Gives `inode` that policy, and returns true if it differs. The caller must then store the attributes.
bool inherit_policy(NamespaceTransaction& transaction, Inode& inode, const Policy& parent_policy);

// Applies inherit_policy() to the inode that has `name`, if any.
Status update_entry_policy(etcd::KeyValueStore& etcd, const EntryName& name, const CallContext& context);
// Passes every pending change down to the leaves. Safe to interrupt, and to run concurrently with itself. Each request
// has the whole timeout of `context`, and none starts after `deadline`, which gives kUnavailable.
Status propagate_policies(etcd::KeyValueStore& etcd, const CallContext& context, Deadline deadline = Deadline::max());

}  // namespace sparsefs::metadata
