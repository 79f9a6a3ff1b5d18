#pragma once

#include "metadata/inode.h"

namespace sparsefs::metadata {

// Whether a commit record can say that it is not synced. Before format version 3 it cannot, so every one is.
inline bool can_store_unsynced_commit(etcd::KeyValueStore& etcd) { return etcd.get_format_version() >= 3; }

struct SyncedMark {
  etcd::Sequence revision = 0;  // Of etcd afterwards.
  bool has_entry = true;
};

// Sets Head::is_synced in the history entry `entry.key` of inode `id`, and in its head if that is the same commit. Does
// nothing if the entry is gone. It takes one request if `entry` has the current value and mod_revision of both keys; an
// empty value stands for unknown.
Result<SyncedMark> mark_commit_synced(etcd::KeyValueStore& etcd, InodeId id, etcd::KeyValue entry,
                                      const CallContext& context);

// For a commit whose history entry is gone. Fails with kFenced unless the head shows that no metadata restore undid it.
Status check_commit_not_undone(etcd::KeyValueStore& etcd, InodeId id, const Head& commit, const CallContext& context);

}  // namespace sparsefs::metadata
