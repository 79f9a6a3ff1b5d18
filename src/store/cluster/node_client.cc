#include "store/cluster/node_client.h"

#include <bit>

#include "base/stop_token_union.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

constexpr Duration kPingTimeout = std::chrono::seconds(15);
constexpr Duration kReconnectionTimeout = std::chrono::seconds(2);
constexpr Duration kRackProbeAge{100};
constexpr uint64_t kSmallestClassSize = 80 * kKiB;  // One block and a trailer.

void record_reply_headers(NodeHealth& health, NodeIndex node, const net::HttpHeaders& headers) {
  if (get_integer_header(headers, kQueueLengthHeader) > 0) health.record_busy(node);
  if (get_integer_header(headers, kNearlyFullHeader) > 0) health.record_nearly_full(node);
  const auto list = headers.find(kDownListHeader);
  health.record_down_list(list == headers.end() ? std::nullopt
                                                : std::optional(DownList::parse(list->second).value_or(DownList())));
}

}  // namespace

RequestClass NodeRequest::get_class(Priority priority) const {
  const bool is_put = operation == Operation::kPut;
  if (!is_put && operation != Operation::kGet) return {false, priority, -std::to_underlying(operation)};
  return {is_put, priority, std::bit_width((net::get_body_size(body) + read_size) / kSmallestClassSize)};
}

NodeClient::NodeClient(net::HttpClient& http, PlacementCache& placement) : http_(http), placement_(placement) {
  get_store_metrics();
}

NodeClient::~NodeClient() {
  shutdown_.request_stop();
  MutexLock lock(mutex_);
  while (running_attempt_count_ > 0) idle_.wait(mutex_);
}

void NodeClient::send_attempt(const PlacementMap& map, const NodeRequest& request, const CallContext& context,
                              std::move_only_function<void(NodeReply)> callback, net::CallerLoop* caller_loop,
                              const std::shared_ptr<net::UploadTrace>& upload) {
  const StoreMember& member = map.members().at(request.node);
  const SteadyClock::time_point start = clock_.now();
  const Duration timeout = std::max(Duration(1), std::chrono::ceil<Duration>(context.deadline - start));
  net::HttpRequest message{"PUT",
                           get_operation_target(request.operation),
                           {{kNodeHeader, format_node_identity(map.cluster_id(), member.name)},
                            {kClientHeader, client_id_},
                            {kPriorityHeader, std::to_string(std::to_underlying(context.priority))},
                            {kTimeoutHeader, std::to_string(timeout.count())},
                            {kReadSizeHeader, std::to_string(request.read_size)}},
                           request.body};
  message.headers.insert(request.headers.begin(), request.headers.end());
  {
    MutexLock lock(mutex_);
    ++running_attempt_count_;
  }
  const uint64_t put_size = request.operation == Operation::kPut ? net::get_body_size(request.body) : 0;
  health_.record_start(request.node, put_size);
  get_store_metrics().requests.Increment();
  get_store_metrics().sent_bytes.Increment(put_size);

  auto stop = std::make_unique<StopTokenUnion>(context.stop_token, shutdown_.get_token());
  const CallContext attempt_context{context.deadline, context.priority, stop->get_token()};
  auto on_response = [this, stop = std::move(stop), callback = std::move(callback), node = request.node,
                      operation = request.operation, request_class = request.get_class(context.priority), start,
                      put_size, upload,
                      map_version = map.version()](const Result<net::HttpResponse>& response) mutable {
    NodeReply reply = interpret_response(response, operation, map_version);
    health_.record_end(node, put_size);
    if (response) record_reply_headers(health_, node, response->headers);
    if (reply.body && operation != Operation::kPing) {
      health_.record_success(node, request_class, upload ? upload->send_time.load() : start);
    }
    if (has_error_code(reply.body, ErrorCode::kNoSpace)) health_.record_full(node);
    callback(std::move(reply));
    MutexLock lock(mutex_);
    if (--running_attempt_count_ == 0) idle_.notify_all();
  };
  http_.send_async(member.address, std::move(message), attempt_context, std::move(on_response), caller_loop, upload);
}

NodeReply NodeClient::interpret_response(const Result<net::HttpResponse>& response, Operation operation,
                                         uint64_t map_version) {
  if (!response) return {std::unexpected(response.error()), ReplySource::kTransport};
  if (get_integer_header(response->headers, kPlacementHeader) > map_version) placement_.request_refresh();
  Result<Buffer> body = parse_response(*response);
  if (body && operation == Operation::kGet) get_store_metrics().received_bytes.Increment(body->size());
  return {std::move(body), response->status == kOverloadedStatus ? ReplySource::kOverloadedNode : ReplySource::kNode,
          Duration(get_integer_header(response->headers, kQueueTimeHeader))};
}

bool NodeClient::ping_node(const PlacementMap& map, NodeIndex node, size_t count) {
  uint64_t reconnection_count = 0;
  {
    const MutexLock lock(ping_mutex_);
    if (!health_.try_start_ping(node)) return false;
    reconnection_count = reconnection_counts_[node];
  }
  for (size_t index = 0; index < count; ++index) {
    send_attempt(map, {node, Operation::kPing}, {make_deadline(kPingTimeout)},
                 [this, node, index, reconnection_count](const NodeReply& reply) {
                   const MutexLock lock(ping_mutex_);
                   if (index > 0 || reconnection_count != reconnection_counts_[node]) return;
                   health_.finish_ping(node, reply.source != ReplySource::kTransport);
                 });
  }
  return true;
}

void NodeClient::reconnect_if_due(const PlacementMap& map, NodeIndex node) {
  if (!health_.try_start_reconnection(node)) return;
  send_attempt(map, {node, Operation::kPing}, {make_deadline(kReconnectionTimeout)},
               [this, node](const NodeReply& reply) {
                 const MutexLock lock(ping_mutex_);
                 if (reply.source != ReplySource::kTransport && health_.record_reconnection(node))
                   ++reconnection_counts_[node];
               });
}

void NodeClient::probe_node(const PlacementMap& map, NodeIndex node) {
  reconnect_if_due(map, node);
  if (health_.get_ping_age(node) > kRackProbeAge && !health_.get_condition(node).is_down) {
    for (const NodeIndex other : map.list_serving_nodes()) {
      if (map.get_failure_domain(other) == map.get_failure_domain(node)) ping_node(map, other);
    }
  }
  // A comparison ping may hang too, so others follow until one is answered.
  if (!ping_node(map, node) && health_.get_round_trip_time() > SteadyClock::duration::zero()) return;
  std::vector<NodeIndex> nodes = map.list_serving_nodes();
  std::erase_if(nodes, [&](NodeIndex other) { return other == node || !health_.can_start_ping(other); });
  const auto next = std::ranges::upper_bound(nodes, node);
  if (!nodes.empty()) ping_node(map, next == nodes.end() ? nodes.front() : *next);
}

}  // namespace sparsefs::store
