#include "store/cluster/membership.h"

#include <spdlog/spdlog.h>

#include "metadata/keys.h"
#include "net/retry.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxPlacementMapSize = kMiB;  // Below etcd's request limit.
constexpr Duration kMinRefreshInterval = 250ms;
constexpr Duration kRefreshTimeout = 5s;

// Every process learns of a new version at once, and both the map and the number of hosts grow with the store.
Duration draw_refresh_delay(size_t member_count) {
  constexpr int64_t kMaxUndelayedMemberCount = 64;
  const Duration limit =
      std::clamp<Duration>((static_cast<int64_t>(member_count) - kMaxUndelayedMemberCount) * 10ms, 0ms, 5s);
  return Duration(std::uniform_int_distribution<int64_t>(0, limit.count())(net::get_jitter_generator()));
}

bool allows_alternates(etcd::KeyValueStore& etcd) { return etcd.get_format_version() >= 3; }

}  // namespace

Result<PlacementMap> read_placement_map(etcd::KeyValueStore& etcd, const CallContext& context) {
  const auto entry = TRY(etcd.get(metadata::keys::kStorePlacement, context));
  PlacementMap map = entry ? TRY(PlacementMap::parse(entry->value)) : PlacementMap();
  if (allows_alternates(etcd)) map.enable_alternates();
  return map;
}

PlacementSource make_placement_source(etcd::KeyValueStore& etcd) {
  return [&etcd](const CallContext& context) { return read_placement_map(etcd, context); };
}

Result<PlacementMap> update_placement_map(etcd::KeyValueStore& etcd, const std::function<Status(PlacementMap&)>& update,
                                          const CallContext& context) {
  PlacementMap map;
  const auto update_value = [&](const std::optional<etcd::KeyValue>& key) -> Result<std::optional<std::string>> {
    map = key ? TRY(PlacementMap::parse(key->value)) : PlacementMap(generate_random_id());
    const uint64_t previous_version = map.version();
    TRY(update(map));
    if (map.version() == previous_version) return std::nullopt;
    std::string text = map.serialize();
    if (text.size() > kMaxPlacementMapSize) {
      return make_error(ErrorCode::kTooLarge, "the placement map would exceed {} bytes", kMaxPlacementMapSize);
    }
    return text;
  };
  TRY(etcd.update_key(metadata::keys::kStorePlacement, update_value, context));
  return map;
}

PlacementCache::PlacementCache(etcd::KeyValueStore& etcd, PlacementMap map, Duration poll_interval,
                               PlacementSource source)
    : etcd_(etcd),
      source_(source ? std::move(source) : make_placement_source(etcd)),
      map_(std::make_shared<const PlacementMap>(std::move(map))),
      refresh_thread_([this, poll_interval](std::stop_token token) { run_refresh_loop(poll_interval, token); }) {}

std::shared_ptr<const PlacementMap> PlacementCache::get_map() const {
  // Any transaction of this process may reveal a new format version, which changes no key of the map.
  const bool needs_alternates = allows_alternates(etcd_);
  MutexLock lock(mutex_);
  if (needs_alternates && !map_->has_alternates()) {
    PlacementMap map = *map_;
    map.enable_alternates();
    map_ = std::make_shared<const PlacementMap>(std::move(map));
  }
  return map_;
}

Status PlacementCache::refresh(Duration max_age, const CallContext& context) {
  const SteadyClock::time_point oldest_start = SteadyClock::now() - max_age;
  auto ownership = TRY(read_mutex_.lock(context));
  const TimedMutexLock read_lock(read_mutex_, std::move(ownership));
  if (last_read_start_ >= oldest_start) return last_read_status_;
  last_read_start_ = SteadyClock::now();
  auto map = source_(context.with_timeout(kRefreshTimeout));
  MutexLock lock(mutex_);
  // Node indexes stay valid only within one cluster, and only while the list of members grows.
  if (map && map_->version() > 0 &&
      (map->cluster_id() != map_->cluster_id() || map->members().size() < map_->members().size())) {
    map = make_error(ErrorCode::kConflict, "the placement map in etcd was replaced: restart this process");
  }
  last_read_status_ = map ? Status() : std::unexpected(map.error());
  if (map) map_ = std::make_shared<const PlacementMap>(*std::move(map));
  return last_read_status_;
}

void PlacementCache::request_refresh() {
  MutexLock lock(mutex_);
  if (!std::exchange(is_refresh_requested_, true)) changed_.notify_all();
}

void PlacementCache::run_refresh_loop(Duration poll_interval, const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] { request_refresh(); });
  bool was_successful = true;
  while (!stop_token.stop_requested()) {
    {
      MutexLock lock(mutex_);
      const Deadline next_poll = make_deadline(poll_interval);
      while (!is_refresh_requested_ && changed_.wait_until(mutex_, next_poll)) continue;
      is_refresh_requested_ = false;
    }
    if (!sleep_unless_stopped(draw_refresh_delay(get_map()->members().size()), stop_token)) return;
    const Status status = refresh(0ms, {make_deadline(kRefreshTimeout), Priority::kDemandRead, stop_token});
    if (!status && was_successful && !stop_token.stop_requested()) {
      spdlog::warn("cannot refresh the placement map: {}", status.error().message);
    }
    was_successful = status.has_value();
    sleep_unless_stopped(kMinRefreshInterval, stop_token);
  }
}

}  // namespace sparsefs::store
