#include "vfs/locks/lock_grant.h"

#include <algorithm>
#include <ranges>

namespace sparsefs::vfs {

bool LockGrant::covers(const LockRange& range) const {
  return std::ranges::any_of(keys, [&](const auto& entry) { return entry.first.covers(range); });
}

bool LockGrant::is_revoked() const {
  return std::ranges::any_of(keys | std::views::values, &metadata::LockKey::is_revoked);
}

bool LockGrant::has_write_range() const {
  return std::ranges::any_of(keys | std::views::keys,
                             [](const LockRange& range) { return range.is_exclusive() && !range.is_whole_file(); });
}

// Exclusive ranges sort last.
std::string LockGrant::find_exclusive_key() const {
  return !keys.empty() && keys.rbegin()->first.is_exclusive() ? keys.rbegin()->second->get_key() : "";
}

std::vector<LockKeyPointer> LockGrant::reduce_keys(const std::set<LockRange>& needed_ranges,
                                                   metadata::ClusterLocks& cluster_locks, metadata::InodeId id,
                                                   const CallContext& context) {
  std::vector<LockRange> missing_ranges;
  for (const LockRange& range : needed_ranges) {
    if (!keys.contains(range) && covers(range)) {
      // A key from after a revocation would hide that another host may have held the range meanwhile.
      auto key = cluster_locks.try_acquire(id, range, nullptr, context);
      if (key && *key && !is_revoked()) keys[range] = *std::move(key);
    }
    if (!keys.contains(range)) missing_ranges.push_back(range);
  }
  const auto is_needed = [&](const LockRange& range) {
    // An upgrade keeps the shared key, for a downgrade.
    return needed_ranges.contains(range) ||
           needed_ranges.contains({metadata::LockMode::kExclusive, range.first, range.last}) ||
           std::ranges::any_of(missing_ranges, [&](const LockRange& missing) { return missing.overlaps(range); });
  };
  std::vector<LockKeyPointer> unneeded_keys;
  for (auto entry = keys.begin(); entry != keys.end();) {
    const auto current = entry++;
    if (!is_needed(current->first)) unneeded_keys.push_back(std::move(keys.extract(current).mapped()));
  }
  return unneeded_keys;
}

}  // namespace sparsefs::vfs
