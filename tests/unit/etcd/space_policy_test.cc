#include "etcd/space_policy.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "support/manual_clock.h"

namespace sparsefs::etcd {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;

constexpr uint64_t kQuota = 1000;

// The cluster makes 10 revisions a second.
class CompactionScheduleTest : public testing::Test {
 protected:
  // Returns the ages of the revisions up to which it compacted.
  std::vector<seconds> run_schedule(seconds duration) {
    std::vector<seconds> ages;
    for (; duration > seconds(0); --duration) {
      clock_.advance(seconds(1));
      status_.revision += 10;
      schedule_.add_sample(clock_.now(), status_);
      const auto revision = schedule_.choose_revision(clock_.now(), status_, kQuota);
      if (!revision) continue;
      EXPECT_LT(*revision, status_.revision);
      ages.emplace_back((status_.revision - *revision) / 10);
      schedule_.record_compaction(clock_.now(), *revision);
    }
    return ages;
  }

  ManualClock clock_;
  EtcdMemberStatus status_{.database_size = 100, .used_database_size = 100};
  CompactionSchedule schedule_{minutes(30)};
};

TEST(CheckIntervalTest, IsLongOnlyFarFromTheFirstThreshold) {
  const auto get_interval = [](uint64_t used_size, uint64_t quota, Duration retention = minutes(30)) {
    return get_check_interval(retention, {.database_size = used_size, .used_database_size = used_size}, quota);
  };
  EXPECT_EQ(get_interval(3 * kGiB, 8 * kGiB), seconds(5));
  EXPECT_EQ(get_interval(4 * kGiB - kMiB, 8 * kGiB), seconds(1));
  EXPECT_EQ(get_interval(0, 64 * kMiB), seconds(1));
  EXPECT_EQ(get_interval(0, 8 * kGiB, seconds(8)), seconds(2));
  EXPECT_EQ(get_interval(0, 8 * kGiB, seconds(0)), seconds(1));
  EXPECT_EQ(get_check_interval(minutes(30), {.has_space_alarm = true}, 8 * kGiB), seconds(1));
  EXPECT_EQ(get_check_interval(minutes(30), {.database_size = 8 * kGiB}, 8 * kGiB), seconds(1));
}

TEST_F(CompactionScheduleTest, KeepsLessAsTheDatabaseFills) {
  EXPECT_TRUE(run_schedule(minutes(30)).empty());
  EXPECT_EQ(run_schedule(minutes(30)), std::vector<seconds>(4, minutes(30)));
  status_.used_database_size = 500;
  EXPECT_EQ(run_schedule(minutes(1)), std::vector<seconds>(2, minutes(2)));
  status_.used_database_size = 700;
  EXPECT_EQ(run_schedule(seconds(8)), std::vector<seconds>(2, seconds(15)));
  status_.used_database_size = 850;
  EXPECT_EQ(run_schedule(seconds(3)), std::vector<seconds>(3, seconds(0)));
}

TEST_F(CompactionScheduleTest, CompactsAFullDatabaseAtOnceWhateverItsUsedSizeSays) {
  status_.has_space_alarm = true;
  EXPECT_EQ(run_schedule(seconds(1)), std::vector{seconds(0)});
  EXPECT_EQ(schedule_.choose_revision(clock_.now(), status_, kQuota), std::nullopt);
}

TEST_F(CompactionScheduleTest, StartsOverInAnotherCluster) {
  run_schedule(minutes(60));
  status_.revision = 0;
  EXPECT_EQ(run_schedule(minutes(31)), std::vector<seconds>{minutes(30)});
}

TEST(SpacePolicyTest, DefragmentationIsUrgentOnlyIfItHelpsNearTheQuota) {
  const auto is_urgent = [](uint64_t size, uint64_t used_size) {
    return is_defragmentation_urgent({.database_size = size, .used_database_size = used_size}, kQuota);
  };
  EXPECT_FALSE(is_urgent(900, 100));
  EXPECT_TRUE(is_urgent(950, 850));
  EXPECT_FALSE(is_urgent(950, 900));
  EXPECT_TRUE(is_urgent(1010, 990));
  EXPECT_FALSE(is_urgent(1010, 1005));
}

TEST(SpacePolicyTest, OnlineDefragmentationNeedsAFixedVersionOrASingleMember) {
  for (const char* version : {"3.3.99", "3.4.16", "3.4.37", "3.5.16", "3.5.22", "3.6.4", "3.6.0-rc.5", ""}) {
    EXPECT_FALSE(is_online_defragmentation_safe(version, 3)) << version;
    EXPECT_TRUE(is_online_defragmentation_safe(version, 1)) << version;
  }
  for (const char* version : {"3.4.38", "3.5.23", "3.6.5", "3.7.0"}) {
    EXPECT_TRUE(is_online_defragmentation_safe(version, 3)) << version;
  }
}

}  // namespace
}  // namespace sparsefs::etcd
