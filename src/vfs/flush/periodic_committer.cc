#include "vfs/flush/periodic_committer.h"

namespace sparsefs::vfs {

void PeriodicCommitter::add_file(const std::shared_ptr<FlushController>& controller) {
  MutexLock lock(mutex_);
  files_.insert(controller);
  timer_thread_.start_task([this](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(interval_, stop_token)) start_commits();
  });
}

bool PeriodicCommitter::has_file(const std::shared_ptr<FlushController>& controller) {
  MutexLock lock(mutex_);
  return files_.contains(controller);
}

void PeriodicCommitter::set_paused(bool is_paused) {
  MutexLock lock(mutex_);
  is_paused_ = is_paused;
}

bool PeriodicCommitter::is_idle() {
  MutexLock lock(mutex_);
  return submitted_files_.empty();
}

void PeriodicCommitter::start_commits() {
  MutexLock lock(mutex_);
  if (is_paused_) return;
  std::erase_if(files_, [](const auto& file) { return file.expired(); });
  for (const std::weak_ptr<FlushController>& file : files_) {
    if (!submitted_files_.insert(file).second) continue;
    pool_.submit([this, file] {
      if (const auto controller = file.lock()) controller->run_periodic_commit();
      MutexLock end_lock(mutex_);
      submitted_files_.erase(file);
    });
  }
}

}  // namespace sparsefs::vfs
