#include "vfs/locks/local_locks.h"

#include <algorithm>

namespace sparsefs::vfs {

std::optional<FileLock> LocalLocks::find_conflict(const FileLock& request) const {
  if (!request.mode) return std::nullopt;
  const auto conflict = std::ranges::find_if(locks, [&](const FileLock& lock) {
    return lock.family == request.family && lock.owner != request.owner && lock.overlaps(request) &&
           (lock.mode == LockMode::kExclusive || request.mode == LockMode::kExclusive);
  });
  return conflict == locks.end() ? std::nullopt : std::optional(*conflict);
}

bool LocalLocks::releases_exclusive_lock(const FileLock& request) const {
  return request.mode != LockMode::kExclusive && std::ranges::any_of(locks, [&](const FileLock& lock) {
           return lock.has_same_owner(request) && lock.overlaps(request) && lock.mode == LockMode::kExclusive;
         });
}

void LocalLocks::apply_request(const FileLock& request) {
  FileLock merged = request;
  std::vector<FileLock> new_locks;
  for (const FileLock& lock : locks) {
    const bool is_adjacent_or_overlapping = lock.first <= request.last + 1 && request.first <= lock.last + 1;
    if (!lock.has_same_owner(request) || !is_adjacent_or_overlapping) {
      new_locks.push_back(lock);
    } else if (lock.mode == request.mode) {
      merged.first = std::min(merged.first, lock.first);
      merged.last = std::max(merged.last, lock.last);
    } else {
      if (lock.first < request.first) new_locks.emplace_back(lock).last = request.first - 1;
      if (lock.last > request.last) new_locks.emplace_back(lock).first = request.last + 1;
    }
  }
  if (request.mode) new_locks.push_back(merged);
  locks = std::move(new_locks);
}

void LocalLocks::transfer_locks(const std::function<bool(const FileLock&)>& is_selected, uint64_t owner) {
  for (FileLock& lock : locks) {
    if (!is_selected(lock)) continue;
    lock.owner = owner;
    lock.handle = nullptr;
  }
}

bool LocalLocks::has_lock_of_owner(const FileLock& request) const {
  return std::ranges::any_of(locks, [&](const FileLock& lock) { return lock.has_same_owner(request); });
}

bool LocalLocks::has_exclusive_lock_through(const void* handle) const {
  return std::ranges::any_of(
      locks, [&](const FileLock& lock) { return lock.handle == handle && lock.mode == LockMode::kExclusive; });
}

std::set<LockRange> LocalLocks::list_cluster_ranges(LockScope scope) const {
  std::set<LockRange> ranges;
  for (const FileLock& lock : locks) {
    if (scope == LockScope::kSingleHost) return {LockRange{LockMode::kExclusive}};
    if (lock.is_host_local(scope)) continue;
    ranges.insert(scope == LockScope::kByteRange ? lock.get_range() : LockRange{lock.get_range().mode});
    if (ranges.size() > kMaxClusterRangeCount) return list_cluster_ranges(LockScope::kWholeFile);
  }
  return ranges;
}

LockRange LocalLocks::get_cluster_range(const FileLock& request, LockScope scope) const {
  if (scope == LockScope::kSingleHost) return {LockMode::kExclusive};
  const LockRange range = std::ranges::find_if(locks, [&](const FileLock& lock) {
                            return lock.has_same_owner(request) && lock.overlaps(request);
                          })->get_range();
  return list_cluster_ranges(scope).contains(range) ? range : LockRange{range.mode};
}

}  // namespace sparsefs::vfs
