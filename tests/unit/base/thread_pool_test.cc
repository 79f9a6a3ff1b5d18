#include "base/thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <numeric>

namespace sparsefs {
namespace {

// While it lives, no thread can start, because its stack would exceed the address space.
class ThreadRefusal {
 public:
  ThreadRefusal() : saved_stack_size_(exchange_stack_size(size_t{1} << 60)) {}
  ~ThreadRefusal() { exchange_stack_size(saved_stack_size_); }

 private:
  static size_t exchange_stack_size(size_t size) {
    pthread_attr_t attributes;
    size_t previous_size = 0;
    CHECK(pthread_getattr_default_np(&attributes) == 0 && pthread_attr_getstacksize(&attributes, &previous_size) == 0);
    CHECK(pthread_attr_setstacksize(&attributes, size) == 0 && pthread_setattr_default_np(&attributes) == 0);
    pthread_attr_destroy(&attributes);
    return previous_size;
  }

  const size_t saved_stack_size_;
};

TEST(ThreadPool, TasksRunOnTheFirstThreadWhenNoOtherCanStart) {
  std::atomic<int> task_count = 0;
  std::latch all_submitted(1);
  {
    ThreadPool pool("test", 8);
    const ThreadRefusal refusal;
    for (int index = 0; index < 20; ++index) {
      pool.submit([&] {
        all_submitted.wait();
        ++task_count;
      });
    }
    EXPECT_EQ(pool.get_thread_count(), 1);
    EXPECT_TRUE(pool.is_saturated());
    all_submitted.count_down();
  }
  EXPECT_EQ(task_count, 20);
}

TEST(ThreadPool, PoolWithoutAnyThreadRunsLoopsInTheCallerAndRecovers) {
  std::optional<ThreadRefusal> refusal(std::in_place);
  std::atomic<int> task_count = 0;
  const auto count_task = [&](size_t) {
    ++task_count;
    return Status();
  };
  {
    ThreadPool pool("test", 8);
    EXPECT_TRUE(pool.run_parallel(10, 8, count_task));
    EXPECT_EQ(pool.get_thread_count(), 0);
    refusal.reset();
    pool.submit([&] { ++task_count; });
  }
  EXPECT_EQ(task_count, 11);
}

TEST(ThreadPool, IdleThreadsExitUnderALightLoad) {
  constexpr int kThreadCount = 8;
  std::array<std::latch, 2> all_running{std::latch(kThreadCount + 1), std::latch(kThreadCount + 1)};
  ThreadPool pool("test", kThreadCount, Duration(50));
  for (std::latch& latch : all_running) {
    for (int index = 0; index < kThreadCount; ++index) pool.submit([&latch] { latch.arrive_and_wait(); });
    latch.arrive_and_wait();
    const Deadline deadline = make_deadline(std::chrono::minutes(1));
    while (pool.get_thread_count() > 2) {
      ASSERT_LT(SteadyClock::now(), deadline);
      pool.submit([] {});
      std::this_thread::sleep_for(Duration(2));
    }
  }
}

TEST(ThreadPool, SingleThreadRunsTasksInSubmissionOrder) {
  std::vector<int> order;
  {
    ThreadPool pool("test", 1);
    for (int index = 0; index < 1000; ++index) pool.submit([&order, index] { order.push_back(index); });
  }
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(order, expected);
}

TEST(ThreadPool, DestructorRunsTasksSubmittedByTasks) {
  std::atomic<int> task_count = 0;
  std::function<void(int)> submit_tree;
  {
    ThreadPool pool("test", 4);
    submit_tree = [&](int depth) {
      ++task_count;
      for (int child = 0; child < 2 && depth > 0; ++child) pool.submit([&, depth] { submit_tree(depth - 1); });
    };
    submit_tree(8);
  }
  EXPECT_EQ(task_count, 511);
}

TEST(ThreadPool, ParallelLoopRunsEachIndexOnceAtTheRequestedConcurrency) {
  constexpr int kConcurrency = 5;
  ThreadPool pool("test", 16);
  std::latch all_started(kConcurrency);
  std::atomic<int> running_count = 0;
  std::vector<int> call_counts(2000);
  const Status status = pool.run_parallel(call_counts.size(), kConcurrency, [&](size_t index) {
    EXPECT_LE(++running_count, kConcurrency);
    if (index < kConcurrency) all_started.arrive_and_wait();
    ++call_counts[index];
    --running_count;
    return Status();
  });
  EXPECT_TRUE(status);
  EXPECT_EQ(call_counts, std::vector<int>(2000, 1));
}

TEST(ThreadPool, ParallelLoopStopsAtTheFirstError) {
  ThreadPool pool("test", 4);
  size_t call_count = 0;
  const Status status = pool.run_parallel(100, 1, [&](size_t index) -> Status {
    ++call_count;
    if (index >= 3) return make_error(ErrorCode::kIo, "index {}", index);
    return {};
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "index 3");
  EXPECT_EQ(call_count, 4);
}

TEST(ThreadPool, FailedParallelLoopWaitsForRunningIterations) {
  ThreadPool pool("test", 4);
  std::latch all_started(4);
  std::atomic<int> finished_count = 0;
  const Status status = pool.run_parallel(4, 4, [&](size_t index) -> Status {
    all_started.arrive_and_wait();
    if (index == 0) return make_error(ErrorCode::kIo, "injected");
    std::this_thread::sleep_for(Duration(20));
    ++finished_count;
    return {};
  });
  EXPECT_FALSE(status);
  EXPECT_EQ(finished_count, 3);
}

TEST(ThreadPool, NestedParallelLoopsCompleteOnAFullPool) {
  ThreadPool pool("test", 2);
  std::atomic<int> call_count = 0;
  const auto count_call = [&](size_t) {
    ++call_count;
    return Status();
  };
  EXPECT_TRUE(pool.run_parallel(20, 8, [&](size_t) { return pool.run_parallel(20, 8, count_call); }));
  EXPECT_TRUE(pool.run_parallel(0, 8, count_call));
  EXPECT_EQ(call_count, 400);
}

}  // namespace
}  // namespace sparsefs
