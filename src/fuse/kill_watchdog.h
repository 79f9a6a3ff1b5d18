#pragma once

#include <array>
#include <list>
#include <thread>

#include "base/mutex.h"
#include "vfs/caller.h"

namespace sparsefs::fuse {

// Stops the requests of callers that were killed, which the kernel keeps alive until the reply. FUSE's INTERRUPT does
// not name the signal and is sent only once per request, so this polls /proc for the requests that take long.
// Thread-safe.
class KillWatchdog {
  struct Entry {
    vfs::ThreadId thread_id = vfs::kUnknownThread;
    std::stop_source stop_source;
    bool was_polled = false;
  };
  struct Shard {
    Mutex mutex;
    std::list<Entry> entries GUARDED_BY(mutex);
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
  void poll_requests(Shard& shard);

  const std::stop_token stop_token_;
  std::array<Shard, 64> shards_;  // Concurrent writes must not meet at one mutex.
  std::jthread poller_;
};

}  // namespace sparsefs::fuse
