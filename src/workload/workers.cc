#include "workload/workers.h"

#include <algorithm>

namespace sparsefs::workload {

Workers::Workers(size_t thread_count, size_t buffer_size, std::stop_token stop_token)
    : pool_("bench", thread_count), buffers_(thread_count), stop_token_(std::move(stop_token)) {
  CHECK(pool_.run_parallel(thread_count, thread_count, [&](size_t index) -> Status {
    buffers_[index] = Buffer::allocate(buffer_size);
    std::ranges::fill(buffers_[index].span(), uint8_t{0});
    return {};
  }));
}

Status Workers::run_tasks(size_t task_count, const std::function<Status(size_t, MutableByteSpan)>& task) {
  std::atomic<size_t> next_index = 0;
  return pool_.run_parallel(buffers_.size(), buffers_.size(), [&](size_t worker_index) -> Status {
    while (!stop_token_.stop_requested()) {
      const size_t index = next_index++;
      if (index >= task_count) return {};
      if (Status status = task(index, buffers_[worker_index].span()); !status) {
        next_index = task_count;
        return status;
      }
    }
    return make_error(ErrorCode::kCancelled, "interrupted");
  });
}

}  // namespace sparsefs::workload
