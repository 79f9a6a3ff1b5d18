#include "metadata_server/consistency_monitor.h"

#include "base/metrics.h"
#include "metadata_server/consistency_check.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(16);
// After a full stop exactly a quorum starts, which must run until the other members have caught up.
constexpr Duration kCatchUpTimeout = std::chrono::minutes(2);
// A pause of the whole machine fails only one request.
constexpr size_t kMinFailedStatusCount = 5;

}  // namespace

void ConsistencyMonitor::record_start() {
  start_time_ = environment_.clock.now();
  next_check_time_ = start_time_;
  retry_delay_ = kMinRetryDelay;
  published_divergence_.reset();
  failed_status_count_ = 0;
}

Status ConsistencyMonitor::check_liveness(bool has_status) {
  failed_status_count_ = has_status ? 0 : failed_status_count_ + 1;
  if (failed_status_count_ == 1) first_failure_time_ = environment_.clock.now();
  if (failed_status_count_ < kMinFailedStatusCount ||
      environment_.clock.now() < first_failure_time_ + environment_.options.consistency_check_interval) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "etcd has answered none of {} requests for its status",
                    failed_status_count_);
}

Status ConsistencyMonitor::check_if_due() {
  if (environment_.clock.now() >= next_check_time_) TRY(run_check());
  publish_divergence();
  return {};
}

Status ConsistencyMonitor::run_check() {
  static auto& passed_checks =
      get_counter("meta_consistency_checks", "Checks that found this member's data on a majority of the members");
  const Duration interval = environment_.options.consistency_check_interval;
  const Consistency consistency = check_consistency(environment_);
  next_check_time_ = environment_.clock.now() + std::min(retry_delay_, interval);
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  switch (consistency) {
    case Consistency::kUnknown:
      return {};
    case Consistency::kConsistent:
      passed_checks.Increment();
      next_check_time_ = environment_.clock.now() + interval;
      retry_delay_ = kMinRetryDelay;
      has_stopped_undecided_ = false;
      return {};
    case Consistency::kDiverged:
      has_diverged_ = true;
      return make_error(ErrorCode::kUnavailable, "its data differs from that of a majority of the members");
    case Consistency::kUndecided:
      return handle_undecided_check();
    case Consistency::kNoMajority:
      TRY(environment_.directory.block_start());
      return make_error(ErrorCode::kUnavailable, "no majority of the members has the same data");
  }
  std::unreachable();
}

Status ConsistencyMonitor::handle_undecided_check() {
  if (std::exchange(has_stopped_undecided_, true) && environment_.clock.now() < start_time_ + kCatchUpTimeout) {
    retry_delay_ = kMinRetryDelay;
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "its data differs from that of another member, and the remaining members are needed to decide");
}

void ConsistencyMonitor::publish_divergence() {
  static auto& gauge = get_gauge("meta_diverged", "1 while this member keeps diverged data in etcd.diverged");
  const bool has_diverged_data = environment_.directory.has_diverged_data();
  gauge.Set(has_diverged_data);
  if (published_divergence_ == has_diverged_data) return;
  const etcd::EtcdAdmin self(environment_.http, environment_.options.client_address);
  const std::string key = etcd::kDivergedMembers + environment_.options.name;
  const CallContext context = environment_.make_context(kProbeTimeout);
  const Status status = has_diverged_data ? self.put_empty_key(key, context) : self.delete_key(key, context);
  published_divergence_ = status ? std::optional(has_diverged_data) : std::nullopt;
}

}  // namespace sparsefs::metadata_server
