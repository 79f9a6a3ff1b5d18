#include "etcd/space_policy.h"

#include <algorithm>

#include "base/units.h"
#include "etcd/compaction_hold.h"
#include "etcd/version.h"

namespace sparsefs::etcd {

bool is_database_full(const EtcdMemberStatus& status, uint64_t quota) {
  return status.has_space_alarm || status.database_size >= quota;
}

Duration get_effective_retention(Duration retention, const EtcdMemberStatus& status, uint64_t quota) {
  const uint64_t used_percent = status.used_database_size * 100 / quota;
  if (used_percent >= kNearlyFullPercent || is_database_full(status, quota)) return Duration::zero();
  // Three heartbeats, within which a host resolves its pins.
  if (used_percent >= 70) return std::min<Duration>(retention, std::chrono::seconds(15));
  // Enough for the collector to read its snapshot.
  if (used_percent >= 50) return std::min<Duration>(retention, std::chrono::minutes(2));
  return retention;
}

Duration get_check_interval(Duration retention, const EtcdMemberStatus& status, uint64_t quota) {
  constexpr Duration kMaxCheckInterval = std::chrono::seconds(5);
  constexpr uint64_t kMaxGrowthPerInterval = 512 * kMiB;
  if (is_database_full(status, quota) || status.used_database_size + kMaxGrowthPerInterval > quota / 2) {
    return kMinCheckInterval;
  }
  return std::clamp(retention / 4, kMinCheckInterval, kMaxCheckInterval);
}

bool is_defragmentation_urgent(const EtcdMemberStatus& status, uint64_t quota) {
  if (status.database_size >= quota) return status.used_database_size < quota;
  // Well below the quota, the file's free pages serve as well as a smaller file.
  return status.database_size >= quota / 100 * 95 && status.used_database_size + quota / 10 <= status.database_size;
}

bool is_online_defragmentation_safe(std::string_view version_text, size_t member_count) {
  return member_count == 1 || has_fix(version_text, {{3, 4, 38}, {3, 5, 23}, {3, 6, 5}});
}

void CompactionSchedule::add_sample(SteadyClock::time_point now, const EtcdMemberStatus& status) {
  // The endpoints now lead to another cluster, or to a member that lags.
  if (!samples_.empty() && status.revision < samples_.back().revision) {
    std::erase_if(samples_, [&](const Sample& sample) { return sample.revision > status.revision; });
    if (status.revision <= last_compaction_.revision) last_compaction_ = {};
  }
  samples_.push_back({now, status.revision});
  while (samples_.size() > 1 && samples_[1].time <= now - retention_) samples_.pop_front();
}

std::optional<uint64_t> CompactionSchedule::choose_revision(SteadyClock::time_point now, const EtcdMemberStatus& status,
                                                            uint64_t quota) const {
  const Duration retention = get_effective_retention(retention_, status, quota);
  // Each compaction walks etcd's whole index.
  if (last_compaction_.revision != 0 && now - last_compaction_.time < retention / 4) return std::nullopt;
  const auto first_retained = std::ranges::upper_bound(samples_, now - retention, {}, &Sample::time);
  if (first_retained == samples_.begin() || status.revision == 0) return std::nullopt;
  // Before 3.4.32 and 3.5.14, a crash during a compaction of the newest revision can make the revision go back.
  const uint64_t revision = std::min(std::prev(first_retained)->revision, status.revision - 1);
  return revision > last_compaction_.revision ? std::optional(revision) : std::nullopt;
}

void CompactionSchedule::record_compaction(SteadyClock::time_point now, uint64_t revision) {
  last_compaction_ = {now, revision};
}

HoldMonitor::Assessment HoldMonitor::assess_holds(SteadyClock::time_point now, const std::vector<KeyRevisions>& holds) {
  auto previous_times = std::exchange(first_observation_times_, {});
  Assessment assessment;
  for (const KeyRevisions& hold : holds) {
    const SteadyClock::time_point time = previous_times.try_emplace(hold.mod_revision, now).first->second;
    first_observation_times_[hold.mod_revision] = time;
    if (now - time >= kCompactionHoldTimeout) {
      assessment.expired_keys.push_back(hold.key);
    } else {
      assessment.max_revision = std::min(assessment.max_revision, hold.create_revision);
    }
  }
  return assessment;
}

}  // namespace sparsefs::etcd
