#include "store/cluster/request_group.h"

#include <ranges>

#include "base/wait_listener.h"
#include "store/put_trace.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

constexpr Duration kSmallPutLead = std::chrono::seconds(2);

}  // namespace

RequestGroup::RequestGroup(NodeClient& client, std::shared_ptr<const PlacementMap> map, CallContext context, int round,
                           std::unique_ptr<net::CallerLoop> caller_loop)
    : client_(client),
      map_(std::move(map)),
      context_(std::move(context)),
      policy_(client.health(), client.clock(), map_->count_active_nodes(), round, net::get_jitter_generator()()),
      caller_loop_(std::move(caller_loop)),
      wake_on_stop_(context_.stop_token, [queue = completions_.get(), loop = caller_loop_.get()] {
        if (loop != nullptr) return loop->interrupt_wait();
        MutexLock lock(queue->mutex);
        queue->changed.notify_all();
      }) {}

RequestGroup::~RequestGroup() {
  for (RequestId id = 0; id < requests_.size(); ++id) {
    if (is_pending(id)) requests_[id].stop_source.request_stop();
  }
}

RequestId RequestGroup::start(NodeRequest request) {
  const RequestId id = policy_.add_request({request.node, request.operation, request.get_class(context_.priority)});
  requests_.push_back({std::move(request)});
  send_attempt(id);
  return id;
}

void RequestGroup::send_attempt(RequestId id) {
  Request& request = requests_[id];
  request.attempt_time = client_.clock().now();
  if (request.stop_source.stop_requested()) request.stop_source = {};
  if (request.message.operation == Operation::kPut) {
    // A hedge keeps the position of its put, and the single blocks of a small file overtake large puts.
    const bool is_small = request.message.get_class(context_.priority).size_exponent == 0;
    request.upload = std::make_shared<net::UploadTrace>(is_small ? start_time_ - kSmallPutLead : start_time_);
  }
  // The policy ends an attempt before this deadline, so that a timeout is never mistaken for a broken connection.
  const Deadline deadline = context_.with_timeout(RequestPolicy::kMaxAttemptTimeout + std::chrono::seconds(5)).deadline;
  auto on_first_reply = std::exchange(request.message.on_first_reply, nullptr);
  client_.send_attempt(
      *map_, request.message, {deadline, context_.priority, request.stop_source.get_token()},
      [queue = completions_, id, &clock = client_.clock(),
       on_first_reply = std::move(on_first_reply)](NodeReply reply) {
        if (on_first_reply) on_first_reply(reply.body.has_value());
        MutexLock lock(queue->mutex);
        queue->entries.push_back({id, std::move(reply), clock.now()});
        queue->changed.notify_all();
      },
      caller_loop_.get(), request.upload);
}

void RequestGroup::exclude_send_queue_time(RequestId id) {
  const auto& upload = requests_[id].upload;
  if (upload) policy_.postpone_attempt(id, std::min(upload->send_time.load(), client_.clock().now()));
}

void RequestGroup::trace_put(SteadyClock::duration window_duration) const {
  if (!last_put_) return;
  const Request& last = requests_[last_put_->id];
  const SteadyClock::time_point send_time = last.upload->send_time;
  SteadyClock::time_point first_send_time = last.attempt_time;
  uint64_t retransmitted_bytes = 0;
  for (RequestId id = 0; id < requests_.size(); ++id) {
    const auto& upload = requests_[id].upload;
    if (upload) first_send_time = std::min(first_send_time, upload->send_time.load());
    if (upload && !is_pending(id)) retransmitted_bytes += upload->retransmitted_bytes;
  }
  PutPhases phases{.hedge_wait = last.attempt_time - first_send_time,
                   .connect = last.upload->connect_duration,
                   .node_queue = last_put_->reply.queue_duration};
  phases.window = window_duration + (send_time - start_time_) - phases.hedge_wait;
  phases.transfer = last_put_->time - send_time - phases.connect - phases.node_queue;
  record_put(phases, map_->members()[last.message.node].name, retransmitted_bytes);
}

std::vector<RequestGroup::Completion> RequestGroup::wait_for_completions(Deadline deadline) {
  CompletionQueue& queue = *completions_;
  // The loop fills the queue on this thread.
  caller_loop_ ? caller_loop_->run_events(deadline) : report_blocking_wait();
  MutexLock lock(queue.mutex);
  while (!caller_loop_ && queue.entries.empty() && !context_.stop_token.stop_requested()) {
    if (!queue.changed.wait_until(queue.mutex, deadline)) break;
  }
  return std::exchange(queue.entries, {});
}

void RequestGroup::handle_completion(const Completion& completion) {
  exclude_send_queue_time(completion.id);
  Request& request = requests_[completion.id];
  const Result<Buffer>& body = completion.reply.body;
  request.status = body ? Status() : std::unexpected(body.error());
  if (!body && has_timed_out(completion.id)) request.status = make_error(ErrorCode::kUnavailable, "timed out");
  if (body && request.message.parse_reply) {
    request.status = request.message.parse_reply(*body);
    if (!request.status) {
      get_store_metrics().corrupt_replies.Increment();
      request.status.error().code = ErrorCode::kUnavailable;
    }
  }
  if (request.status && request.upload) last_put_ = completion;
  if (request.status) return policy_.record_success(completion.id, completion.time);
  Error& error = request.status.error();
  error.message = std::format("store node {}: {}", map_->members()[request.message.node].name, error.message);
  if (context_.is_expired()) return policy_.abandon_request(completion.id);
  policy_.record_failure(completion.id, error.code, completion.reply.source);
  if (is_pending(completion.id)) get_store_metrics().retries.Increment();
}

// Waits for one event, such as a reply or a timer. Returns true if a request finished or came to need a hedge.
bool RequestGroup::poll_requests(Deadline wake_time) {
  bool has_changed = false;
  for (RequestId id = 0; id < requests_.size(); ++id) {
    if (!is_pending(id)) continue;
    const bool needed_hedge = needs_hedge(id);
    exclude_send_queue_time(id);
    const RequestPolicy::Action action = policy_.poll_request(id);
    if (action.sends_attempt) send_attempt(id);
    if (action.cancels_attempt) requests_[id].stop_source.request_stop();
    if (action.has_slow_node && requests_[id].upload) requests_[id].upload->has_slow_server = true;
    if (action.probes_node) client_.probe_node(*map_, requests_[id].message.node);
    wake_time = std::min(wake_time, action.next_poll_time);
    has_changed = has_changed || needs_hedge(id) != needed_hedge;
  }
  for (const Completion& completion : wait_for_completions(has_changed ? Deadline() : wake_time)) {
    handle_completion(completion);
    has_changed = has_changed || !is_pending(completion.id);
  }
  return has_changed;
}

bool RequestGroup::wait_for_change(std::optional<Duration> timeout) {
  const Deadline deadline = timeout ? context_.with_timeout(*timeout).deadline : context_.deadline;
  const auto ids = std::views::iota(RequestId{0}, requests_.size());
  while (!context_.is_expired() && std::ranges::any_of(ids, [this](RequestId id) { return is_pending(id); })) {
    if (poll_requests(deadline) || (timeout && SteadyClock::now() >= deadline)) return true;
  }
  return false;
}

void RequestGroup::wait_for_all() {
  const auto is_awaited = [this](RequestId id) {
    return is_pending(id) &&
           !(needs_hedge(id) && client_.health().get_condition(requests_[id].message.node).is_unresponsive);
  };
  while (!context_.is_expired() && std::ranges::any_of(std::views::iota(RequestId{0}, requests_.size()), is_awaited)) {
    poll_requests(context_.deadline);
  }
}

Status RequestGroup::get_status(RequestId id) const {
  const Request& request = requests_[id];
  if (!is_pending(id) || !request.status) return request.status;
  return make_error(ErrorCode::kUnavailable, "store node {}: no reply", map_->members()[request.message.node].name);
}

Status call_node(NodeClient& client, std::shared_ptr<const PlacementMap> map, NodeRequest request,
                 const CallContext& context) {
  RequestGroup group(client, std::move(map), context);
  const RequestId id = group.start(std::move(request));
  group.wait_for_all();
  return group.get_status(id);
}

}  // namespace sparsefs::store
