#pragma once

#include <deque>
#include <unordered_map>

#include "base/metrics.h"
#include "base/mutex.h"
#include "net/http2_session.h"

namespace sparsefs::net {

struct ClientConnection {
  std::unique_ptr<Stream> stream;
  std::unique_ptr<Http2Session> http2;  // Null for HTTP/1.1.
};

// Idle client connections by a key that names their address and the protocols offered, shared by all I/O threads.
// Thread-safe.
class ConnectionPool {
 public:
  // Returns the most recently used connection that is still open, or one with no stream.
  ClientConnection take_connection(const std::string& key) EXCLUDES(mutex_);
  // Closes `connection` instead if the pool is full.
  void return_connection(const std::string& key, ClientConnection connection) EXCLUDES(mutex_);
  void close_expired_streams() EXCLUDES(mutex_);

 private:
  struct Entry {
    ClientConnection connection;
    SteadyClock::time_point idle_start;
  };

  // Leaves most of the descriptors of the process to others.
  static size_t compute_max_entry_count();

  const size_t max_entry_count_ = compute_max_entry_count();
  prometheus::Gauge& entry_gauge_ = get_gauge("http_idle_connections", "Client connections that are kept for reuse.");
  Mutex mutex_;
  std::unordered_map<std::string, std::deque<Entry>> entries_ GUARDED_BY(mutex_);
  size_t entry_count_ GUARDED_BY(mutex_) = 0;
  size_t surplus_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::net
