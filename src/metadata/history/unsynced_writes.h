#pragma once

#include <set>

#include "metadata/inode.h"

// The keys by which a host tells the others that a file has writes which are not in its head
// (docs/metadata.md). Each commit and the removal of the file delete them. Below format version 4 there are none, and
// these functions make no request.

namespace sparsefs::metadata {

// The values are stored.
enum class UnsyncedCause {
  kPolicy = 0,            // The file has `commit=fsync`.
  kFailedClose = 1,       // The writes were discarded, and their process may have missed the error.
  kBackgroundCommit = 2,  // A commit that no process waits for has begun.
  // No write is missing: a close has published the head of a file with `commit=fsync`, and no fsync, rename or link has
  // confirmed it. The key belongs to no host.
  kUnconfirmedHead = 3,
};

struct UnsyncedWrite {
  InodeId inode_id = 0;
  std::string host_name;  // Identifies one mount of the host.
  InodeId directory_id = 0;
  etcd::Sequence base_sequence = 0;      // The key has no effect once the file has another head.
  bool is_reported = false;              // A call on that host has failed for these writes.
  bool is_closed = false;                // By a writer that was not killed.
  etcd::Sequence creation_sequence = 0;  // Of the key. Not stored.
  UnsyncedCause cause = UnsyncedCause::kPolicy;
  bool was_overwritten = false;  // The key has had more than one put. Not stored.
  // Of a first save whose host will publish it at the release of its last handle: until when others wait for that.
  Timestamp publication_deadline;
  etcd::Sequence rollback_sequence = 0;  // Of a mark (rollback_marks.h), if known.
};

bool has_unsynced_write_keys(etcd::KeyValueStore& etcd);
etcd::Put make_unsynced_write_put(const UnsyncedWrite& write);
// Whether the format version has UnsyncedCause::kUnconfirmedHead.
bool can_store_unconfirmed_head(etcd::KeyValueStore& etcd);
// Whether `head` is empty only because `write` has not been published.
bool is_unpublished_first_save(const UnsyncedWrite& write, const Head& head);
// Reads the keys of file `inode_id` as of `sequence`, or as of now if that is 0.
etcd::Get make_unsynced_write_get(InodeId inode_id, etcd::Sequence sequence = 0);
// Returns nothing for a key of another kind.
Result<std::optional<UnsyncedWrite>> try_decode_unsynced_write(const etcd::KeyValue& key);
// Does nothing if the file was removed.
Status put_unsynced_write(etcd::KeyValueStore& etcd, const UnsyncedWrite& write, const CallContext& context);
Result<bool> has_unsynced_writes(etcd::KeyValueStore& etcd, const CallContext& context);
Result<std::vector<UnsyncedWrite>> list_unsynced_writes(etcd::KeyValueStore& etcd, const std::set<InodeId>& inode_ids,
                                                        const CallContext& context);
Result<std::vector<UnsyncedWrite>> list_all_unsynced_writes(etcd::KeyValueStore& etcd, const CallContext& context);
// That of one host, or those of every host if `host_name` is absent.
Status delete_unsynced_writes(etcd::KeyValueStore& etcd, InodeId inode_id, std::optional<std::string> host_name,
                              const CallContext& context);
// Adds the deletion of all those of file `inode_id` to `writes`.
void add_unsynced_write_deletion(etcd::KeyValueStore& etcd, InodeId inode_id, std::vector<etcd::Operation>& writes);
// The same, but leaves a key of UnsyncedCause::kUnconfirmedHead for the head that `writes` store.
void add_unconfirmed_head_writes(InodeId inode_id, InodeId directory_id, std::vector<etcd::Operation>& writes);
// Deletes each key of `writes` that has that cause.
Status confirm_heads(etcd::KeyValueStore& etcd, std::span<const UnsyncedWrite> writes, const CallContext& context);

}  // namespace sparsefs::metadata
