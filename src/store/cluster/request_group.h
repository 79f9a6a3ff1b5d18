#pragma once

#include <deque>

#include "store/cluster/node_client.h"

namespace sparsefs::store {

// Runs the concurrent requests of one blocking call as a RequestPolicy directs. The caller decides about other nodes.
// Destruction cancels what still runs. For one thread.
class RequestGroup {
 public:
  // `round` is the number of earlier groups of the call that failed. With a `caller_loop`, the calling thread does the
  // socket and TLS work, and the requests make progress only while it waits in this group.
  RequestGroup(NodeClient& client, std::shared_ptr<const PlacementMap> map, CallContext context, int round = 0,
               std::unique_ptr<net::CallerLoop> caller_loop = nullptr);
  ~RequestGroup();

  RequestId start(NodeRequest request);
  // Blocks until a request finishes or comes to need a hedge, or for `timeout`. Returns false if none is pending or the
  // context has expired.
  bool wait_for_change(std::optional<Duration> timeout = {});
  // Blocks until each request has finished or its node is unresponsive.
  void wait_for_all();

  bool is_pending(RequestId id) const { return policy_.is_pending(id); }
  bool has_succeeded(RequestId id) const { return policy_.has_succeeded(id); }
  bool has_timed_out(RequestId id) const { return policy_.has_timed_out(id); }
  bool needs_hedge(RequestId id) const { return policy_.needs_hedge(id); }
  // An error while the request is pending.
  Status get_status(RequestId id) const;
  // Passes the put request that succeeded last to record_put(). The call waited `window_duration` for this group.
  void trace_put(SteadyClock::duration window_duration) const;
  const RequestPolicy& policy() const { return policy_; }
  const PlacementMap& map() const { return *map_; }
  const std::shared_ptr<const PlacementMap>& shared_map() const { return map_; }
  const CallContext& context() const { return context_; }

 private:
  struct Request {
    NodeRequest message;
    std::stop_source stop_source;
    Status status;
    // Returns the status of the request's last attempt.
    SteadyClock::time_point attempt_time;
    std::shared_ptr<net::UploadTrace> upload;
  };
  struct Completion {
    RequestId id;
    NodeReply reply;
    SteadyClock::time_point time;
  };
  struct CompletionQueue {
    Mutex mutex;
    ConditionVariable changed;
    std::vector<Completion> entries GUARDED_BY(mutex);
  };

  void send_attempt(RequestId id);
  void exclude_send_queue_time(RequestId id);
  std::vector<Completion> wait_for_completions(Deadline deadline);
  void handle_completion(const Completion& completion);
  bool poll_requests(Deadline wake_time);

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_;
  const CallContext context_;
  const SteadyClock::time_point start_time_ = client_.clock().now();
  RequestPolicy policy_;
  const std::shared_ptr<CompletionQueue> completions_ = std::make_shared<CompletionQueue>();
  const std::unique_ptr<net::CallerLoop> caller_loop_;
  const std::stop_callback<std::function<void()>> wake_on_stop_;
  std::deque<Request> requests_;
  std::optional<Completion> last_put_;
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
