#include "simulator/client.h"

namespace sparsefs::simulator {
namespace {

constexpr SteadyClock::duration kPingTimeout = std::chrono::seconds(15);
constexpr double kWarmingRoundSeconds = 20;

}  // namespace

Client::Client(Simulation& simulation, Cluster& cluster, std::string id)
    : simulation_(simulation), cluster_(cluster), id_(std::move(id)) {
  warm_connection(simulation.draw_integer(simulation.scenario().node_count));
}

int Client::open_socket(const TcpConnection& connection) {
  if (free_descriptors_.empty()) {
    free_descriptors_.push_back(sockets_.size());
    sockets_.emplace_back();
  }
  const int descriptor = free_descriptors_.back();
  free_descriptors_.pop_back();
  sockets_[descriptor] = &connection;
  return descriptor;
}

void Client::record_reply_headers(store::NodeIndex node) {
  if (cluster_.get_node(node).bulk_queue.has_waiters()) health_.record_busy(node);
  health_.record_down_list(cluster_.get_node(node).down_list);
}

void Client::probe_node(store::NodeIndex node) {
  if (!ping_node(node) && health_.get_round_trip_time() > SteadyClock::duration::zero()) return;
  const size_t node_count = simulation_.scenario().node_count;
  for (size_t step = 1; step < node_count; ++step) {
    if (ping_node((node + step) % node_count)) return;
  }
}

bool Client::ping_node(store::NodeIndex node) {
  if (!health_.try_start_ping(node)) return false;
  health_.record_start(node, 0);
  const bool is_answered = !cluster_.get_node(node).link.is_down;
  const SteadyClock::duration delay = is_answered ? 2 * simulation_.draw_one_way_delay() : kPingTimeout;
  simulation_.schedule_after(delay, [this, node, is_answered] {
    health_.record_end(node, 0);
    if (is_answered) record_reply_headers(node);
    health_.finish_ping(node, is_answered);
  });
  return true;
}

void Client::warm_connection(store::NodeIndex node) {
  ping_node(node);
  const size_t node_count = simulation_.scenario().node_count;
  simulation_.schedule_after(to_duration(kWarmingRoundSeconds / node_count),
                             [this, next_node = (node + 1) % node_count] { warm_connection(next_node); });
}

void Client::schedule_window_poll(Duration delay) {
  simulation_.schedule_after(delay, [this] {
    if (const auto next_delay = send_window_.poll_sockets()) schedule_window_poll(*next_delay);
  });
}

}  // namespace sparsefs::simulator
