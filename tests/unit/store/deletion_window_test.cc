#include "store/s3/deletion_window.h"

#include <gtest/gtest.h>

#include <future>

namespace sparsefs::store {
namespace {

size_t get_batch_size(DeletionWindow& window) {
  const size_t batch_size = window.acquire_batch(SIZE_MAX);
  window.release_batch(batch_size);
  return batch_size;
}

TEST(DeletionWindow, GrowsWithSuccessesAndShrinksWithFailures) {
  DeletionWindow window(1000);
  EXPECT_EQ(get_batch_size(window), 500);
  for (int count = 0; count < 1000; ++count) window.record_success(get_batch_size(window));
  EXPECT_EQ(get_batch_size(window), 1000);
  for (int count = 0; count < 10; ++count) window.record_failure();
  EXPECT_EQ(get_batch_size(window), DeletionWindow::kMinKeyCount);
}

TEST(DeletionWindow, BatchWaitsForRoom) {
  DeletionWindow window(1000);
  const size_t batch_size = window.acquire_batch(SIZE_MAX);
  for (int count = 0; count < 2; ++count) window.record_failure();
  auto next_batch = std::async(std::launch::async, [&] { return window.acquire_batch(7); });
  EXPECT_EQ(next_batch.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  window.release_batch(batch_size);
  EXPECT_EQ(next_batch.get(), 7);
}

}  // namespace
}  // namespace sparsefs::store
