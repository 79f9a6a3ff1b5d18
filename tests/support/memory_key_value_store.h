#pragma once

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "etcd/key_value_store.h"

namespace sparsefs {

// etcd's transactions, revisions and limits in memory. key_value_store_test.cc checks it against a real etcd. It knows
// no restore generations: a sequence is a revision. Thread-safe.
class MemoryKeyValueStore final : public etcd::KeyValueStore {
 public:
  enum class Fault {
    kNone,
    kRequestLost,     // kUnavailable; never applied.
    kReplyLost,       // kUnavailable; applied.
    kRequestDelayed,  // kUnavailable; applied by deliver_delayed_requests().
    kResent,          // Applied twice, as after a lost reply; the caller gets the second result, with `was_resent`.
    kNoSpace,         // kNoSpace if it has a put. etcd still serves reads and deletions at its quota.
  };
  // Runs before each transaction, on its thread and with no lock held, so it may block or use this store.
  using FaultHook = std::function<Fault(const etcd::Transaction&)>;

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override
      EXCLUDES(mutex_);
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override EXCLUDES(mutex_);
  uint64_t get_format_version() override { return format_version_; }

  void set_format_version(uint64_t version) { format_version_ = version; }
  void set_fault_hook(FaultHook hook) EXCLUDES(mutex_);
  // Applies them oldest first, and returns how many there were.
  size_t deliver_delayed_requests() EXCLUDES(mutex_);
  // Makes reads below `revision` fail with kConflict.
  void compact_revisions(etcd::Sequence revision) EXCLUDES(mutex_);
  etcd::Sequence get_revision() const EXCLUDES(mutex_);

 private:
  // The states of one key by mod_revision. A deletion has create_revision 0.
  using Versions = std::map<etcd::Sequence, etcd::KeyValue>;

  etcd::Sequence get_sequence_offset() override { return 0; }
  Result<etcd::TransactionResult> apply_transaction(const etcd::Transaction& transaction) REQUIRES(mutex_);
  bool check_condition(const etcd::Compare& condition) const REQUIRES(mutex_);
  std::vector<etcd::KeyValue> read_range(const std::string& key, const std::string& range_end,
                                         etcd::Sequence revision) const REQUIRES(mutex_);

  std::atomic<uint64_t> format_version_ = etcd::kSupportedFormatVersion;
  mutable Mutex mutex_;
  std::map<std::string, Versions> keys_ GUARDED_BY(mutex_);
  etcd::Sequence revision_ GUARDED_BY(mutex_) = 1;
  etcd::Sequence compacted_revision_ GUARDED_BY(mutex_) = 0;
  FaultHook fault_hook_ GUARDED_BY(mutex_);
  std::vector<etcd::Transaction> delayed_requests_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs
