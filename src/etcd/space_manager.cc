#include "etcd/space_manager.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "base/metrics.h"
#include "etcd/compaction_hold.h"
#include "etcd/space_policy.h"

namespace sparsefs::etcd {
namespace {

constexpr Duration kQuotaLifetime = std::chrono::minutes(1);
constexpr Duration kLogInterval = std::chrono::minutes(1);
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr Duration kRewriteTimeout = std::chrono::minutes(5);
constexpr uint64_t kEtcdDefaultQuota = 2 * kGiB;

class SpaceManager {
 public:
  SpaceManager(const std::stop_token& stop_token, net::HttpClient& http, const SpaceManagerOptions& options)
      : stop_token_(stop_token), http_(http), options_(options) {}

  void check_until_stopped() {
    Duration interval = kMinCheckInterval;
    while (clock_.sleep_for(std::exchange(interval, kMinCheckInterval), stop_token_)) {
      const EtcdAdmin admin(http_, options_.endpoints.at(endpoint_index_));
      const auto status = admin.get_status(make_context());
      if (!status || status->leader_id == 0) {
        endpoint_index_ = (endpoint_index_ + 1) % options_.endpoints.size();
        continue;
      }
      schedule_.add_sample(clock_.now(), *status);
      refresh_quota_if_expired(admin);
      interval = get_check_interval(options_.retention, *status, quota_);
      std::ignore = clear_outdated_full_mark(admin, status->leader_id);  // The next check tries again.
      if (options_.is_supervisor && !status->is_leader()) continue;
      if (const Status result = reclaim_space(admin, *status); !result && !stop_token_.stop_requested()) {
        log_warning("cannot reclaim space in etcd: " + result.error().message);
      }
    }
  }

 private:
  CallContext make_context(Duration timeout = kRequestTimeout) const {
    return {make_deadline(timeout), Priority::kMaintenance, stop_token_};
  }

  void refresh_quota_if_expired(const EtcdAdmin& admin) {
    if (clock_.now() < quota_expiry_) return;
    quota_ = admin.get_quota(make_context()).value_or(quota_);
    quota_expiry_ = clock_.now() + kQuotaLifetime;
  }

  // The supervisor of a leader on etcd 3.4, or of release 0.3.0, does not delete the mark of an earlier leader.
  Status clear_outdated_full_mark(const EtcdAdmin& admin, uint64_t leader_id) const {
    if (TRY(admin.list_keys(kFullDatabaseKey, make_context())).empty()) return {};
    for (const EtcdMember& member : TRY(admin.list_members(make_context()))) {
      if (member.id != leader_id) continue;
      const EtcdAdmin leader(http_, member.client_address);
      const uint64_t size = TRY(leader.get_status(make_context())).database_size;
      if (size < TRY(leader.get_quota(make_context()))) TRY(admin.delete_key(kFullDatabaseKey, make_context()));
    }
    return {};
  }

  Status reclaim_space(const EtcdAdmin& admin, const EtcdMemberStatus& status) {
    static auto& compactions = get_counter("etcd_compactions", "Compactions of etcd that this process requested");
    const bool is_full = is_database_full(status, quota_);
    std::optional<uint64_t> revision = schedule_.choose_revision(clock_.now(), status, quota_);
    if (revision && !is_full) revision = TRY(limit_revision_to_holds(admin, *revision));
    // A full database would stop the other application too.
    const bool has_ample_space = !is_full && status.used_database_size < quota_ / 2;
    if (revision && has_ample_space && !options_.is_supervisor && TRY(admin.has_foreign_keys(make_context()))) {
      log_warning("etcd has keys of another application, so maintenance does not compact it below half of its quota");
      revision.reset();
    }
    if (!revision && !is_full) return {};
    if (const Duration retention = get_effective_retention(options_.retention, status, quota_);
        retention < options_.retention) {
      log_warning(std::format("etcd uses {} of its quota of {} bytes, so it keeps old revisions for only {} ms",
                              status.used_database_size, quota_, retention.count()));
    }
    if (revision) {
      TRY(admin.compact_revisions(*revision, make_context(kRewriteTimeout)));
      schedule_.record_compaction(clock_.now(), *revision);
      compactions.Increment();
    }
    if (is_full && !options_.is_supervisor) TRY(defragment_full_members(admin));
    // A member that is still too large raises the alarm again. Either write updates the count of free pages.
    if (status.has_space_alarm) TRY(admin.disarm_space_alarms(make_context()));
    const Status refreshed = admin.refresh_used_size(make_context());
    return has_error_code(refreshed, ErrorCode::kNoSpace) ? Status() : refreshed;
  }

  // A hold that is created after this read is newer than `revision`. Returns nothing if no revision may be dropped.
  Result<std::optional<uint64_t>> limit_revision_to_holds(const EtcdAdmin& admin, uint64_t revision) {
    const std::vector<KeyRevisions> holds = TRY(admin.list_keys(kCompactionHolds, make_context()));
    const HoldMonitor::Assessment assessment = hold_monitor_.assess_holds(clock_.now(), holds);
    for (const std::string& key : assessment.expired_keys) TRY(admin.delete_key(key, make_context()));
    revision = std::min(revision, assessment.max_revision);
    return revision > schedule_.get_compacted_revision() ? std::optional(revision) : std::nullopt;
  }

  Status defragment_full_members(const EtcdAdmin& admin) {
    const std::vector<EtcdMember> members = TRY(admin.list_members(make_context()));
    for (const std::string& endpoint : options_.endpoints) {
      const EtcdAdmin member(http_, endpoint);
      const auto status = member.get_status(make_context());
      if (!status || !is_defragmentation_urgent(*status, quota_)) continue;
      if (!is_online_defragmentation_safe(status->version, members.size())) continue;
      spdlog::info("defragmenting etcd at {}", endpoint);
      TRY(member.defragment_database(make_context(kRewriteTimeout)));
    }
    return {};
  }

  void log_warning(const std::string& message) {
    if (clock_.now() < next_log_time_) return;
    spdlog::warn("{}", message);
    next_log_time_ = clock_.now() + kLogInterval;
  }

  const std::stop_token& stop_token_;
  net::HttpClient& http_;
  const SpaceManagerOptions& options_;
  Clock& clock_ = get_system_clock();
  CompactionSchedule schedule_{options_.retention};
  HoldMonitor hold_monitor_;
  size_t endpoint_index_ = 0;
  uint64_t quota_ = kEtcdDefaultQuota;
  SteadyClock::time_point quota_expiry_;
  SteadyClock::time_point next_log_time_;
};

}  // namespace

void run_space_manager(const std::stop_token& stop_token, net::HttpClient& http, const SpaceManagerOptions& options) {
  if (!options.endpoints.empty()) SpaceManager(stop_token, http, options).check_until_stopped();
}

}  // namespace sparsefs::etcd
