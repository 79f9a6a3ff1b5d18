#pragma once

#include "base/clock.h"
#include "base/expiry_detector.h"
#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Releases the file locks of hosts that have stopped their heartbeats. It compares no clocks: a holder is dead once
// this object has seen its key unchanged for kHolderTimeout. Any number of reapers may run. Not thread-safe.
class LockReaper {
 public:
  static constexpr Duration kPassInterval = std::chrono::seconds(1);
  static constexpr Duration kHolderTimeout = std::chrono::seconds(20);

  // How long the tokens and the revocation record of a former holder stay. This alone is measured by wall clocks.
  static constexpr std::chrono::days kRevocationRetention{30};
  static constexpr Duration kCollectionInterval = std::chrono::hours(1);

  LockReaper(etcd::KeyValueStore& etcd, Clock& clock) : etcd_(etcd), clock_(clock) {}

  // Call one of these two every kPassInterval. The first reads every holder. The second reads the suspects, or
  // with `is_blocked` every holder if there are few, and returns whether it has revoked one.
  Status run_pass(const CallContext& context);
  Result<bool> check_suspects(bool is_blocked, const CallContext& context);
  // The holder with that key is a suspect until its next heartbeat or its removal.
  void add_suspect(const std::string& holder_key);

 private:
  // Returns whether it has revoked a holder.
  Result<bool> remove_expired_holders(std::span<const etcd::KeyValue> holders, const CallContext& context);
  Result<bool> revoke_holder(const etcd::KeyValue& holder, const CallContext& context);
  Status delete_holders(const std::set<std::string>& holder_ids, const CallContext& context);
  Status collect_revocations(const CallContext& context);

  etcd::KeyValueStore& etcd_;
  Clock& clock_;
  Deadline next_collection_time_;
  Deadline next_count_time_;                        // Until then, there are taken to be too many holders to read.
  std::map<std::string, etcd::Sequence> suspects_;  // The heartbeat of each, or 0 before its first read.
  ExpiryDetector detector_{{.timeout = kHolderTimeout, .max_gap = 3 * kPassInterval}};
};

}  // namespace sparsefs::metadata
