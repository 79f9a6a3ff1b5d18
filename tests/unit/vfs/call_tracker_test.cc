#include "vfs/process/call_tracker.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "support/etcd_fixture.h"

namespace sparsefs::vfs {
namespace {

// The inspected thread runs without system calls, except on request.
class CallTrackerTest : public testing::Test {
 protected:
  void SetUp() override {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "the atomic operations of ThreadSanitizer make system calls";
#endif
    wait_until([&] { return thread_id != 0; });
    tracker.record_use(thread_id);
    for (int index = 0; index < 3; ++index) EXPECT_EQ(identify_call(), std::nullopt);
    tracker.record_use(thread_id);
    first_id = identify_call();
    if (!first_id) GTEST_SKIP() << "this process may not use the sys_exit tracepoint";
  }

  std::optional<CallId> identify_call(const SystemCall& call = {}) {
    wait_until([&, count = iteration_count.load()] { return iteration_count > count + 1; });
    return tracker.identify_call(thread_id, call);
  }

  CallTracker tracker{{.min_use_count = 2, .period = std::chrono::hours(1)}};
  std::optional<CallId> first_id;
  std::atomic<ThreadId> thread_id = 0;
  std::atomic<bool> is_call_requested = true;
  std::atomic<uint64_t> iteration_count = 0;
  std::jthread thread{[this](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++iteration_count) {
      if (is_call_requested.exchange(false)) thread_id = static_cast<ThreadId>(syscall(SYS_gettid));
    }
  }};
};

TEST_F(CallTrackerTest, IdChangesWhenTheThreadReturnsFromASystemCall) {
  EXPECT_EQ(identify_call(), first_id);
  is_call_requested = true;
  const std::optional<CallId> second_id = identify_call();
  EXPECT_GT(second_id, first_id);
  EXPECT_EQ(identify_call(), second_id);
}

TEST_F(CallTrackerTest, OtherRegistersWithTheSameCountHaveNoId) {
  EXPECT_EQ(identify_call({.number = SYS_openat}), std::nullopt);
}

TEST_F(CallTrackerTest, EndedThreadHasNoId) {
  thread = {};
  wait_until([&] { return procfs::is_absent(thread_id); });
  EXPECT_EQ(tracker.identify_call(thread_id, {}), std::nullopt);
}

TEST_F(CallTrackerTest, NewCounterClosesThoseOfEndedThreads) {
  thread = {};
  wait_until([&] { return procfs::is_absent(thread_id); });
  for (int index = 0; index < 2; ++index) tracker.record_use(static_cast<ThreadId>(syscall(SYS_gettid)));
  const auto is_counter = [](const std::filesystem::directory_entry& descriptor) {
    std::error_code error;
    return std::filesystem::read_symlink(descriptor, error) == "anon_inode:[perf_event]";
  };
  EXPECT_EQ(std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), is_counter), 1);
}

}  // namespace
}  // namespace sparsefs::vfs
