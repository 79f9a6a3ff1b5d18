#include "store/cluster/connection_warmer.h"

#include "net/retry.h"

namespace sparsefs::store {
namespace {

// Below the 30 s for which neighbor caches and overlay networks commonly keep an idle path.
constexpr Duration kRoundDuration = std::chrono::seconds(20);
// The first round is quick, but leaves the core time for its handshakes.
constexpr Duration kFirstRoundPause{5};
// Every sixth round uses all the connections that the pool keeps, well within their idle timeout.
constexpr size_t kRoundsPerRefresh = 6;
constexpr size_t kConnectionCount = 3;

}  // namespace

ConnectionWarmer::ConnectionWarmer(NodeClient& client)
    : client_(client), thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {}

void ConnectionWarmer::run_until_stopped(const std::stop_token& stop_token) {
  // Hosts that start together would otherwise visit each node together.
  const size_t rotation = net::get_jitter_generator()();
  for (size_t round = 0;; ++round) {
    const auto map = client_.placement().get_map();
    const std::vector<NodeIndex> nodes = map->list_serving_nodes();
    if (nodes.empty() && !sleep_unless_stopped(kRoundDuration, stop_token)) return;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const Duration pause = round == 0 ? kFirstRoundPause : kRoundDuration / static_cast<int64_t>(nodes.size());
      if (!sleep_unless_stopped(pause, stop_token)) return;
      client_.ping_node(*map, nodes[(index + rotation) % nodes.size()],
                        round % kRoundsPerRefresh == 0 ? kConnectionCount : 1);
    }
  }
}

}  // namespace sparsefs::store
