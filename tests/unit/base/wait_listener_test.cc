#include "base/wait_listener.h"

#include <gtest/gtest.h>

#include <thread>

namespace sparsefs {
namespace {

TEST(WaitListenerTest, RunsOnlyForTheFirstWaitOfItsThread) {
  int call_count = 0;
  {
    const WaitListener listener([&] { ++call_count; });
    std::thread(report_blocking_wait).join();
    EXPECT_FALSE(listener.has_waited());
    report_blocking_wait();
    report_blocking_wait();
    EXPECT_TRUE(listener.has_waited());
  }
  {
    const WaitListener unused_listener([&] { ++call_count; });
  }
  report_blocking_wait();
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace sparsefs
