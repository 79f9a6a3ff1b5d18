#include "base/mutex.h"

#include <gtest/gtest.h>

#include <thread>

namespace sparsefs {
namespace {

TEST(ConditionVariable, WaitWithoutDeadlineBlocksAndReleasesTheMutex) {
  Mutex mutex;
  ConditionVariable changed;
  bool is_set = false;
  std::jthread setter;
  const MutexLock lock(mutex);
  setter = std::jthread([&] {
    const MutexLock setter_lock(mutex);
    is_set = true;
    changed.notify_one();
  });
  for (int wakeup_count = 0; !is_set; ++wakeup_count) {
    ASSERT_LT(wakeup_count, 100);
    ASSERT_TRUE(changed.wait_until(mutex, Deadline::max()));
  }
}

}  // namespace
}  // namespace sparsefs
