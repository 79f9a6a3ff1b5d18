#include "maintenance/compaction/batch_runner.h"

#include <spdlog/spdlog.h>

namespace sparsefs::maintenance {
namespace {

// One batch copies while the other plans or composes. With more, this process would hold files that another could
// start.
constexpr size_t kMaxCopyingCount = 2;
constexpr size_t kMaxRunningCount = 16;

}  // namespace

BatchRunner::BatchRunner(CompactionServices& services, WorkQueue& queue)
    : services_(services), queue_(queue), pool_("compact-batch", kMaxRunningCount) {}

void BatchRunner::start_batch() {
  if (services_.contexts.get_stop_token().stop_requested() || !queue_.has_claimable_item()) return;
  const MutexLock lock(mutex_);
  if (copying_count_ == kMaxCopyingCount || running_count_ == kMaxRunningCount) return;
  ++copying_count_;
  ++running_count_;
  pool_.submit([this] { claim_and_run_batch(); });
}

void BatchRunner::claim_and_run_batch() {
  const auto claim = queue_.claim_item(services_.contexts.make_context());
  const bool has_item = claim && *claim;
  bool is_copying = true;
  const auto finish_copying = [&] {
    const MutexLock lock(mutex_);
    if (std::exchange(is_copying, false)) --copying_count_;
  };
  if (has_item) {
    start_batch();
    run_batch(**claim, [&] {
      finish_copying();
      start_batch();
    });
  }
  finish_copying();
  {
    const MutexLock lock(mutex_);
    --running_count_;
  }
  // A failed claim waits for the next refresh of the queue, which also reports an outage of etcd.
  if (has_item) start_batch();
}

void BatchRunner::run_batch(WorkItem item, const std::function<void()>& on_applied) {
  const auto result = HeadCompactor(services_).run_batch(item.id, std::exchange(item.argument, 0), on_applied);
  const bool is_delayed = result ? result->is_deferred : services_.report_failure(item.id, result.error());
  if (result || !is_delayed) item.byte_count = result ? result->remaining_bytes : 0;
  if (!is_delayed) return release_item(item);
  const MutexLock lock(mutex_);
  delayed_items_.push_back({std::move(item), CompactionServices::kDelayPassCount});
}

void BatchRunner::count_pass() {
  std::vector<WorkItem> due_items;
  {
    const MutexLock lock(mutex_);
    for (DelayedItem& delayed : delayed_items_) {
      if (--delayed.pass_count == 0) due_items.push_back(delayed.item);
    }
    std::erase_if(delayed_items_, [](const DelayedItem& delayed) { return delayed.pass_count == 0; });
  }
  for (const WorkItem& item : due_items) release_item(item);
}

void BatchRunner::release_item(const WorkItem& item) {
  const Status status = queue_.release_item(item, services_.contexts.make_context());
  if (!status) spdlog::debug("inode {} stays in the compaction queue: {}", item.id, status.error().message);
}

}  // namespace sparsefs::maintenance
