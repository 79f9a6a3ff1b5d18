#include "vfs/flush/periodic_committer.h"

namespace sparsefs::vfs {
namespace {

constexpr int kTicksPerInterval = 6;

}  // namespace

void PeriodicCommitter::add_file(const std::shared_ptr<FlushController>& controller, bool is_exclusive_creation) {
  MutexLock lock(mutex_);
  files_.insert(controller);
  if (is_exclusive_creation) created_files_.insert(controller);
  timer_thread_.start_task([this](const std::stop_token& stop_token) {
    const Duration tick_interval = std::max(Duration(1), interval_ / kTicksPerInterval);
    for (uint64_t tick_count = 1; sleep_unless_stopped(tick_interval, stop_token); ++tick_count) {
      start_commits(/*is_early=*/tick_count % kTicksPerInterval != 0);
    }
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

void PeriodicCommitter::start_commits(bool is_early) {
  MutexLock lock(mutex_);
  if (is_paused_) return;
  const auto is_expired = [](const auto& file) { return file.expired(); };
  if (!is_early) std::erase_if(files_, is_expired);
  std::erase_if(created_files_, is_expired);
  for (const std::weak_ptr<FlushController>& file : is_early ? created_files_ : files_) {
    if (!submitted_files_.insert(file).second) continue;
    pool_.submit([this, file, is_early] {
      bool may_be_lock_file = false;
      if (const auto controller = file.lock()) {
        may_be_lock_file = is_early && controller->is_small_and_uncommitted();
        if (!is_early || may_be_lock_file) controller->run_periodic_commit();
      }
      MutexLock end_lock(mutex_);
      if (is_early && !may_be_lock_file) created_files_.erase(file);
      submitted_files_.erase(file);
    });
  }
}

}  // namespace sparsefs::vfs
