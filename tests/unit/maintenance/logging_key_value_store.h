#pragma once

#include "etcd/log_record.h"
#include "etcd/restore_generation.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::maintenance {

// An etcd in memory whose client adds log records, as EtcdClient does, and waits for none. Thread-safe.
class LoggingKeyValueStore final : public etcd::KeyValueStore {
 public:
  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override {
    const MutexLock lock(mutex_);
    const etcd::LoggedTransaction logged(transaction, known_sequence.value_or(unlogged.get_revision()));
    etcd::TransactionResult result = TRY(unlogged.execute(logged.get_transaction(), context));
    history_.push_back(logged.get_transaction());
    if (auto records = logged.extract_record(result).records; !records.empty()) chain_.extend({"", std::move(records)});
    return result;
  }
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override {
    return unlogged.check_sequence(sequence, context);
  }
  uint64_t get_format_version() override { return etcd::kMinLogFormatVersion; }

  // Returns the newest records, as a client of that generation would send them.
  etcd::RecordChain get_chain(const std::string& generation_id) {
    const MutexLock lock(mutex_);
    return {generation_id, chain_.records};
  }

  // Gives the empty `target` the state of this store, like a copy of etcd's disk.
  void copy_to(LoggingKeyValueStore& target) {
    const MutexLock lock(mutex_);
    for (const etcd::Transaction& transaction : history_) CHECK(target.unlogged.execute(transaction, {}));
  }

  MemoryKeyValueStore unlogged;
  std::optional<etcd::Sequence> known_sequence;  // Replaces the current one in the IDs of records.

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }

  Mutex mutex_;
  etcd::RecordChain chain_ GUARDED_BY(mutex_);
  std::vector<etcd::Transaction> history_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::maintenance
