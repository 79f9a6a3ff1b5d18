#include "store/cluster/repair_progress.h"

#include <gtest/gtest.h>

#include "base/metrics.h"
#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

TEST(RepairProgress, ReportsOnceInEachIntervalWithAnEstimate) {
  ManualClock clock;
  RepairProgress progress(clock, 100, 2);
  EXPECT_EQ(progress.format_report_if_due(5), std::nullopt);
  clock.advance(RepairProgress::kReportInterval);
  EXPECT_TRUE(progress.format_report_if_due(5).value_or("").ends_with("5 nodes working"));
  progress.record_reply(20, {.rebuilt_fragment_count = 7, .moved_fragment_count = 1});
  EXPECT_EQ(progress.format_report_if_due(5), std::nullopt);
  clock.advance(RepairProgress::kReportInterval);
  EXPECT_EQ(progress.format_report_if_due(4),
            "repair of the chunks with at most 2 spare fragments: 20 of 100 groups in 60 s, 7 fragments rebuilt and 1 "
            "moved, 4 nodes working; about 240 s left");
}

TEST(RepairProgress, MetricsChangeDuringTheScan) {
  const ManualClock clock;
  const double initial_count = collect_metric_totals()["repair_rebuilt_fragments"];
  {
    RepairProgress progress(clock, 100, kAnySpareCount);
    progress.record_reply(20, {.rebuilt_fragment_count = 7});
    EXPECT_EQ(collect_metric_totals()["repair_remaining_groups"], 80);
    EXPECT_EQ(collect_metric_totals()["repair_rebuilt_fragments"], initial_count + 7);
  }
  EXPECT_EQ(collect_metric_totals()["repair_remaining_groups"], 0);
}

}  // namespace
}  // namespace sparsefs::store
