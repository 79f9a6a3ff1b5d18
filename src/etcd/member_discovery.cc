#include "etcd/member_discovery.h"

#include <spdlog/fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "etcd/etcd_admin.h"
#include "net/retry.h"

namespace sparsefs::etcd {
namespace {

// For an etcd without supervisors, whose new members do not change the term.
constexpr Duration kMaxPollInterval = std::chrono::minutes(1);
// The mean delay is half of it, so that the hosts do not all poll at the same instant after an election.
constexpr Duration kMaxCheckInterval = std::chrono::seconds(4);
// A store node may start before etcd, and a member that joins before the first list counts as left out.
constexpr Duration kFirstPollInterval{100};
constexpr Duration kRequestTimeout = std::chrono::seconds(2);

std::vector<std::string> add_new_voters(std::vector<std::string> endpoints, std::span<const EtcdMember> initial_members,
                                        std::span<const EtcdMember> members) {
  const auto is_endpoint = [&](const EtcdMember& member) {
    return std::ranges::contains(endpoints, member.client_address);
  };
  if (std::ranges::none_of(initial_members, is_endpoint) && std::ranges::none_of(members, is_endpoint))
    return endpoints;
  for (const EtcdMember& member : members) {
    if (member.is_learner || member.client_address.empty() || is_endpoint(member) ||
        std::ranges::contains(initial_members, member.peer_address, &EtcdMember::peer_address))
      continue;
    endpoints.push_back(member.client_address);
  }
  return endpoints;
}

void run_member_discovery(const std::stop_token& stop_token, net::HttpClient& http,
                          const std::vector<EtcdClient*>& clients,
                          const std::vector<std::string>& configured_endpoints) {
  std::vector<std::string> endpoints = configured_endpoints;
  std::vector<EtcdMember> initial_members;
  size_t index = net::get_jitter_generator()();
  uint64_t polled_disruption_count = 0;
  Deadline next_poll_time;
  const auto draw_delay = [&] {
    return initial_members.empty() ? kFirstPollInterval
                                   : Duration(net::get_jitter_generator()() % kMaxCheckInterval.count());
  };
  do {
    uint64_t disruption_count = 0;
    for (const EtcdClient* client : clients) disruption_count += client->get_disruption_count();
    if (disruption_count == polled_disruption_count && SteadyClock::now() < next_poll_time) continue;
    const auto members = EtcdAdmin(http, endpoints[index % endpoints.size()])
                             .list_members({make_deadline(kRequestTimeout), Priority::kMaintenance, stop_token});
    if (!members) {
      ++index;
      continue;
    }
    polled_disruption_count = disruption_count;
    next_poll_time = make_deadline(kMaxPollInterval);
    if (initial_members.empty()) initial_members = *members;
    std::vector<std::string> current = add_new_voters(configured_endpoints, initial_members, *members);
    if (current == endpoints) continue;
    endpoints = std::move(current);
    spdlog::info("etcd's members have changed; now using {}", fmt::join(endpoints, ", "));
    for (EtcdClient* client : clients) client->set_endpoints(endpoints);
  } while (sleep_unless_stopped(draw_delay(), stop_token));
}

}  // namespace

std::jthread start_member_discovery(net::HttpClient& http, std::vector<EtcdClient*> clients,
                                    std::vector<std::string> configured_endpoints) {
  return std::jthread(run_member_discovery, std::ref(http), std::move(clients), std::move(configured_endpoints));
}

}  // namespace sparsefs::etcd
