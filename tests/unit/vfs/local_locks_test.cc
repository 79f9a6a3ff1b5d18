#include "vfs/locks/local_locks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <span>

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kByteCount = 12;
constexpr std::array<std::optional<LockMode>, 3> kModes{std::nullopt, LockMode::kShared, LockMode::kExclusive};

// The mode of each byte, by family and owner.
using ByteModes = std::array<std::optional<LockMode>, kByteCount>;
using LockModel = std::map<std::pair<LockFamily, uint64_t>, ByteModes>;

bool has_conflict(const LockModel& model, const FileLock& request) {
  for (const auto& [holder, modes] : model) {
    if (!request.mode || holder.first != request.family || holder.second == request.owner) continue;
    for (uint64_t offset = request.first; offset <= request.last; ++offset) {
      if (modes[offset] && (modes[offset] == LockMode::kExclusive || request.mode == LockMode::kExclusive)) return true;
    }
  }
  return false;
}

TEST(LocalLocksTest, MatchesPerByteModel) {
  std::mt19937 random(1);
  LocalLocks locks;
  LockModel model;
  for (int step = 0; step < 20000; ++step) {
    FileLock request{random() % 4 == 0 ? LockFamily::kFlock : LockFamily::kRecord, random() % 3, kModes[random() % 3]};
    request.first = random() % kByteCount;
    request.last = request.first + random() % (kByteCount - request.first);
    ASSERT_EQ(locks.find_conflict(request).has_value(), has_conflict(model, request));
    if (has_conflict(model, request)) continue;

    ByteModes& modes = model[{request.family, request.owner}];
    const auto range = std::span(modes).subspan(request.first, request.last - request.first + 1);
    ASSERT_EQ(locks.releases_exclusive_lock(request),
              request.mode != LockMode::kExclusive && std::ranges::contains(range, LockMode::kExclusive));
    std::ranges::fill(range, request.mode);
    locks.apply_request(request);

    LockModel actual = model;
    for (auto& [holder, actual_modes] : actual) actual_modes.fill(std::nullopt);
    for (const FileLock& lock : locks.list_locks()) {
      const ByteModes& expected_modes = model.at({lock.family, lock.owner});
      ASSERT_TRUE(lock.first == 0 || expected_modes[lock.first - 1] != lock.mode) << "adjacent locks are not merged";
      for (uint64_t offset = lock.first; offset <= lock.last; ++offset) {
        ASSERT_FALSE(std::exchange(actual[{lock.family, lock.owner}][offset], lock.mode));
      }
    }
    ASSERT_EQ(actual, model);
  }
}

TEST(LocalLocksTest, UnlockSplitsALockThatEndsAtTheLargestOffset) {
  LocalLocks locks;
  locks.apply_request({.owner = 1, .mode = LockMode::kExclusive});
  locks.apply_request({.owner = 1, .first = 10, .last = 19});
  EXPECT_FALSE(locks.find_conflict({.owner = 2, .mode = LockMode::kExclusive, .first = 10, .last = 19}));
  EXPECT_EQ(locks.find_conflict({.owner = 2, .mode = LockMode::kShared, .first = 15}).value_or(FileLock()).first, 20);
  EXPECT_EQ(locks.list_cluster_ranges(LockScope::kWholeFile), std::set{LockRange{LockMode::kExclusive}});
  locks.apply_request({.owner = 1});
  EXPECT_TRUE(locks.list_cluster_ranges(LockScope::kWholeFile).empty());
}

}  // namespace
}  // namespace sparsefs::vfs
