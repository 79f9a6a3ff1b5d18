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

  // Call every kPassInterval.
  Status run_pass(const CallContext& context);

 private:
  Status remove_holder(const etcd::KeyValue& holder, const CallContext& context);
  Status collect_revocations(const CallContext& context);

  etcd::KeyValueStore& etcd_;
  Clock& clock_;
  Deadline next_collection_time_;
  ExpiryDetector detector_{{.timeout = kHolderTimeout, .max_gap = 3 * kPassInterval}};
};

}  // namespace sparsefs::metadata
