#pragma once

#include <set>

#include "base/reserved_thread.h"
#include "vfs/flush/flush_controller.h"

namespace sparsefs::vfs {

// Commits the open files that have `commit=always`, every periodic_commit_interval. Its timer starts with the first
// such file. Thread-safe.
class PeriodicCommitter {
 public:
  explicit PeriodicCommitter(const Options& options)
      : interval_(options.periodic_commit_interval), pool_("periodic-commit", options.periodic_commit_thread_count) {}

  // With `is_exclusive_creation`, the first bytes of a small file are committed within a sixth of that interval,
  // because a waiter on another host removes a lock file that stays empty for 2 s.
  void add_file(const std::shared_ptr<FlushController>& controller, bool is_exclusive_creation = false)
      EXCLUDES(mutex_);
  bool has_file(const std::shared_ptr<FlushController>& controller) EXCLUDES(mutex_);
  // No commit is started during a pause.
  void set_paused(bool is_paused) EXCLUDES(mutex_);
  bool is_idle() EXCLUDES(mutex_);

 private:
  using ControllerSet = std::set<std::weak_ptr<FlushController>, std::owner_less<>>;

  void start_commits(bool is_early) EXCLUDES(mutex_);

  const Duration interval_;
  Mutex mutex_;  // Held with no other lock but those of the pool and the timer.
  bool is_paused_ GUARDED_BY(mutex_) = false;
  ControllerSet files_ GUARDED_BY(mutex_);
  ControllerSet created_files_ GUARDED_BY(mutex_);    // Those of `files_` that can get an early commit.
  ControllerSet submitted_files_ GUARDED_BY(mutex_);  // Each has one task in the pool.
  ThreadPool pool_;
  ReservedThread timer_thread_;
};

}  // namespace sparsefs::vfs
