#include "fuse/worker_limit.h"

#include <unistd.h>

#include <optional>

namespace sparsefs::fuse {
namespace {

constexpr useconds_t kPauseMicroseconds = 2000;

// A thread may exit after any request, so the count follows the lifetime of a thread-local object.
struct CountedWorker {
  explicit CountedWorker(std::shared_ptr<std::atomic<int>> worker_count) : count(std::move(worker_count)) { ++*count; }
  ~CountedWorker() { --*count; }
  CountedWorker(const CountedWorker&) = delete;
  CountedWorker& operator=(const CountedWorker&) = delete;

  const std::shared_ptr<std::atomic<int>> count;
};

thread_local std::optional<CountedWorker> worker;

}  // namespace

bool WorkerLimit::begin_request_read() {
  bool has_paused = false;
  if (const bool has_finished_small_write = worker.has_value(); has_finished_small_write) {
    worker.reset();
    ++finished_write_count_;
    while (*worker_count_ >= kMaxWorkerCount) {
      const uint64_t write_count = finished_write_count_;
      ::usleep(kPauseMicroseconds);
      has_paused = true;
      if (finished_write_count_ == write_count) break;
    }
  }
  worker.emplace(worker_count_);
  return has_paused;
}

void WorkerLimit::end_request_read(bool is_small_write) {
  if (!is_small_write) worker.reset();
}

}  // namespace sparsefs::fuse
