#include "simulator/put.h"

#include <utility>

#include "store/cluster/node_client.h"

namespace sparsefs::simulator {
namespace {

using store::RequestId;

constexpr Duration kHealthPollInterval{200};
constexpr Duration kSmallPutLead = std::chrono::seconds(2);

}  // namespace

Put::Put(Client& client, const store::ChunkLayout& layout, PutCounters& counters)
    : client_(client),
      simulation_(client.simulation()),
      counters_(counters),
      window_size_(layout.chunk.length + layout.scheme.parity_fragments * layout.get_payload_size(0)),
      planner_(client.health(), simulation_.clock(), layout) {}

void Put::start_round(RoundCallback on_round_end) {
  Cluster& cluster = client_.cluster();
  on_round_end_ = std::move(on_round_end);
  start_time_ = simulation_.now();
  policy_.emplace(client_.health(), simulation_.clock(), simulation_.scenario().node_count, round_count_++,
                  simulation_.draw_integer(UINT32_MAX));
  planner_.begin_round(cluster.map(), [&](const store::ChunkLayout& layout) { return cluster.place_layout(layout); });
  requests_.reserve(planner_.layout().count_fragments());
  holders_.reserve(planner_.layout().count_fragments());
  schedule_poll(start_time_);
}

SteadyClock::duration Put::draw_retry_delay() {
  std::minstd_rand random(simulation_.draw_integer(UINT32_MAX));
  return backoff_.draw_delay(random);
}

void Put::run_planner() {
  do {
    for (const auto& action : planner_.plan_requests()) start_request(action);
    if (!planner_.should_wait()) return finish_round();
  } while (poll_requests());
}

void Put::start_request(const store::PutPlanner::Action& action) {
  const uint32_t size = store::FragmentId{planner_.layout(), action.index}.get_record_size();
  // `read_size` gives the same class as a body of that size.
  const store::NodeRequest message{.node = action.node, .operation = store::Operation::kPut, .read_size = size};
  requests_.push_back({action, size, {message.node, message.operation, message.get_class(Priority::kCommit)}});
  send_attempt(policy_->add_request(requests_.back().description));
}

void Put::send_attempt(RequestId id) {
  Request& request = requests_[id];
  attempted_bytes_ += request.size;
  request.upload = std::make_shared<Upload>(client_, request.description, request.size,
                                            [this, id](store::ReplySource source) { handle_reply(id, source); });
  const bool is_small = request.description.request_class.size_exponent == 0;
  request.upload->start_attempt(is_small ? start_time_ - kSmallPutLead : start_time_);
}

void Put::exclude_send_queue_time(RequestId id) {
  policy_->postpone_attempt(id, std::min(requests_[id].upload->get_send_time(), simulation_.now()));
}

void Put::handle_reply(RequestId id, store::ReplySource source) {
  if (!on_round_end_) return;
  exclude_send_queue_time(id);
  if (source == store::ReplySource::kNode) {
    policy_->record_success(id, simulation_.now());
    const store::FragmentId fragment{planner_.layout(), requests_[id].action.index};
    const auto is_copy = [&](const store::FragmentHolder& holder) {
      return holder.fragment.id.index == fragment.index && holder.fragment.id.layout.scheme == fragment.layout.scheme;
    };
    if (std::ranges::none_of(holders_, is_copy)) holders_.push_back({{fragment}, requests_[id].action.node});
  } else {
    policy_->record_failure(id, ErrorCode::kUnavailable, source);
  }
  planner_.update_request(id, policy_->get_progress(id));
  // Only poll_requests() cancels an attempt within a round, and its caller runs the planner.
  if (source != store::ReplySource::kTransport) run_planner();
}

// Returns true if a request ended or came to need a hedge.
bool Put::poll_requests() {
  TimePoint wake_time = simulation_.now() + kHealthPollInterval;
  bool has_changed = false;
  for (RequestId id = 0; id < requests_.size(); ++id) {
    if (!policy_->is_pending(id)) continue;
    const store::RequestState previous_state = policy_->get_progress(id).state;
    exclude_send_queue_time(id);
    const store::RequestPolicy::Action action = policy_->poll_request(id);
    if (action.sends_attempt) send_attempt(id);
    if (action.cancels_attempt) requests_[id].upload->cancel_attempt();
    if (action.has_slow_node) requests_[id].upload->mark_server_as_slow();
    if (action.probes_node) client_.probe_node(requests_[id].action.node);
    wake_time = std::min(wake_time, action.next_poll_time);
    const store::RequestProgress progress = policy_->get_progress(id);
    planner_.update_request(id, progress);
    has_changed = has_changed || progress.state != previous_state;
  }
  schedule_poll(wake_time);
  return has_changed;
}

void Put::schedule_poll(TimePoint time) {
  if (time >= poll_time_) return;
  poll_time_ = time;
  simulation_.schedule_at(time, [weak_self = weak_from_this(), time] {
    const auto self = weak_self.lock();
    if (!self || self->poll_time_ != time) return;
    self->poll_time_ = TimePoint::max();
    self->run_planner();
  });
}

// No simulated node loses a fragment, so the confirmation of old acknowledgements is omitted.
void Put::finish_round() {
  RoundCallback on_round_end = std::exchange(on_round_end_, nullptr);
  poll_time_ = TimePoint::max();
  for (const Request& request : std::exchange(requests_, {})) request.upload->cancel_attempt();
  if (is_durable()) audit_durability();
  // May destroy this object.
  on_round_end({window_size_, is_durable() ? simulation_.now() - start_time_ : SteadyClock::duration::zero(),
                store::WindowPolicy::compute_target_latency(policy_->compute_round_trip_time())});
}

void Put::audit_durability() {
  const store::ChunkLayout& layout = planner_.layout();
  std::vector<store::NodeIndex> nodes;
  for (const store::FragmentHolder& holder : holders_) {
    if (holder.fragment.id.layout.scheme != layout.scheme || std::ranges::contains(nodes, holder.node)) continue;
    nodes.push_back(holder.node);
    counters_.stored_bytes += holder.fragment.id.get_record_size();
  }
  const size_t parity_count = simulation_.scenario().parity_fragment_count;
  ++counters_.chunk_count;
  counters_.attempted_bytes += attempted_bytes_;
  counters_.unsafe_chunk_count += nodes.size() < layout.count_data_fragments() + parity_count;
  counters_.rack_dependent_chunk_count += std::ranges::any_of(
      nodes, [&](store::NodeIndex node) { return client_.cluster().map().count_in_rack(node, nodes) > parity_count; });
}

}  // namespace sparsefs::simulator
