#include "maintenance/collection/fencing.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace sparsefs::maintenance {

namespace {

std::vector<metadata::HostRegistration> find_expired_hosts(ExpiryDetector& detector,
                                                           std::vector<metadata::HostRegistration> hosts,
                                                           SteadyClock::time_point now) {
  ExpiryDetector::Heartbeats heartbeats;
  for (const metadata::HostRegistration& host : hosts) heartbeats[host.session_id] = host.heartbeat;
  const std::set<std::string> expired_ids = detector.find_expired_ids(heartbeats, now);
  std::erase_if(hosts, [&](const metadata::HostRegistration& host) { return !expired_ids.contains(host.session_id); });
  return hosts;
}

}  // namespace

Status HostFencer::run_pass(const Clock& clock, const CallContext& context) {
  static auto& fenced_count = get_counter("fenced_hosts", "Hosts whose registration and pins were removed");
  const std::vector<metadata::HostRegistration> hosts = TRY(metadata::list_hosts(etcd_, context));
  const SteadyClock::time_point now = clock.now();
  const std::vector<metadata::HostRegistration> silent_hosts = find_expired_hosts(backup_detector_, hosts, now);
  for (const metadata::HostRegistration& host : find_expired_hosts(fence_detector_, hosts, now)) {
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
