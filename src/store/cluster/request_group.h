#pragma once

#include <deque>

#include "store/cluster/node_client.h"

namespace sparsefs::store {

// The concurrent requests of one blocking call. The group retries a request at its own node a few times, and tells
// when one is late enough to hedge; the caller decides about other nodes. Destruction cancels what still runs.
// For one thread.
class RequestGroup {
 public:
  using RequestId = size_t;

  // Each increment of `round`, the number of earlier groups that failed, doubles the attempt timeout, up to a limit.
  RequestGroup(NodeClient& client, std::shared_ptr<const PlacementMap> map, CallContext context, int round = 0);
  ~RequestGroup();

  RequestId start(NodeRequest request);
  // Blocks until a request finishes or becomes late. Returns false if none is pending or the context has expired.
  bool wait_for_change();
  // Blocks until each request has finished or its node is unresponsive.
  void wait_for_all();
  // Lets the current attempt of a pending request outlive the group.
  void detach(RequestId id) { requests_[id].is_detached = true; }

  bool is_pending(RequestId id) const { return requests_[id].is_pending; }
  bool is_late(RequestId id) const { return requests_[id].is_late; }
  // Pending and not late.
  bool is_on_time(RequestId id) const { return is_pending(id) && !is_late(id); }
  // An error while the request is pending.
  Status get_status(RequestId id) const;
  const PlacementMap& map() const { return *map_; }

 private:
  struct Request {
    NodeRequest message;
    RequestClass request_class;
    bool is_last_resort = false;  // The node was suspect at the start, so the caller had no other.
    SteadyClock::time_point first_start;
    SteadyClock::time_point attempt_start;
    Deadline attempt_deadline;  // Moves later while the node reports a queue.
    std::optional<Deadline> retry_time;
    std::stop_source stop_source;
    Status status;
    int failure_count = 0;
    bool is_pending = true;
    bool is_straggler = false;
    bool is_late = false;
    bool is_detached = false;
  };
  struct Completion {
    RequestId id;
    NodeReply reply;
    SteadyClock::time_point time;
  };
  struct Inbox {
    Mutex mutex;
    ConditionVariable changed;
    std::vector<Completion> completions GUARDED_BY(mutex);
  };

  Deadline compute_attempt_deadline(const Request& request) const;
  void enforce_attempt_deadline(Request& request);
  void send_attempt(RequestId id);
  std::vector<Completion> wait_for_completions(Deadline deadline);
  void handle_completion(const Completion& completion);
  bool schedule_retry(Request& request, const Completion& completion);
  bool has_succeeded_in_class(const RequestClass& request_class) const;
  bool should_hedge(const Request& request, SteadyClock::duration threshold, bool is_comparable);
  Deadline update_lateness(Request& request);
  bool poll_requests();

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_;
  const CallContext context_;
  const int round_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  const std::stop_callback<std::function<void()>> wake_on_stop_;
  std::deque<Request> requests_;
  SteadyClock::duration max_latency_{};  // Of the successful attempts.
};

// Runs one request with the retries of a RequestGroup.
Status call_node(NodeClient& client, std::shared_ptr<const PlacementMap> map, NodeRequest request,
                 const CallContext& context);

// Returns a NodeRequest::parse_reply that decodes a JSON reply into `output`.
template <typename Message>
std::function<Status(const Buffer&)> decode_reply_into(Message& output) {
  return [&output](const Buffer& body) -> Status {
    output = TRY(decode_json_message<Message>(body));
    return {};
  };
}

}  // namespace sparsefs::store
