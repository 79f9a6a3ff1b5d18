#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/call_context.h"
#include "base/mutex.h"

namespace sparsefs::store_server {

struct AdmissionRequest {
  std::string client_id;
  Priority priority = Priority::kDemandRead;
  uint64_t size = 0;  // The memory that the request needs while it runs.
  Deadline deadline = Deadline::max();
};

// Bounds the memory of running requests, and orders the waiting ones by self-clocked weighted fair queueing. Each pair
// of client and priority is a flow. A more urgent priority has a larger weight, so no flow starves. On a slow disk or
// link the bound shrinks, so that requests wait here, in fair order, and those that run finish before their timeouts.
// Thread-safe.
class AdmissionQueue : public std::enable_shared_from_this<AdmissionQueue> {
 public:
  // Releases the request's memory when the last copy is destroyed.
  using Ticket = std::shared_ptr<void>;
  // Gets a null ticket if the queue is full or closed, or the deadline passed. It must not block.
  using Callback = std::move_only_function<void(Ticket)>;

  // Create it with std::make_shared.
  AdmissionQueue(uint64_t memory_limit, size_t max_queue_length, bool is_adaptive = false);

  void enqueue(AdmissionRequest request, Callback callback) EXCLUDES(mutex_);
  void close() EXCLUDES(mutex_);
  size_t count_running() const EXCLUDES(mutex_);
  size_t count_queued() const EXCLUDES(mutex_);

 private:
  struct Waiter {
    AdmissionRequest request;
    Callback callback;
  };
  struct Client {
    std::array<uint64_t, 4> last_finish_tags{};  // By priority.
    uint64_t running_bytes = 0;
    size_t request_count = 0;
  };
  struct Decision {
    Waiter waiter;
    bool is_admitted;
  };

  std::optional<Decision> decide_next() REQUIRES(mutex_);
  void dispatch() EXCLUDES(mutex_);
  void release(const AdmissionRequest& request, SteadyClock::duration service_time) EXCLUDES(mutex_);
  void forget_request(const std::string& client_id) REQUIRES(mutex_);

  const uint64_t min_limit_;
  const uint64_t max_limit_;
  const size_t max_queue_length_;
  mutable Mutex mutex_;
  std::multimap<uint64_t, Waiter> waiters_ GUARDED_BY(mutex_);  // By virtual finish time.
  std::map<std::string, Client> clients_ GUARDED_BY(mutex_);
  uint64_t memory_limit_ GUARDED_BY(mutex_);
  uint64_t virtual_time_ GUARDED_BY(mutex_) = 0;
  uint64_t running_bytes_ GUARDED_BY(mutex_) = 0;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  bool is_dispatching_ GUARDED_BY(mutex_) = false;
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs::store_server
