#include "vfs/process_registry.h"

namespace sparsefs::vfs {

ProcessRegistry::ProcessRegistry(const Environment& environment)
    : options_(environment.options),
      processes_(environment.services.processes),
      cleanup_threshold_(options_.max_tracked_process_count) {}

void ProcessRegistry::record_range_lock(ThreadId thread_id) {
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  const std::optional<uint64_t> start_time = processes_.get_start_time(process_id);
  if (!start_time) return;
  {
    MutexLock lock(mutex_);
    lock_owner_start_times_[process_id] = *start_time;
    if (lock_owner_start_times_.size() <= cleanup_threshold_) return;
  }
  remove_exited_lock_owners();
}

bool ProcessRegistry::has_taken_range_lock(ProcessId process_id) {
  uint64_t start_time = 0;
  {
    MutexLock lock(mutex_);
    const auto found = lock_owner_start_times_.find(process_id);
    if (found == lock_owner_start_times_.end()) return false;
    start_time = found->second;
  }
  return processes_.get_start_time(process_id) == start_time;
}

bool ProcessRegistry::may_have_taken_range_lock(ProcessId process_id) {
  MutexLock lock(mutex_);
  return lock_owner_start_times_.contains(process_id);
}

Deadline ProcessRegistry::get_exit_deadline(ProcessId process_id) {
  const Deadline deadline = make_deadline(options_.resolution_timeout);
  MutexLock lock(mutex_);
  // Past its deadline, an exit closes its remaining files without waiting, so its entry is soon unused.
  std::erase_if(exit_deadlines_,
                [&](const auto& entry) { return entry.second + 3 * options_.resolution_timeout < deadline; });
  return exit_deadlines_.try_emplace(process_id, deadline).first->second;
}

void ProcessRegistry::remove_exited_lock_owners() {
  std::map<ProcessId, uint64_t> exited;
  {
    MutexLock lock(mutex_);
    exited = lock_owner_start_times_;
  }
  std::erase_if(exited, [&](const auto& entry) { return processes_.get_start_time(entry.first) == entry.second; });
  MutexLock lock(mutex_);
  std::erase_if(lock_owner_start_times_, [&](const auto& entry) {
    const auto found = exited.find(entry.first);
    return found != exited.end() && found->second == entry.second;
  });
  cleanup_threshold_ = std::max(options_.max_tracked_process_count, 2 * lock_owner_start_times_.size());
}

}  // namespace sparsefs::vfs
