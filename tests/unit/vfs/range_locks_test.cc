#include <random>

#include "metadata/locks/lock_keys.h"
#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

// Only SQLite's bytes are exact between hosts, and a query of its reserved byte ignores read locks.
constexpr uint64_t kFirstOffset = kGiB + 2;
constexpr uint64_t kByteCount = 12;
constexpr size_t kOwnerCount = 4;
constexpr std::array<std::optional<LockMode>, 4> kModes{std::nullopt, std::nullopt, LockMode::kShared,
                                                        LockMode::kExclusive};

// The mode of each byte, by owner.
using ReferenceTable = std::array<std::array<std::optional<LockMode>, kByteCount>, kOwnerCount>;

bool has_conflict(const ReferenceTable& table, size_t owner_index, const LockRange& range) {
  for (size_t other_index = 0; other_index < kOwnerCount; ++other_index) {
    for (uint64_t offset = range.first; offset <= range.last && other_index != owner_index; ++offset) {
      const std::optional<LockMode> mode = table[other_index][offset];
      if (mode && (mode == LockMode::kExclusive || range.is_exclusive())) return true;
    }
  }
  return false;
}

// Owners alternate between two hosts, on which a nonblocking call makes one attempt.
class RangeLocksTest : public FileCommitterTest {
 protected:
  RangeLocksTest() {
    for (size_t index = 0; index < kOwnerCount; ++index) {
      processes[index] = get_host(index).start_process();
      handles[index] = unwrap(get_host(index).open_file(processes[index], name, O_RDWR));
    }
  }

  SimulatedHost& get_host(size_t owner_index) { return owner_index % 2 == 0 ? first_host : second_host; }

  Status set_lock(size_t index, std::optional<LockMode> mode, uint64_t first, uint64_t last) {
    const Caller caller = get_host(index).make_caller(processes[index]);
    return get_host(index).get_filesystem().get_file_locks().try_set_lock(
        *handles[index],
        {LockFamily::kRecord, caller.lock_owner, mode, kFirstOffset + first,
         std::min(kFirstOffset + last, kMaxLockOffset)},
        caller);
  }

  bool is_conflict_reported(size_t index, LockMode mode, uint64_t offset) {
    const Caller caller = get_host(index).make_caller(processes[index]);
    const FileLock request{LockFamily::kRecord, caller.lock_owner, mode, kFirstOffset + offset, kFirstOffset + offset};
    return unwrap(get_host(index).get_filesystem().get_file_locks().find_conflict(*handles[index], request, caller))
        .has_value();
  }

  static constexpr Options kNoWaitOptions{.release_timeout = {}};

  SimulatedHost first_host{*names, *session, locks, store, kNoWaitOptions, kOverlayOptions};
  SimulatedHost second_host{*names, *observer_session, observer_locks, store, kNoWaitOptions, kOverlayOptions};
  std::array<ProcessId, kOwnerCount> processes{};
  std::array<FileHandlePointer, kOwnerCount> handles;
};

TEST_F(RangeLocksTest, TwoHostsMatchAReferenceTable) {
  for (uint32_t seed = 1; seed <= 3; ++seed) {
    std::mt19937 random(seed);
    ReferenceTable table{};
    for (size_t index = 0; index < kOwnerCount; ++index) ASSERT_TRUE(set_lock(index, LockMode::kShared, 100, 100));
    for (int step = 0; step < 150; ++step) {
      SCOPED_TRACE(std::format("seed {}, step {}", seed, step));
      const size_t index = random() % kOwnerCount;
      const std::optional<LockMode> mode = kModes[random() % kModes.size()];
      const uint64_t first = random() % kByteCount;
      const uint64_t last = first + random() % (kByteCount - first);
      if (mode && has_conflict(table, index, {*mode, first, last})) {
        ASSERT_TRUE(has_error_code(set_lock(index, mode, first, last), ErrorCode::kWouldBlock));
      } else {
        ASSERT_TRUE(set_lock(index, mode, first, last));
        std::ranges::fill(std::span(table[index]).subspan(first, last - first + 1), mode);
      }
      const size_t remote_index = (index + 1) % kOwnerCount;
      const uint64_t offset = random() % kByteCount;
      for (const LockMode query_mode : {LockMode::kShared, LockMode::kExclusive}) {
        ASSERT_EQ(is_conflict_reported(remote_index, query_mode, offset),
                  has_conflict(table, remote_index, {query_mode, offset, offset}));
      }
    }
    for (size_t index = 0; index < kOwnerCount; ++index) ASSERT_TRUE(set_lock(index, std::nullopt, 0, kMaxLockOffset));
    EXPECT_TRUE(read_keys(metadata::keys::format_file_locks(inode_id)).empty());
  }
}

TEST_F(RangeLocksTest, RangesBeyondTheLimitCoverTheWholeFile) {
  const std::string prefix = metadata::keys::format_file_locks(inode_id);
  for (uint64_t index = 0; index < LocalLocks::kMaxClusterRangeCount; ++index) {
    ASSERT_TRUE(set_lock(0, LockMode::kShared, 2 * index, 2 * index));
  }
  EXPECT_FALSE(is_conflict_reported(1, LockMode::kExclusive, 1));
  ASSERT_TRUE(set_lock(0, LockMode::kShared, 500, 500));
  EXPECT_TRUE(is_conflict_reported(1, LockMode::kExclusive, 1));
  EXPECT_EQ(read_keys(prefix).size(), 1);
  ASSERT_TRUE(set_lock(0, std::nullopt, 3, kMaxLockOffset));
  EXPECT_FALSE(is_conflict_reported(1, LockMode::kExclusive, 1));
  EXPECT_EQ(read_keys(prefix).size(), 2);
}

TEST_F(RangeLocksTest, CommitIsFencedByTheRangeThatRemains) {
  ASSERT_TRUE(set_lock(0, LockMode::kExclusive, 0, 3));
  ASSERT_TRUE(set_lock(0, std::nullopt, 0, 1));
  ASSERT_TRUE(first_host.write_text(processes[0], handles[0], 2, "S"));
  ASSERT_TRUE(first_host.sync_file(processes[0], handles[0]));
  unwrap(
      etcd.execute({.on_success = {etcd::make_prefix_delete(metadata::keys::format_file_locks(inode_id))}}, context));
  ASSERT_TRUE(first_host.write_text(processes[0], handles[0], 3, "E"));
  EXPECT_ERROR(first_host.sync_file(processes[0], handles[0]), kStale);
  EXPECT_EQ(read_head(), "baSe");
}

}  // namespace
}  // namespace sparsefs::vfs
