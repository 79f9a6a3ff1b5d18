#pragma once

#include <deque>
#include <unordered_map>

#include "base/mutex.h"
#include "net/stream.h"

namespace sparsefs::net {

// Idle client connections by address, shared by all I/O threads. Thread-safe.
class ConnectionPool {
 public:
  // Returns the most recently used connection that is still open, or null.
  std::unique_ptr<Stream> take_stream(const std::string& address) EXCLUDES(mutex_);
  // Closes `stream` instead if the pool is full.
  void return_stream(const std::string& address, std::unique_ptr<Stream> stream) EXCLUDES(mutex_);
  void close_expired_streams() EXCLUDES(mutex_);

 private:
  struct Entry {
    std::unique_ptr<Stream> stream;
    SteadyClock::time_point idle_start;
  };

  Mutex mutex_;
  std::unordered_map<std::string, std::deque<Entry>> entries_ GUARDED_BY(mutex_);
  size_t entry_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::net
