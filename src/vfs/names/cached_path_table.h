#pragma once

#include <deque>
#include <map>

#include "vfs/environment.h"

namespace sparsefs::vfs {

// The directories and symlinks that each thread has last got from the cache of names. A name that is absent below them
// may exist at the same path, if another host has replaced one. A handover empties it. Thread-safe.
class CachedPathTable {
 public:
  explicit CachedPathTable(const Environment& environment) : environment_(environment) {}

  // False for a while after check_steps() has failed, because the kernel repeats a system call only once.
  bool may_use_cache(ThreadId thread_id) EXCLUDES(mutex_);
  void record_step(ThreadId thread_id, const EntryName& name, InodeId inode_id) EXCLUDES(mutex_);
  // Reads the names of the thread's steps, and forgets them. Fails with kStale if one has changed.
  Status check_steps(ThreadId thread_id, const CallContext& context) EXCLUDES(mutex_);

 private:
  using Step = std::pair<EntryName, InodeId>;
  struct Walk {
    std::deque<Step> steps;
    SteadyClock::time_point use_time;
    SteadyClock::time_point bypass_end_time;
  };

  Walk& access_walk(ThreadId thread_id) REQUIRES(mutex_);

  const Environment& environment_;
  Mutex mutex_;
  std::map<ThreadId, Walk> walks_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
