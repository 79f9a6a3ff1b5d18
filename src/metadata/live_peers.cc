#include "metadata/live_peers.h"

#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// A dead host stays registered until maintenance fences it, which takes far longer.
constexpr Duration kMaxHeartbeatAge = std::chrono::seconds(20);
constexpr uint64_t kPageGrowthFactor = 4;

// Returns the earlier of this host's time and that of the latest heartbeat among all `host_keys`, so that one clock
// that is ahead does not make every host look dead.
Result<Timestamp> compute_reference_time(const std::vector<etcd::KeyValue>& host_keys) {
  const Timestamp now = get_wall_time();
  Timestamp latest_time = now;
  etcd::Sequence latest_revision = 0;
  for (const etcd::KeyValue& key : host_keys) {
    const Timestamp time = TRY(decode_heartbeat(key)).time;
    if (time == Timestamp() || key.mod_revision < latest_revision) continue;  // Format version 2 has no time.
    latest_time = time;
    latest_revision = key.mod_revision;
  }
  return std::min(now, latest_time);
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
      std::string address = TRY(decode_host(key)).peer_address;
      if (address.empty() || std::ranges::contains(addresses, address)) continue;
      if (TRY(decode_heartbeat(key)).time >= now - kMaxHeartbeatAge) addresses.push_back(std::move(address));
      if (addresses.size() == limit) return addresses;
    }
    if (is_complete) return addresses;
  }
}

}  // namespace sparsefs::metadata
