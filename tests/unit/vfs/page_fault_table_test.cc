#include "vfs/data/page_fault_table.h"

#include <gtest/gtest.h>

namespace sparsefs::vfs {
namespace {

TEST(PageFaultTableTest, StoreBelongsToTheLastProcessThatFaulted) {
  PageFaultTable table;
  table.record_fault({0, 30}, 1);
  table.record_fault({10, 10}, 2);
  table.clear_range({20, 10});
  table.record_writeback({10, 20});
  EXPECT_FALSE(table.take_stores(1));
  EXPECT_TRUE(table.take_stores(2));
  EXPECT_FALSE(table.take_stores(2));
  table.record_writeback({10, 1});
  EXPECT_TRUE(table.take_stores(2));
}

TEST(PageFaultTableTest, ReusedProcessIdInheritsNothing) {
  PageFaultTable table;
  table.record_fault({0, 10}, 1);
  table.record_writeback({0, 10});
  table.remove_process(1);
  table.record_writeback({0, 10});
  EXPECT_FALSE(table.has_processes());
}

TEST(PageFaultTableTest, FullTableForgetsEarlierFaults) {
  PageFaultTable table(/*max_entry_count=*/2);
  for (const uint32_t process_id : {1, 2, 3}) table.record_fault({process_id, 1}, process_id);
  table.record_writeback({0, 10});
  EXPECT_FALSE(table.take_stores(1));
  EXPECT_TRUE(table.take_stores(3));
}

}  // namespace
}  // namespace sparsefs::vfs
