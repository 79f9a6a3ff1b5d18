#pragma once

#include "store/cluster/membership.h"
#include "store/policy/request_policy.h"

namespace sparsefs::store {

struct NodeRequest {
  NodeIndex node = kNoNode;
  Operation operation = Operation::kPing;
  net::HttpBody body;
  uint64_t read_size = 0;
  // Runs on the thread that waits for the request. An error counts as corruption in transit, and is retried.
  std::function<Status(const Buffer&)> parse_reply;
  net::HttpHeaders headers;  // In addition to those of every request.
  // A RequestGroup calls it on an I/O thread as soon as the first attempt has ended.
  std::function<void(bool has_succeeded)> on_first_reply;

  RequestClass get_class(Priority priority) const;
};

// The result of one attempt.
struct NodeReply {
  Result<Buffer> body;
  ReplySource source = ReplySource::kNode;
  Duration queue_duration{};  // Spent in the node's admission queue.
};

// Sends requests to store nodes and keeps what their replies reveal: health and the placement version. Thread-safe.
class NodeClient {
 public:
  NodeClient(net::HttpClient& http, PlacementCache& placement);
  // Cancels the requests that still run, and waits for their callbacks.
  ~NodeClient();

  // Makes one attempt. `callback` runs in `caller_loop`, or on an I/O thread if that is null. A put has
  // an `upload` trace.
  void send_attempt(const PlacementMap& map, const NodeRequest& request, const CallContext& context,
                    std::move_only_function<void(NodeReply)> callback, net::CallerLoop* caller_loop = nullptr,
                    const std::shared_ptr<net::UploadTrace>& upload = nullptr) EXCLUDES(mutex_);
  std::unique_ptr<net::CallerLoop> try_acquire_caller_loop() { return http_.try_acquire_caller_loop(); }
  // Sends `count` pings at once. Returns false instead if the node has a running or a recent ping.
  bool ping_node(const PlacementMap& map, NodeIndex node, size_t count = 1) EXCLUDES(ping_mutex_);
  // Pings `node` and one other node, for comparison, unless that happened recently. If `node` does not answer, the
  // nodes of its rack are pinged too, because its requests would be hedged to them.
  void probe_node(const PlacementMap& map, NodeIndex node) EXCLUDES(ping_mutex_);

  PlacementCache& placement() const { return placement_; }
  NodeHealth& health() { return health_; }
  const Clock& clock() const { return clock_; }

 private:
  void reconnect_if_due(const PlacementMap& map, NodeIndex node) EXCLUDES(ping_mutex_);
  NodeReply interpret_response(const Result<net::HttpResponse>& response, Operation operation, uint64_t map_version);

  net::HttpClient& http_;
  PlacementCache& placement_;
  const std::string client_id_ = generate_random_id();
  const Clock& clock_ = get_system_clock();
  NodeHealth health_{clock_};
  std::stop_source shutdown_;
  Mutex ping_mutex_;
  std::map<NodeIndex, uint64_t> reconnection_counts_ GUARDED_BY(ping_mutex_);  // Each ends the node's running ping.
  Mutex mutex_;
  ConditionVariable idle_;
  size_t running_attempt_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::store
