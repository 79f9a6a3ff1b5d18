#pragma once

#include "metadata_server/member_startup.h"

namespace sparsefs::metadata_server {

// Schedules this member's consistency checks, decides when its etcd must stop for one, and reports a divergence to
// `sparsefs status` and in the metrics. Not thread-safe.
class ConsistencyMonitor {
 public:
  explicit ConsistencyMonitor(const MemberEnvironment& environment) : environment_(environment) {}

  // Makes a check due now: etcd has just loaded its database and replayed its log.
  void record_start();
  // Call it regularly while etcd has a leader. Fails with kUnavailable if etcd must stop.
  Status check_if_due();
  // Call it after each request for the status of a running etcd. Fails with kUnavailable if none has succeeded for a
  // whole interval between checks. A hash that meets a damaged page leaves etcd in that state.
  Status check_liveness(bool has_status);
  // Whether a check has found that a majority has other data, since the last clear_divergence().
  bool has_diverged() const { return has_diverged_; }
  void clear_divergence() { has_diverged_ = false; }

 private:
  Status run_check();
  Status handle_undecided_check();
  void publish_divergence();

  const MemberEnvironment& environment_;
  size_t failed_status_count_ = 0;  // In a row.
  Deadline first_failure_time_;
  Deadline start_time_;
  Deadline next_check_time_;
  Duration retry_delay_{};
  bool has_diverged_ = false;
  bool has_stopped_undecided_ = false;        // Since the last check that found a majority.
  std::optional<bool> published_divergence_;  // Whether this member's key under kDivergedMembers exists, if known.
};

}  // namespace sparsefs::metadata_server
