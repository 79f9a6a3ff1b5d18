#pragma once

#include <array>
#include <list>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "fuse/dropped_kill_monitor.h"
#include "vfs/process/caller.h"

namespace sparsefs::fuse {

// False if /proc does not show the thread.
bool is_thread_killed(vfs::ThreadId thread_id);

// Stops the requests of callers that were killed, which the kernel keeps alive until the reply. FUSE's INTERRUPT does
// not name the signal and is sent only once per request, so this polls /proc for the requests that take long. The FLUSH
// of a normal exit is stopped only by a SIGKILL that is sent during that exit. Thread-safe.
class KillWatchdog {
  struct Entry {
    vfs::ThreadId thread_id = vfs::kUnknownThread;
    std::stop_source stop_source;
    bool was_polled = false;
  };
  struct Shard {
    std::set<vfs::ThreadId> copy_killed_thread_ids() EXCLUDES(mutex);

    Mutex mutex;
    std::list<Entry> entries GUARDED_BY(mutex);
    // Threads that were sent SIGKILL during their exit, and may have further descriptors to close.
    std::set<vfs::ThreadId> killed_thread_ids GUARDED_BY(mutex);
  };

 public:
  // Watches the request that the current thread serves.
  class Watch {
   public:
    Watch(KillWatchdog& watchdog, vfs::ThreadId thread_id);
    ~Watch();
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;

    // The token of the current thread's watch.
    static std::stop_token get_stop_token();

   private:
    Shard& shard_;
    std::list<Entry>::iterator entry_;
  };

  // `stop_token` stops every request, also later ones.
  explicit KillWatchdog(std::stop_token stop_token);

 private:
  Shard& get_shard(vfs::ThreadId thread_id) { return shards_[thread_id % shards_.size()]; }
  void add_killed_threads();
  void remove_ended_threads(Shard& shard);
  void poll_requests(Shard& shard);

  const std::stop_token stop_token_;
  std::array<Shard, 64> shards_;      // Concurrent writes must not meet at one mutex.
  DroppedKillMonitor dropped_kills_;  // Only `poller_` uses it.
  std::jthread poller_;
};

}  // namespace sparsefs::fuse
