#include "fuse/worker_limit.h"

#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <optional>

namespace sparsefs::fuse {
namespace {

constexpr int kMaxWorkerCount = 8;
constexpr useconds_t kPauseMicroseconds = 2000;

std::atomic<int> worker_count = 0;  // Threads in read() or in a small write.
std::atomic<uint64_t> finished_write_count = 0;

// A thread may exit after any request, so the count follows the lifetime of a thread-local object.
struct CountedWorker {
  CountedWorker() { ++worker_count; }
  ~CountedWorker() { --worker_count; }
  CountedWorker(const CountedWorker&) = delete;
  CountedWorker& operator=(const CountedWorker&) = delete;
};

thread_local std::optional<CountedWorker> worker;

}  // namespace

void begin_request_read() {
  if (const bool has_finished_small_write = worker.has_value(); has_finished_small_write) {
    worker.reset();
    ++finished_write_count;
    while (worker_count >= kMaxWorkerCount) {
      const uint64_t write_count = finished_write_count;
      ::usleep(kPauseMicroseconds);
      if (finished_write_count == write_count) break;
    }
  }
  worker.emplace();
}

void end_request_read(bool is_small_write) {
  if (!is_small_write) worker.reset();
}

}  // namespace sparsefs::fuse
