#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "base/call_context.h"
#include "base/clock.h"

namespace sparsefs::store_server {

struct AdmissionRequest {
  std::string client_id;
  Priority priority = Priority::kDemandRead;
  uint64_t size = 0;  // The memory that the request needs while it runs.
  Deadline deadline = Deadline::max();
};

struct AdmissionLimits {
  uint64_t memory_bytes = 0;
  size_t queue_length = 0;
  bool is_adaptive = false;  // The memory limit follows the service time, up to `memory_bytes`.
};

// Bounds the memory of running requests, and orders the waiting ones by self-clocked weighted fair queueing. Each pair
// of client and priority is a flow. A more urgent priority has a larger weight, so no flow starves. On a slow disk or
// link the bound shrinks, so that requests wait here, in fair order, and those that run finish before their timeouts.
// No I/O. Not thread-safe.
class AdmissionPolicy {
 public:
  using RequestId = uint64_t;
  struct Decision {
    RequestId id;
    bool is_admitted;  // False if the queue is full or closed, or the deadline passed.
  };

  AdmissionPolicy(const Clock& clock, const AdmissionLimits& limits);

  RequestId add_request(AdmissionRequest request);
  // Removes one request from the queue, if one is due. Call it until it returns nothing, after every other change.
  std::optional<Decision> decide_next();
  // For an admitted request.
  void finish_request(RequestId id);
  void close_queue() { max_queue_length_ = 0; }

  size_t count_running() const { return running_.size(); }
  size_t count_queued() const { return waiting_.size(); }

 private:
  struct Entry {
    RequestId id;
    AdmissionRequest request;
    SteadyClock::time_point admission_time;
  };
  struct Client {
    std::array<uint64_t, 4> last_finish_tags{};  // By priority.
    uint64_t running_bytes = 0;
    size_t request_count = 0;
  };

  void untrack_request(const std::string& client_id);

  const Clock& clock_;
  const uint64_t min_limit_;
  const uint64_t max_limit_;
  size_t max_queue_length_;
  std::multimap<uint64_t, Entry> waiting_;  // By virtual finish time.
  std::map<RequestId, Entry> running_;
  std::map<std::string, Client> clients_;
  uint64_t memory_limit_;
  uint64_t virtual_time_ = 0;
  uint64_t running_bytes_ = 0;
  RequestId last_id_ = 0;
};

}  // namespace sparsefs::store_server
