#include "metadata/session/live_peers.h"

#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// A dead host stays registered until maintenance fences it, which takes far longer.
constexpr Duration kMaxHeartbeatAge = std::chrono::seconds(20);
constexpr uint64_t kPageGrowthFactor = 4;
// Older hosts do not serve prefix lookups.
constexpr uint64_t kMinFormatVersion = 3;

// Returns the earlier of this host's time and that of the latest heartbeat among all `host_keys`, so that one clock
// that is ahead does not make every host look dead.
Result<Timestamp> compute_reference_time(const std::vector<etcd::KeyValue>& host_keys) {
  if (host_keys.empty()) return get_wall_time();
  const auto latest = std::ranges::max_element(host_keys, {}, &etcd::KeyValue::mod_revision);
  const Timestamp latest_time = TRY(decode_heartbeat(*latest)).time;
  return std::min(get_wall_time(), latest_time);
}

}  // namespace

Result<std::vector<std::string>> list_live_peers(etcd::KeyValueStore& etcd, size_t limit, const CallContext& context) {
  etcd::Get hosts = etcd::make_prefix_get(std::string(keys::kHosts));
  hosts.oldest_first = true;
  for (hosts.limit = 2 * limit;; hosts.limit *= kPageGrowthFactor) {
    etcd::Transaction read;
    const auto handle = read.add_get(hosts);
    const auto result = TRY(etcd.execute(read, context));
    const std::vector<etcd::KeyValue>& host_keys = result.get_keys(handle);
    const bool is_complete = host_keys.size() < hosts.limit;
    const Timestamp now = is_complete ? TRY(compute_reference_time(host_keys)) : get_wall_time();
    std::vector<std::string> addresses;
    for (const etcd::KeyValue& key : host_keys) {
      if (TRY(decode_announced_version(key)) < kMinFormatVersion) continue;
      std::string address = TRY(decode_host(key)).peer_address;
      if (address.empty() || std::ranges::contains(addresses, address)) continue;
      if (TRY(decode_heartbeat(key)).time >= now - kMaxHeartbeatAge) addresses.push_back(std::move(address));
      if (addresses.size() == limit) return addresses;
    }
    if (is_complete) return addresses;
  }
}

}  // namespace sparsefs::metadata
