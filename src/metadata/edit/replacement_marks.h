#pragma once

#include "base/context_factory.h"
#include "metadata/edit/edit_record.h"
#include "metadata/edit/tree_state.h"

// etcd cannot compare every inode of a tree in the transaction that exchanges it. So an edit first marks those inodes,
// and each commit and each update of a directory requires that its inode has no mark. An update that meets one either
// makes the pending exchange fail or, after the exchange, fails itself. Neither waits for the other.
namespace sparsefs::metadata {

// The prefix of the marks of one inode. The removal of the inode must delete them.
std::string format_replacement_marks(InodeId id);

// Marks each inode of `tree`, which `edit.result_id` is to replace or has replaced. Returns false if an inode was
// removed meanwhile, or the edit has ended. With no `edit.result_id`, `tree` is a working copy, whose updates fail from
// now on.
Result<bool> put_replacement_marks(etcd::KeyValueStore& etcd, const Edit& edit, const TreeState& tree,
                                   const ContextFactory& contexts);

// Whether an edit had exchanged the tree of inode `id` by `sequence`, and the inode had no name outside it.
Result<bool> is_replaced(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence sequence, const CallContext& context);

// Deletes `marks`, and fails the attempts of their edits that have been planned. A concurrent change can leave a mark.
// Fails with kStale if an edit has replaced the inode.
Status revoke_replacement_marks(etcd::KeyValueStore& etcd, std::span<const etcd::KeyValue> marks,
                                const CallContext& context);
// The same for the marks of inode `id`.
Status revoke_replacement_marks(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context);

}  // namespace sparsefs::metadata
