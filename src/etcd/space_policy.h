#pragma once

#include <deque>
#include <map>
#include <optional>

#include "etcd/etcd_admin.h"

// When to compact and to defragment etcd. Compaction frees pages inside the database file, which later writes reuse.
// Only defragmentation shrinks the file, whose size is what the quota limits.
namespace sparsefs::etcd {

inline constexpr Duration kMinCheckInterval = std::chrono::seconds(1);
// From this share of the quota, `sparsefs status` reports a problem.
inline constexpr uint64_t kNearlyFullPercent = 85;

bool is_database_full(const EtcdMemberStatus& status, uint64_t quota);
// `retention` while the database has room, and less as it fills.
Duration get_effective_retention(Duration retention, const EtcdMemberStatus& status, uint64_t quota);
// The time until the next check of the database: longer while no write rate can make the retention shrink before it.
Duration get_check_interval(Duration retention, const EtcdMemberStatus& status, uint64_t quota);
// Whether the file is close to the quota, and defragmentation would shrink it.
bool is_defragmentation_urgent(const EtcdMemberStatus& status, uint64_t quota);
// Before 3.4.38, 3.5.23 and 3.6.5, a member that receives a snapshot while it defragments can corrupt its database.
bool is_online_defragmentation_safe(std::string_view version, size_t member_count);

// Learns the age of revisions from samples, and chooses compactions. Not thread-safe.
class CompactionSchedule {
 public:
  explicit CompactionSchedule(Duration retention) : retention_(retention) {}

  void add_sample(SteadyClock::time_point now, const EtcdMemberStatus& status);
  // Returns the revision up to which to compact now, if any.
  std::optional<uint64_t> choose_revision(SteadyClock::time_point now, const EtcdMemberStatus& status,
                                          uint64_t quota) const;
  void record_compaction(SteadyClock::time_point now, uint64_t revision);
  uint64_t get_compacted_revision() const { return last_compaction_.revision; }

 private:
  struct Sample {
    SteadyClock::time_point time;
    uint64_t revision = 0;
  };

  const Duration retention_;
  std::deque<Sample> samples_;  // Oldest first; only the first is older than `retention_`.
  Sample last_compaction_;
};

// Tells the keys of living holds (compaction_hold.h) from those of killed or paused processes. Not thread-safe.
class HoldMonitor {
 public:
  struct Assessment {
    uint64_t max_revision = UINT64_MAX;  // Up to which the living holds permit a compaction.
    std::vector<std::string> expired_keys;
  };

  Assessment assess_holds(SteadyClock::time_point now, const std::vector<KeyRevisions>& holds);

 private:
  std::map<uint64_t, SteadyClock::time_point> first_observation_times_;  // By mod_revision.
};

}  // namespace sparsefs::etcd
