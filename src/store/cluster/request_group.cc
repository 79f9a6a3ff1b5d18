#include "store/cluster/request_group.h"

#include <random>

#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxNodeFailures = 6;
constexpr int kMaxTransportFailures = 2;  // The first may be a pooled connection to a process that has restarted.
constexpr int kMaxTimeoutDoublings = 3;
constexpr Duration kMaxAttemptTimeout = 120s;
constexpr Duration kBaseBackoff = 10ms;
constexpr Duration kOverloadBackoff = 100ms;
constexpr int kMaxBackoffDoublings = 5;
// A request this old starts a ping, unless its age is typical: an overloaded fleet would otherwise ping for each one.
constexpr Duration kProbeAge = 400ms;
// Without a hedge token, a straggler at a node that is otherwise healthy is hedged only this long after its threshold.
constexpr Duration kLoneStragglerDelay = 2s;
constexpr Duration kSmallGetHedgeDelay = 500ms;

SteadyClock::duration draw_backoff(Duration base, int failure_count) {
  thread_local std::minstd_rand random(std::random_device{}());
  const SteadyClock::duration limit = base * (1 << std::min(failure_count, kMaxBackoffDoublings));
  return SteadyClock::duration(std::uniform_int_distribution<SteadyClock::rep>(0, limit.count())(random));
}

// The latency of these depends on the work that the node finds, so it says nothing about the node.
bool is_long_operation(Operation operation) {
  return operation == Operation::kSweep || operation == Operation::kRepair || operation == Operation::kList ||
         operation == Operation::kCheck;
}

}  // namespace

RequestGroup::RequestGroup(NodeClient& client, std::shared_ptr<const PlacementMap> map, CallContext context, int round)
    : client_(client),
      map_(std::move(map)),
      context_(std::move(context)),
      round_(round),
      wake_on_stop_(context_.stop_token, [inbox = inbox_.get()] {
        MutexLock lock(inbox->mutex);
        inbox->changed.notify_all();
      }) {}

RequestGroup::~RequestGroup() {
  for (Request& request : requests_) {
    if (request.is_pending && !request.is_detached) request.stop_source.request_stop();
  }
}

RequestGroup::RequestId RequestGroup::start(NodeRequest request) {
  const RequestClass request_class = request.get_class(context_.priority);
  const bool is_last_resort = client_.health().is_suspect(request.node);
  requests_.push_back({std::move(request), request_class, is_last_resort, SteadyClock::now()});
  send_attempt(requests_.size() - 1);
  return requests_.size() - 1;
}

Deadline RequestGroup::compute_attempt_deadline(const Request& request) const {
  if (is_long_operation(request.message.operation)) return make_deadline(kMaxAttemptTimeout);
  return make_deadline(client_.health().get_attempt_timeout(request.request_class) *
                       (1 << std::min(round_, kMaxTimeoutDoublings)));
}

// Resending a request that waits in a live node's queue would only add to the overload.
void RequestGroup::enforce_attempt_deadline(Request& request) {
  if (request.retry_time) return;
  if (client_.health().is_busy(request.message.node)) request.attempt_deadline = compute_attempt_deadline(request);
  if (SteadyClock::now() >= request.attempt_deadline) request.stop_source.request_stop();
}

void RequestGroup::send_attempt(RequestId id) {
  Request& request = requests_[id];
  request.retry_time.reset();
  request.attempt_start = SteadyClock::now();
  request.attempt_deadline = compute_attempt_deadline(request);
  client_.send_attempt(
      *map_, request.message,
      {context_.with_timeout(kMaxAttemptTimeout).deadline, context_.priority, request.stop_source.get_token()},
      [inbox = inbox_, id](NodeReply reply) {
        MutexLock lock(inbox->mutex);
        inbox->completions.push_back({id, std::move(reply), SteadyClock::now()});
        inbox->changed.notify_all();
      });
}

std::vector<RequestGroup::Completion> RequestGroup::wait_for_completions(Deadline deadline) {
  Inbox& inbox = *inbox_;
  MutexLock lock(inbox.mutex);
  while (inbox.completions.empty() && !context_.stop_token.stop_requested()) {
    if (!inbox.changed.wait_until(inbox.mutex, deadline)) break;
  }
  return std::exchange(inbox.completions, {});
}

void RequestGroup::handle_completion(const Completion& completion) {
  Request& request = requests_[completion.id];
  const Result<Buffer>& body = completion.reply.body;
  request.status = body ? Status() : std::unexpected(body.error());
  if (!body && request.stop_source.stop_requested()) request.status = make_error(ErrorCode::kUnavailable, "timed out");
  if (body && request.message.parse_reply) {
    request.status = request.message.parse_reply(*body);
    if (!request.status) {
      get_store_metrics().corrupt_replies.Increment();
      request.status.error().code = ErrorCode::kUnavailable;
    }
  }
  if (request.status) {
    max_latency_ = std::max(max_latency_, completion.time - request.attempt_start);
    request.is_pending = false;
    return;
  }
  Error& error = request.status.error();
  error.message = std::format("store node {}: {}", map_->members()[request.message.node].name, error.message);
  if (error.code == ErrorCode::kUnavailable && schedule_retry(request, completion)) return;
  request.is_pending = false;
  if ((error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kIo) && !context_.is_expired()) {
    client_.health().record_failure(request.message.node);
  }
}

bool RequestGroup::schedule_retry(Request& request, const Completion& completion) {
  if (request.stop_source.stop_requested()) return false;
  ++request.failure_count;
  SteadyClock::duration delay{};
  if (completion.reply.source == NodeReply::Source::kOverloadedNode) {
    delay = draw_backoff(kOverloadBackoff, request.failure_count);
  } else {
    const bool is_transport = completion.reply.source == NodeReply::Source::kTransport;
    const bool is_known_down = is_transport && client_.health().is_suspect(request.message.node);
    if (request.failure_count >= (is_transport ? kMaxTransportFailures : kMaxNodeFailures) || is_known_down) {
      return false;
    }
    if (!client_.health().try_consume_retry_token()) delay = draw_backoff(kBaseBackoff, request.failure_count);
  }
  get_store_metrics().retries.Increment();
  request.retry_time = SteadyClock::now() + delay;
  return true;
}

bool RequestGroup::has_succeeded_in_class(const RequestClass& request_class) const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    return !request.is_pending && request.status && request.request_class == request_class;
  });
}

// Consumes a token if the answer depends on one.
bool RequestGroup::should_hedge(const Request& request, SteadyClock::duration threshold, bool is_comparable) {
  NodeHealth& health = client_.health();
  const NodeIndex node = request.message.node;
  const SteadyClock::duration age = SteadyClock::now() - request.first_start;
  // A lone read has nothing to be compared with, but hedging one block is cheap even if it is in vain.
  const bool is_small_get =
      request.message.operation == Operation::kGet && request.message.read_size <= format::kBlockSize;
  if (is_small_get && age > threshold + kSmallGetHedgeDelay) return true;
  if (request.is_straggler && age > 2 * threshold + kLoneStragglerDelay) return true;
  if ((is_comparable && health.is_down(node)) || (age >= threshold && health.is_suspect(node))) {
    return request.is_last_resort || health.is_unresponsive(node) || health.try_consume_failover_token();
  }
  return request.is_straggler && health.try_consume_hedge_token();
}

// Returns when to evaluate the request again.
Deadline RequestGroup::update_lateness(Request& request) {
  NodeHealth& health = client_.health();
  const NodeIndex node = request.message.node;
  const SteadyClock::duration threshold = health.get_straggler_threshold(request.request_class, max_latency_);
  const SteadyClock::time_point now = SteadyClock::now();
  const SteadyClock::duration age = now - request.first_start;
  const SteadyClock::duration probe_age =
      std::min(threshold, std::max<SteadyClock::duration>(kProbeAge, threshold / 3));
  if (age < probe_age) return request.first_start + probe_age;

  client_.probe_node(*map_, node);
  // A hedge may be the newest request of all, so it is also compared with the earlier requests of its group.
  const bool is_comparable =
      health.is_overtaken(request.request_class, request.first_start) || has_succeeded_in_class(request.request_class);
  if (age >= threshold && is_comparable && !request.is_straggler && !is_long_operation(request.message.operation)) {
    request.is_straggler = true;
    health.record_straggler(node, map_->count_active_nodes());
  }
  request.is_late = request.is_late || should_hedge(request, threshold, is_comparable);
  return now + std::min<SteadyClock::duration>(age / 4, 100ms);
}

// Waits for one event, such as a reply or a timer. Returns true if a request finished or became late.
bool RequestGroup::poll_requests() {
  Deadline wake_time = context_.deadline;
  bool has_changed = false;
  for (RequestId id = 0; id < requests_.size(); ++id) {
    Request& request = requests_[id];
    if (!request.is_pending) continue;
    if (request.retry_time && *request.retry_time <= SteadyClock::now()) send_attempt(id);
    enforce_attempt_deadline(request);
    const bool was_late = request.is_late;
    wake_time = std::min({wake_time, update_lateness(request), request.retry_time.value_or(wake_time)});
    has_changed = has_changed || request.is_late != was_late;
  }
  for (const Completion& completion : wait_for_completions(has_changed ? SteadyClock::now() : wake_time)) {
    handle_completion(completion);
    has_changed = has_changed || !is_pending(completion.id);
  }
  return has_changed;
}

bool RequestGroup::wait_for_change() {
  while (!context_.is_expired() && std::ranges::any_of(requests_, &Request::is_pending)) {
    if (poll_requests()) return true;
  }
  return false;
}

void RequestGroup::wait_for_all() {
  const auto is_awaited = [this](const Request& request) {
    return request.is_pending && !(request.is_late && client_.health().is_unresponsive(request.message.node));
  };
  while (!context_.is_expired() && std::ranges::any_of(requests_, is_awaited)) poll_requests();
}

Status RequestGroup::get_status(RequestId id) const {
  const Request& request = requests_[id];
  if (!request.is_pending || !request.status) return request.status;
  return make_error(ErrorCode::kUnavailable, "store node {}: no reply", map_->members()[request.message.node].name);
}

Status call_node(NodeClient& client, std::shared_ptr<const PlacementMap> map, NodeRequest request,
                 const CallContext& context) {
  RequestGroup group(client, std::move(map), context);
  const RequestGroup::RequestId id = group.start(std::move(request));
  group.wait_for_all();
  return group.get_status(id);
}

}  // namespace sparsefs::store
