#pragma once

#include <vector>

#include "base/clock.h"
#include "base/expiry_detector.h"
#include "base/mutex.h"
#include "etcd/key_value_store.h"

namespace sparsefs::maintenance {

// The etcd keys of the processes that share the task `task_name`. They are in no backup and not in the metadata log.
inline std::string format_work_prefix(std::string_view task_name) {
  return std::format("sparsefs-work/{}/", task_name);
}

// The live processes that share one task, and which of them owns each item. Members learn of a change at different
// times, and a paused one does not know that it has expired, so an item can briefly have two owners or none. The
// division therefore only saves work: the task itself must be safe when two processes run it. Thread-safe.
class WorkGroup {
 public:
  static constexpr Duration kHeartbeatInterval = std::chrono::seconds(2);
  static constexpr Duration kMemberTimeout = std::chrono::seconds(10);

  WorkGroup(etcd::KeyValueStore& etcd, std::string_view task_name, Clock& clock);

  // Sends a heartbeat if one is due, reads the members, and removes those without a heartbeat for kMemberTimeout. The
  // first call joins the group. Call it at least once per kHeartbeatInterval, from one thread.
  Status refresh_members(const CallContext& context) EXCLUDES(mutex_);
  // Spares the others the timeout.
  Status leave_group(const CallContext& context);

  const std::string& get_member_id() const { return member_id_; }
  // Both answer as of the last refresh. A change of the members moves only the items of those that joined or left.
  bool is_member(const std::string& member_id) const EXCLUDES(mutex_);
  bool owns_item(uint64_t item_id) const EXCLUDES(mutex_);

 private:
  etcd::KeyValueStore& etcd_;
  Clock& clock_;
  const std::string prefix_;
  const std::string member_id_;
  ExpiryDetector detector_{{.timeout = kMemberTimeout, .max_gap = 2 * kHeartbeatInterval}};
  std::optional<SteadyClock::time_point> last_heartbeat_time_;
  mutable Mutex mutex_;
  std::vector<std::string> member_ids_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::maintenance
