#pragma once

#include "metadata/history/unsynced_writes.h"

// A job that has closed a file no longer learns from its descriptor that a rollback has undone the commit. So the
// rollback leaves an UnsyncedWrite, the *mark*, on each such file and on each directory that has lost an entry.
namespace sparsefs::metadata {

// Returns the marks for the rollback from the durable `present_keys` to `restored_keys`, which are those of
// `restored_sequence`. They include the marks of earlier rollbacks that this one does not undo. `rollback_sequence`
// is above the sequences of both states, and at most that of the backup which preserves the present one.
Result<std::vector<etcd::Put>> make_rollback_marks(std::span<const etcd::Put> present_keys,
                                                   std::span<const etcd::Put> restored_keys,
                                                   etcd::Sequence restored_sequence, etcd::Sequence rollback_sequence);

// Fails with kIo, once, if a rollback has undone a commit of `host_name` and left the head of `inode` in its place.
// The mark stays for the next rename or link.
Status report_rollback_mark(etcd::KeyValueStore& etcd, const Inode& inode, const std::string& host_name,
                            const CallContext& context);

}  // namespace sparsefs::metadata
