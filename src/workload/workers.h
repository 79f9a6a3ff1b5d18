#pragma once

#include <atomic>
#include <stop_token>

#include "base/buffer.h"
#include "base/thread_pool.h"

namespace sparsefs::workload {

// Threads with one buffer each, faulted in beforehand so that page faults are not timed.
class Workers {
 public:
  Workers(size_t thread_count, size_t buffer_size, std::stop_token stop_token);

  // Runs task(index, buffer) for each index below `task_count`. Tasks start in index order and a claimed task always
  // runs, so a task may wait for a lower index. The first error or a stop request ends the loop.
  Status run_tasks(size_t task_count, const std::function<Status(size_t, MutableByteSpan)>& task);

 private:
  ThreadPool pool_;
  std::vector<Buffer> buffers_;
  std::stop_token stop_token_;
};

// One-shot events, one per task.
class Completions {
 public:
  explicit Completions(size_t task_count) : flags_(task_count) {}

  void wait_for_task(size_t index) const { flags_[index].wait(0); }
  void complete_task(size_t index) {
    flags_[index] = 1;
    flags_[index].notify_all();
  }

 private:
  std::vector<std::atomic<int>> flags_;
};

}  // namespace sparsefs::workload
