#include "metadata/format_version.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/hash.h"
#include "etcd/etcd_gateway.h"
#include "etcd/log_record.h"
#include "metadata/keys.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/log_keys.h"
#include "metadata/records.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

using etcd::kSupportedFormatVersion;

// That of release 0.3.0, whose store nodes may hold the data of a lost etcd. The first mount raises it.
constexpr uint64_t kInitialFormatVersion = 3;

std::unexpected<Error> make_no_filesystem_error() {
  return make_error(ErrorCode::kNotFound, "the etcd cluster holds no filesystem: it was never mounted");
}

Result<std::vector<std::string>> decode_store_node_names(const etcd::KeyValue& placement_map) {
  return etcd::decode_json(placement_map.value, placement_map.key, [](const etcd::Json& json) {
    std::vector<std::string> names;
    for (const etcd::Json& member : json.at("members")) {
      if (member.at("state") != "removed") names.push_back(member.at("name"));
    }
    return names;
  });
}

// A restore deletes every registration, and a running host makes a new one with its next heartbeat.
bool is_recent_restore(const etcd::RestoreGeneration& generation, const etcd::KeyValue* end_time_key,
                       bool has_lock_grace_period) {
  constexpr Duration kRegistrationTimeout = std::chrono::seconds(30);
  const std::chrono::microseconds restore_time(generation.sequence_offset);
  const auto now = std::chrono::floor<std::chrono::microseconds>(get_wall_time().time_since_epoch());
  int64_t end_time = 0;
  if (end_time_key != nullptr)
    std::from_chars(end_time_key->value.data(), end_time_key->value.data() + end_time_key->value.size(), end_time);
  if (std::chrono::abs(now - std::chrono::microseconds(end_time)) < kRegistrationTimeout) return true;
  // An offset that is ahead of the clock is no time. The locks' grace period also starts with the restore, but it ends
  // only if maintenance runs or a host requests a lock.
  return std::chrono::abs(now - restore_time) < kRegistrationTimeout || (restore_time > now && has_lock_grace_period);
}

// The stored versions and the registered processes as of one revision.
class FormatSnapshot {
 public:
  static Result<FormatSnapshot> read(etcd::KeyValueStore& etcd, const CallContext& context) {
    etcd::Transaction read;
    const auto format = read.add_get({keys::kFormat});
    const auto generation = read.add_get({etcd::kRestoreGenerationKey});
    const auto placement = read.add_get({keys::kStorePlacement});
    const auto grace_period = read.add_get({keys::kLockGracePeriod});
    const auto restore_end_time = read.add_get({keys::kRestoreEndTime});
    const auto bucket = read.add_get({keys::kS3Binding});
    const auto preparation = read.add_get({keys::kAnchorPrepared});
    const auto result = TRY(etcd.execute(read, context));
    if (result.find_key(format) == nullptr) return make_no_filesystem_error();

    FormatSnapshot snapshot;
    snapshot.revision_ = result.revision;
    snapshot.state_.version = TRY(decode_format_version(result.find_key(format)->value));
    if (const etcd::KeyValue* key = result.find_key(generation)) {
      snapshot.generation_ = TRY(etcd::decode_restore_generation(key->value));
    }
    if (snapshot.generation_.min_format_version == kSupportedFormatVersion) return snapshot;
    snapshot.state_.needs_anchor = (result.find_key(bucket) != nullptr || result.find_key(placement) != nullptr) &&
                                   result.find_key(preparation) == nullptr;
    TRY(snapshot.add_outdated_hosts(etcd, context));
    if (is_recent_restore(snapshot.generation_, result.find_key(restore_end_time),
                          result.find_key(grace_period) != nullptr)) {
      snapshot.state_.outdated_processes.emplace_back("any host that has not registered since the metadata restore");
    }
    if (const etcd::KeyValue* key = result.find_key(placement)) {
      TRY(snapshot.add_outdated_store_nodes(etcd, *key, context));
    }
    return snapshot;
  }

  const FormatState& get_state() const { return state_; }
  uint64_t get_target_version() const {
    const uint64_t usable_version = state_.needs_anchor ? etcd::kMinLogFormatVersion - 1 : kSupportedFormatVersion;
    return std::max({state_.outdated_processes.empty() ? usable_version : kMinWritableFormatVersion, state_.version,
                     generation_.min_format_version});
  }
  bool needs_raise() const {
    return std::min(state_.version, generation_.min_format_version) < get_target_version() ||
           !generation_.has_identity();
  }

  // Applies unless a process has registered since the snapshot.
  etcd::Transaction make_raise() const {
    const auto require_unchanged = [&](std::string key) {
      return etcd::require_unchanged_since(std::move(key), revision_);
    };
    etcd::Compare has_no_new_host = require_unchanged(std::string(keys::kHosts));
    has_no_new_host.target = etcd::Compare::Target::kCreateRevision;
    has_no_new_host.range_end = etcd::get_prefix_end(keys::kHosts);
    etcd::RestoreGeneration generation = generation_;
    generation.min_format_version = get_target_version();
    if (!generation.has_identity()) generation.random_id = generate_random_id();
    return {{etcd::require_present(keys::kFormat), require_unchanged(keys::kFormat),
             require_unchanged(etcd::kRestoreGenerationKey), require_unchanged(keys::kStorePlacement), has_no_new_host},
            {etcd::Put{keys::kFormat, encode_format_version(get_target_version())},
             etcd::Put{etcd::kRestoreGenerationKey, etcd::encode_restore_generation(generation)}}};
  }

 private:
  Status add_outdated_hosts(etcd::KeyValueStore& etcd, const CallContext& context) {
    const auto check_host = [&](const etcd::KeyValue& key) -> Status {
      if (TRY(decode_announced_version(key)) >= kSupportedFormatVersion) return {};
      state_.outdated_processes.push_back("host " + TRY(decode_host(key)).name);
      return {};
    };
    return etcd.scan(std::string(keys::kHosts), revision_, check_host, context);
  }

  Status add_outdated_store_nodes(etcd::KeyValueStore& etcd, const etcd::KeyValue& placement_map,
                                  const CallContext& context) {
    std::map<std::string, uint64_t> versions;
    const auto add_version = [&](const etcd::KeyValue& key) -> Status {
      versions[key.key.substr(keys::kStoreVersions.size())] = TRY(decode_announced_version(key));
      return {};
    };
    TRY(etcd.scan(std::string(keys::kStoreVersions), revision_, add_version, context));
    for (const std::string& name : TRY(decode_store_node_names(placement_map))) {
      if (versions[name] < kSupportedFormatVersion) state_.outdated_processes.push_back("store node " + name);
    }
    return {};
  }

  etcd::Sequence revision_ = 0;
  etcd::RestoreGeneration generation_;
  FormatState state_;
};

}  // namespace

std::string encode_format_version(uint64_t version) { return etcd::Json{{"version", version}}.dump(); }

Result<uint64_t> decode_format_version(std::string_view value) {
  const uint64_t version = TRY(etcd::decode_json(
      value, keys::kFormat, [](const etcd::Json& json) { return json.at("version").get<uint64_t>(); }));
  TRY(etcd::check_format_version(version));
  return version;
}

Result<uint64_t> read_format_version(etcd::KeyValueStore& etcd, const CallContext& context) {
  const auto format = TRY(etcd.get(keys::kFormat, context));
  if (!format) return make_no_filesystem_error();
  return decode_format_version(format->value);
}

// The registration that a killed process of version 1 has left announces nothing.
Result<uint64_t> decode_announced_version(const etcd::KeyValue& key) {
  return etcd::decode_json(key.value, key.key,
                           [](const etcd::Json& json) { return json.value("format_version", uint64_t{1}); });
}

Status announce_store_version(etcd::KeyValueStore& etcd, const std::string& node_name, const CallContext& context) {
  const etcd::Put announcement{std::string(keys::kStoreVersions) + node_name,
                               etcd::Json{{"format_version", kSupportedFormatVersion}}.dump()};
  const etcd::Put first_generation{etcd::kRestoreGenerationKey,
                                   etcd::encode_restore_generation({.min_format_version = kInitialFormatVersion})};
  TRY(etcd.execute({.conditions = {etcd::require_absent(etcd::kRestoreGenerationKey),
                                   etcd::require_absent(keys::kFormat), etcd::require_absent(keys::kStorePlacement)},
                    .on_success = {announcement, first_generation},
                    .on_failure = {announcement}},
                   context));
  return {};
}

Result<FormatState> read_format_state(etcd::KeyValueStore& etcd, const CallContext& context) {
  return TRY(FormatSnapshot::read(etcd, context)).get_state();
}

Result<FormatState> raise_format_version(etcd::KeyValueStore& etcd, const CallContext& context) {
  for (net::Backoff backoff;;) {
    const FormatSnapshot snapshot = TRY(FormatSnapshot::read(etcd, context));
    if (!snapshot.needs_raise()) return snapshot.get_state();
    // After a success, the client learns the new generation from the next read.
    if (TRY(etcd.execute(snapshot.make_raise(), context)).succeeded) {
      spdlog::info("the cluster now has format version {}", snapshot.get_target_version());
    } else if (!backoff.wait(context)) {
      return make_error(ErrorCode::kUnavailable, "timeout in raising the format version");
    }
  }
}

}  // namespace sparsefs::metadata
