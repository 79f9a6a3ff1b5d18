#include "metadata/session/live_peers.h"

#include "base/hash.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// A dead host stays registered until maintenance fences it, which takes far longer.
constexpr Duration kMaxHeartbeatAge = std::chrono::seconds(20);
// Older hosts have another peer protocol.
constexpr uint64_t kMinFormatVersion = 5;
// A process ID starts with this many hex digits of milliseconds. Hosts that share kCohortLength started within 66 s.
constexpr size_t kTimeLength = 12;
constexpr size_t kCohortLength = 8;

// Returns the earlier of this host's time and that of the latest heartbeat among all `host_keys`, so that one clock
// that is ahead does not make every host look dead.
Result<Timestamp> compute_reference_time(const std::vector<etcd::KeyValue>& host_keys) {
  if (host_keys.empty()) return get_wall_time();
  const auto latest = std::ranges::max_element(host_keys, {}, &etcd::KeyValue::mod_revision);
  const Timestamp latest_time = TRY(decode_heartbeat(*latest)).time;
  return std::min(get_wall_time(), latest_time);
}

// A fleet that was preempted leaves thousands of dead hosts. With `skips_dead_cohorts`, a page with no live peer skips
// the other hosts that started together with its last. Returns nothing if the list is short after such a skip.
Result<std::optional<std::vector<std::string>>> scan_peers(etcd::KeyValueStore& etcd, size_t limit,
                                                           bool skips_dead_cohorts, const CallContext& context) {
  etcd::Get hosts = etcd::make_prefix_get(std::string(keys::kHosts));
  hosts.limit = 2 * limit;
  std::vector<std::string> addresses;
  bool has_skipped = false;
  for (bool is_first_page = true;; is_first_page = false) {
    etcd::Transaction read;
    const auto handle = read.add_get(hosts);
    const auto result = TRY(etcd.execute(read, context));
    const std::vector<etcd::KeyValue>& host_keys = result.get_keys(handle);
    const bool is_last_page = host_keys.size() < hosts.limit;
    const Timestamp now = is_first_page && is_last_page ? TRY(compute_reference_time(host_keys)) : get_wall_time();
    const size_t previous_count = addresses.size();
    for (const etcd::KeyValue& key : host_keys) {
      if (TRY(decode_announced_version(key)) < kMinFormatVersion) continue;
      std::string address = TRY(decode_host(key)).peer_address;
      if (address.empty() || std::ranges::contains(addresses, address)) continue;
      if (TRY(decode_heartbeat(key)).time >= now - kMaxHeartbeatAge) addresses.push_back(std::move(address));
      if (addresses.size() == limit) return addresses;
    }
    if (is_last_page) return has_skipped ? std::nullopt : std::optional(std::move(addresses));
    const bool skips = skips_dead_cohorts && addresses.size() == previous_count;
    const std::string& last_key = host_keys.back().key;
    hosts.key = skips ? last_key.substr(0, keys::kHosts.size() + kCohortLength) + '~' : last_key + '\0';
    has_skipped |= skips;
  }
}

}  // namespace

std::string generate_process_id(Timestamp start_time) {
  const auto milliseconds = std::chrono::floor<Duration>(start_time.time_since_epoch()).count();
  return std::format("{:0{}x}{}", milliseconds, kTimeLength, generate_random_id().substr(kTimeLength));
}

Result<std::vector<std::string>> list_live_peers(etcd::KeyValueStore& etcd, size_t limit, const CallContext& context) {
  if (auto addresses = TRY(scan_peers(etcd, limit, /*skips_dead_cohorts=*/true, context))) return *std::move(addresses);
  return TRY(scan_peers(etcd, limit, /*skips_dead_cohorts=*/false, context)).value_or(std::vector<std::string>());
}

}  // namespace sparsefs::metadata
