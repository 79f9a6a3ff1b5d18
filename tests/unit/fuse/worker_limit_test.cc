#include "fuse/worker_limit.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>
#include <vector>

namespace sparsefs::fuse {
namespace {

bool pauses_after_small_write(WorkerLimit& limit) {
  limit.begin_request_read();
  WorkerLimit::end_request_read(/*is_small_write=*/true);
  const bool has_paused = limit.begin_request_read();
  WorkerLimit::end_request_read(/*is_small_write=*/false);
  return has_paused;
}

TEST(WorkerLimitTest, IdleThreadsPauseOnlyTheWorkersOfTheirOwnConnection) {
  WorkerLimit outer_limit;
  WorkerLimit backing_limit;
  std::latch all_reading(WorkerLimit::kMaxWorkerCount);
  std::latch test_ended(1);
  std::vector<std::jthread> idle_threads(WorkerLimit::kMaxWorkerCount);
  for (std::jthread& thread : idle_threads) {
    thread = std::jthread([&] {
      backing_limit.begin_request_read();
      all_reading.count_down();
      test_ended.wait();
    });
  }
  all_reading.wait();
  EXPECT_FALSE(pauses_after_small_write(outer_limit));
  EXPECT_TRUE(pauses_after_small_write(backing_limit));
  test_ended.count_down();
  idle_threads.clear();
  EXPECT_FALSE(pauses_after_small_write(backing_limit));
}

}  // namespace
}  // namespace sparsefs::fuse
