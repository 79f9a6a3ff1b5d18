#pragma once

#include "base/clock.h"
#include "base/expiry_detector.h"
#include "metadata/session/host_fencing.h"

namespace sparsefs::maintenance {

// Releases what killed and paused processes retain. Not thread-safe.
class HostFencer {
 public:
  static constexpr Duration kMaxObservationGap = std::chrono::seconds(10);
  // A pending backup retains all older garbage and is cheap to repeat, so it is cancelled long before the fencing.
  static constexpr Duration kBackupTimeout = std::chrono::seconds(20);

  HostFencer(etcd::KeyValueStore& etcd, Duration fence_timeout)
      : etcd_(etcd),
        fence_detector_(make_detector_options(fence_timeout)),
        backup_detector_(make_detector_options(kBackupTimeout)) {}

  // The caller's own session provides the other heartbeat.
  static ExpiryDetector::Options make_detector_options(Duration timeout) {
    return {.timeout = timeout, .max_gap = kMaxObservationGap, .needs_other_heartbeat = true};
  }

  // Lists the hosts once. `clock` is read after that.
  Status run_pass(const Clock& clock, const CallContext& context);

 private:
  etcd::KeyValueStore& etcd_;
  ExpiryDetector fence_detector_;
  ExpiryDetector backup_detector_;
};

}  // namespace sparsefs::maintenance
