#pragma once

#include "base/thread_pool.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// How often a wait on a condition variable checks its stop token.
inline constexpr Duration kStopPollInterval{100};

// The background tasks of one open file. Each holds a reference to the file in InodeTable. Thread-safe.
class FileTasks {
 public:
  enum class Kind { kCommit, kResolution };

  FileTasks(ThreadPool& pool, InodeTable& inodes, KernelInode& node) : pool_(pool), inodes_(inodes), node_(node) {}

  // The caller holds a reference to the file. `owner` keeps this object alive.
  void start_task(std::shared_ptr<void> owner, Kind kind, std::move_only_function<void()> task) EXCLUDES(mutex_);
  // Calls `callback` at once if no task is running, and otherwise on the thread of the last one, with no lock held.
  void run_when_idle(std::function<void()> callback) EXCLUDES(mutex_);
  SteadyClock::time_point get_last_start_time() const { return last_start_time_; }
  bool is_idle() EXCLUDES(mutex_);
  void wait_until_idle(Deadline deadline) EXCLUDES(mutex_);
  // Returns false if `context` expires first.
  bool wait_for_resolutions(const CallContext& context) EXCLUDES(mutex_);

 private:
  ThreadPool& pool_;
  InodeTable& inodes_;
  KernelInode& node_;

  std::atomic<SteadyClock::time_point> last_start_time_;
  Mutex mutex_;
  ConditionVariable task_ended_;
  size_t task_count_ GUARDED_BY(mutex_) = 0;
  size_t resolution_count_ GUARDED_BY(mutex_) = 0;  // Of the tasks.
  std::vector<std::function<void()>> idle_callbacks_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
