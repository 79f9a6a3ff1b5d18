#pragma once

#include "metadata/locks/lock_table.h"

// The queue of the blocking exclusive requests for a whole file. The key of an entry has a ticket, the sequence that
// its host had read, and the newest sorts first. So a request reads only the entries just ahead of its own. To release
// 0.5.0 they are waiter keys like any other.
namespace sparsefs::metadata {

std::string format_queue_key(InodeId id, etcd::Sequence ticket, std::string_view holder_id, uint64_t number);

// What one request sees of the queue.
struct QueuePosition {
  static constexpr size_t kMaxPredecessorCount = 4;

  etcd::Sequence sequence = 0;  // Of the read.
  bool has_entry = false;
  std::vector<etcd::KeyValue> predecessors;  // The nearest first.
  LockTable table;                           // Only if there is no predecessor.
};

// `queue_key` is that of the request's entry, or empty.
Result<QueuePosition> read_queue_position(etcd::KeyValueStore& etcd, InodeId id, const std::string& queue_key,
                                          const CallContext& context);

// Returns once `key` has changed after `sequence`, or `context` has expired. After an error it may have changed unseen.
Status wait_for_key_change(etcd::KeyValueStore& etcd, const std::string& key, etcd::Sequence sequence,
                           Duration keepalive_interval, const CallContext& context);

}  // namespace sparsefs::metadata
