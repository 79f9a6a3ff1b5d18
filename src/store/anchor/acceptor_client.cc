#include "store/anchor/acceptor_client.h"

#include "store/anchor/paxos_codec.h"
#include "store/cluster/protocol.h"

namespace sparsefs::store {
namespace {

constexpr size_t kMaxRunningCount = 4;  // For each address. A slower node misses some updates.
constexpr Duration kMaxAttemptTimeout = std::chrono::seconds(32);
// A node that has answered may restart with another disk, or learn of a later configuration.
constexpr Duration kRepeatInterval{500};

Result<AcceptorReply> parse_reply(const Result<net::HttpResponse>& response) {
  const Result<Buffer> body = response.and_then(parse_response);
  if (has_error_code(body, ErrorCode::kUnsupported)) return AcceptorReply{.disk_error = "its release has no anchor"};
  return decode_acceptor_reply(TRY(body).span());
}

}  // namespace

std::string AcceptorClient::Target::describe_failure() const {
  if (!reply) return error;
  return reply->is_catching_up ? "it is catching up after a restart" : reply->disk_error;
}

void AcceptorClient::start_round(const std::string& cluster_id) {
  ++round_;
  cluster_id_ = cluster_id;
  targets_.clear();
  transmissions_.clear();
  while (const std::optional<Completion> completion = wait_for_completion({}, {})) record_completion(*completion);
}

void AcceptorClient::add_target(const std::string& name, const std::string& address, const Buffer& request,
                                bool is_update) {
  const auto is_same = [&](const Target& target) { return target.name == name && target.address == address; };
  if (std::ranges::any_of(targets_, is_same)) return;
  targets_.push_back({name, address});
  transmissions_.push_back({request, is_update});
}

void AcceptorClient::add_members(const AnchorMembers& members, const PlacementMap& map,
                                 const AcceptorRequest& request) {
  const Buffer body = encode_acceptor_request(request);
  for (const AnchorMember& member : members) {
    add_target(member.name, member.address, body, request.vote != nullptr);
    if (const std::optional<NodeIndex> node = map.find_member(member.name)) {
      add_target(member.name, map.members()[*node].address, body, request.vote != nullptr);
    }
  }
}

void AcceptorClient::add_serving_nodes(const PlacementMap& map, const AcceptorRequest& request) {
  const Buffer body = encode_acceptor_request(request);
  for (const NodeIndex node : map.list_serving_nodes()) {
    add_target(map.members()[node].name, map.members()[node].address, body, request.vote != nullptr);
  }
}

const AcceptorClient::Target* AcceptorClient::wait_for_attempt(const CallContext& context) {
  while (!context.is_expired()) {
    const Deadline deadline = std::min(context.deadline, send_due_attempts());
    const std::optional<Completion> completion = wait_for_completion(deadline, context.stop_token);
    if (const Target* target = completion ? record_completion(*completion) : nullptr) return target;
  }
  return nullptr;
}

const AcceptorReply* AcceptorClient::wait_for_reply(const CallContext& context) {
  while (const Target* target = wait_for_attempt(context)) {
    if (target->reply) return &*target->reply;
  }
  return nullptr;
}

Deadline AcceptorClient::send_due_attempts() {
  const Deadline now = SteadyClock::now();
  Deadline next_time = Deadline::max();
  for (size_t index = 0; index < targets_.size(); ++index) {
    const Transmission& transmission = transmissions_[index];
    // A long attempt may have a dead connection, which TCP retries rarely. So short ones run beside it.
    if (transmission.running_count > 1) continue;
    if (transmission.next_attempt_time > now) {
      next_time = std::min(next_time, transmission.next_attempt_time);
    } else if (running_counts_[targets_[index].address] < kMaxRunningCount) {
      send_attempt(index);
      next_time = std::min(next_time, transmission.next_attempt_time);
    }
  }
  return next_time;
}

void AcceptorClient::send_attempt(size_t index) {
  const Target& target = targets_[index];
  Transmission& transmission = transmissions_[index];
  const Duration timeout = transmission.running_count++ == 0 ? transmission.timeout : kInitialTimeout;
  transmission.next_attempt_time = make_deadline(kInitialTimeout);
  ++running_counts_[target.address];
  const CallContext context{make_deadline(timeout), Priority::kCommit, shutdown_.get_token()};
  net::HttpRequest message{
      "PUT",
      get_operation_target(transmission.is_update ? Operation::kAnchorUpdate : Operation::kAnchorQuery),
      {{kNodeHeader, format_node_identity(cluster_id_, target.name)}},
      {transmission.request}};
  http_.send_async(target.address, std::move(message), context,
                   [queue = queue_, completion = Completion{round_, index, target.address},
                    deadline = context.deadline](Result<net::HttpResponse> response) mutable {
                     completion.has_timed_out = !response && SteadyClock::now() >= deadline;
                     completion.response = std::move(response);
                     const MutexLock lock(queue->mutex);
                     queue->completions.push_back(std::move(completion));
                     queue->changed.notify_one();
                   });
}

std::optional<AcceptorClient::Completion> AcceptorClient::wait_for_completion(Deadline deadline,
                                                                              const std::stop_token& stop_token) {
  CompletionQueue& queue = *queue_;
  const std::stop_callback wake_on_stop(stop_token, [&queue] {
    const MutexLock lock(queue.mutex);
    queue.changed.notify_one();
  });
  const MutexLock lock(queue.mutex);
  while (queue.completions.empty()) {
    if (stop_token.stop_requested() || SteadyClock::now() >= deadline) return std::nullopt;
    queue.changed.wait_until(queue.mutex, deadline);
  }
  Completion completion = std::move(queue.completions.front());
  queue.completions.pop_front();
  return completion;
}

const AcceptorClient::Target* AcceptorClient::record_completion(const Completion& completion) {
  if (--running_counts_[completion.address] == 0) running_counts_.erase(completion.address);
  if (completion.round != round_) return nullptr;
  Target& target = targets_[completion.target_index];
  Transmission& transmission = transmissions_[completion.target_index];
  Result<AcceptorReply> reply = parse_reply(completion.response);
  if (reply) {
    target.reply = *std::move(reply);
  } else {
    target.error = reply.error().message;
    ++target.failure_count;
  }
  --transmission.running_count;
  if (completion.has_timed_out) transmission.timeout = std::min(2 * transmission.timeout, kMaxAttemptTimeout);
  transmission.next_attempt_time =
      SteadyClock::now() +
      (target.has_usable_reply() ? kRepeatInterval : transmission.backoff.draw_delay(net::get_jitter_generator()));
  return &target;
}

}  // namespace sparsefs::store
