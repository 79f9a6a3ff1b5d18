#pragma once

#include <array>

#include "base/buffer.h"
#include "base/file.h"
#include "base/thread_pool.h"

struct io_uring;

namespace sparsefs::store_server {

// Writes to files without waiting for the disk, and reports the completions in batches, on one thread of its own. The
// caller's thread starts a write through io_uring; where that is unavailable or fails, a worker thread calls pwritev.
// A write may outlast a killed process, and keeps its file open until it ends. The caller bounds the number of writes.
// Thread-safe.
class AsyncWriter {
 public:
  struct Request {
    const File* file = nullptr;
    uint64_t offset = 0;
    std::array<Buffer, 2> parts;
    std::move_only_function<void()> prepare;  // Optional. Runs before the write, on a worker thread, and may block.
    std::move_only_function<void(Status)> on_completion;
  };

  // `finish_batch` runs after the on_completion calls of each batch. Writes that end meanwhile form the next batch.
  static Result<std::unique_ptr<AsyncWriter>> create(std::function<void()> finish_batch);
  // Every write must have completed.
  ~AsyncWriter();

  void submit_write(Request request) EXCLUDES(mutex_, submission_mutex_);
  bool uses_io_uring() const EXCLUDES(submission_mutex_);

 private:
  struct Write;

  AsyncWriter(File completion_event, std::function<void()> finish_batch);

  // Takes ownership of `write` only if the kernel has accepted it.
  void try_submit_to_ring(std::unique_ptr<Write>& write) EXCLUDES(mutex_, submission_mutex_);
  void submit_to_worker(std::unique_ptr<Write> write) EXCLUDES(mutex_);
  std::vector<std::unique_ptr<Write>> take_completed_writes() EXCLUDES(mutex_);
  void run_completion_loop(const std::stop_token& stop_token) EXCLUDES(mutex_);

  const File completion_event_;  // An eventfd, signaled by the ring and by the workers.
  const std::function<void()> finish_batch_;
  // May be null. submission_mutex_ guards its submission queue, and only the completion thread reads its completions.
  const std::shared_ptr<io_uring> ring_;
  mutable Mutex submission_mutex_;
  bool is_ring_usable_ GUARDED_BY(submission_mutex_);
  Mutex mutex_;
  size_t ring_write_count_ GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<Write>> worker_completions_ GUARDED_BY(mutex_);
  ThreadPool workers_;
  std::jthread completion_thread_;
};

}  // namespace sparsefs::store_server
