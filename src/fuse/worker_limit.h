#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace sparsefs::fuse {

// Keeps the surplus threads of one FUSE connection out of read() during a burst of small writes. A few busy threads
// find their next request without a wakeup, which costs more than such a write (journal/tiny-writes.md). A thread
// pauses only while small writes keep finishing, so requests that wait cannot deadlock the mount. Thread-safe.
class WorkerLimit {
 public:
  static constexpr int kMaxWorkerCount = 8;

  // Every thread of the connection calls these around each read of a request. The first returns whether it has paused.
  bool begin_request_read();
  static void end_request_read(bool is_small_write);

 private:
  // Threads in read() or in a small write. A thread may exit after its connection has ended.
  const std::shared_ptr<std::atomic<int>> worker_count_ = std::make_shared<std::atomic<int>>(0);
  std::atomic<uint64_t> finished_write_count_ = 0;
};

}  // namespace sparsefs::fuse
