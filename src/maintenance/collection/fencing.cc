#include "maintenance/collection/fencing.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"

namespace sparsefs::maintenance {

std::vector<metadata::HostRegistration> HeartbeatMonitor::find_expired_hosts(
    const std::vector<metadata::HostRegistration>& hosts, SteadyClock::time_point now) {
  const auto is_unchanged = [&](const metadata::HostRegistration& host) {
    const auto previous = observations_.find(host.session_id);
    return previous != observations_.end() && previous->second.heartbeat == host.heartbeat;
  };
  SteadyClock::duration elapsed{};
  if (!std::ranges::all_of(hosts, is_unchanged)) {
    elapsed = std::min<SteadyClock::duration>(now - std::exchange(last_change_time_, now), kMaxObservationGap);
  }
  std::map<std::string, Observation> observations;
  std::vector<metadata::HostRegistration> expired_hosts;
  for (const metadata::HostRegistration& host : hosts) {
    Observation& observation = observations[host.session_id] = {host.heartbeat};
    if (is_unchanged(host)) observation.unchanged_time = observations_.at(host.session_id).unchanged_time + elapsed;
    if (observation.unchanged_time >= fence_timeout_) expired_hosts.push_back(host);
  }
  observations_ = std::move(observations);
  return expired_hosts;
}

Status HostFencer::run_pass(const Clock& clock, const CallContext& context) {
  static auto& fenced_count = get_counter("fenced_hosts", "Hosts whose registration and pins were removed");
  const std::vector<metadata::HostRegistration> hosts = TRY(metadata::list_hosts(etcd_, context));
  const SteadyClock::time_point now = clock.now();
  const std::vector<metadata::HostRegistration> silent_hosts = backup_monitor_.find_expired_hosts(hosts, now);
  for (const metadata::HostRegistration& host : fence_monitor_.find_expired_hosts(hosts, now)) {
    if (!TRY(metadata::fence_host(etcd_, host, context))) continue;
    fenced_count.Increment();
    spdlog::warn("fenced host {} (session {}): no heartbeat within maintenance.fence_timeout", host.name,
                 host.session_id);
  }
  for (const metadata::ImageRoot& root : TRY(metadata::cancel_pending_image_roots(etcd_, silent_hosts, context))) {
    spdlog::warn("cancelled the unfinished {}: its process sends no heartbeat", root.name);
  }
  return {};
}

}  // namespace sparsefs::maintenance
