#pragma once

#include <atomic>

#include "etcd/key_value_store.h"

namespace sparsefs {

// Forwards every call, and counts what it costs etcd. Thread-safe.
class CountingKeyValueStore final : public etcd::KeyValueStore {
 public:
  explicit CountingKeyValueStore(etcd::KeyValueStore& store) : store_(store) {}

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override {
    return count_reply(store_.execute(transaction, context));
  }
  Result<etcd::TransactionResult> read_confirmed(const etcd::Transaction& read, etcd::Sequence sequence,
                                                 const CallContext& context) override {
    return count_reply(store_.read_confirmed(read, sequence, context));
  }
  Status confirm_sequence(etcd::Sequence sequence, const CallContext& context) override {
    ++request_count;
    return store_.confirm_sequence(sequence, context);
  }
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override {
    ++request_count;
    return store_.check_sequence(sequence, context);
  }
  Error watch_keys(const etcd::WatchRequest& request, const CallContext& context) override {
    etcd::WatchRequest counted_request = request;
    counted_request.receive_changes = [&](std::span<const etcd::KeyChange> changes) {
      change_count += changes.size();
      request.receive_changes(changes);
    };
    ++watch_start_count;
    ++running_watch_count;
    Error error = store_.watch_keys(counted_request, context);
    --running_watch_count;
    return error;
  }
  uint64_t get_format_version() override { return store_.get_format_version(); }

  std::atomic<size_t> request_count = 0;
  std::atomic<size_t> key_count = 0;     // In replies.
  std::atomic<size_t> change_count = 0;  // That watches have delivered.
  std::atomic<size_t> watch_start_count = 0;
  std::atomic<size_t> running_watch_count = 0;

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }

  Result<etcd::TransactionResult> count_reply(Result<etcd::TransactionResult> result) {
    ++request_count;
    if (!result) return result;
    for (const std::vector<etcd::KeyValue>& keys : result->results) key_count += keys.size();
    return result;
  }

  etcd::KeyValueStore& store_;
};

}  // namespace sparsefs
