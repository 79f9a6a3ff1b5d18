#include "maintenance/task_health.h"

#include <gtest/gtest.h>

#include "base/problem_registry.h"
#include "support/manual_clock.h"

namespace sparsefs::maintenance {
namespace {

TEST(TaskHealthTest, OnlyAnUninterruptedSeriesOfFailuresIsAProblem) {
  ManualClock clock;
  TaskHealth health("collection", clock);
  const Error error{ErrorCode::kCorrupt, "backup 7 is unreadable"};
  health.record_failure(error);
  clock.advance(TaskHealth::kMaxFailureDuration);
  health.record_success();
  health.record_failure(error);
  EXPECT_TRUE(list_problems().empty());

  clock.advance(TaskHealth::kMaxFailureDuration);
  health.record_failure(error);
  ASSERT_EQ(list_problems().size(), 1);
  EXPECT_TRUE(list_problems()[0].contains(error.message));
  health.record_success();
  EXPECT_TRUE(list_problems().empty());
}

}  // namespace
}  // namespace sparsefs::maintenance
