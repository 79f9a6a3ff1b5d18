#include "store_server/recovery_agent.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "etcd/log_record.h"
#include "etcd/member_discovery.h"
#include "etcd/restore_generation.h"
#include "metadata/filesystem_binding.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"
#include "store/cluster/protocol.h"
#include "store_server/preallocated_file.h"

namespace sparsefs::store_server {
namespace {

namespace keys = metadata::keys;

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kRequestTimeout = std::chrono::seconds(2);

bool is_later_version(const store::PlacementMap& map, const store::PlacementMap& other) {
  return map.version() > other.version() && map.is_successor_of(other);
}

bool have_common_member(const store::PlacementMap& first, const store::PlacementMap& second) {
  return std::ranges::any_of(first.members(), [&](const store::StoreMember& member) {
    const std::optional<store::NodeIndex> index = second.find_member(member.name);
    return index && second.members()[*index].address == member.address;
  });
}

// Accepts a checksum mismatch if the record lists one serving node, because no other node then has a copy. The
// cluster ID is then taken from `identity`, since a corrupt one would make the node refuse its own etcd.
Result<metadata::RecoveryRecord> read_record(const std::filesystem::path& path, std::string_view identity) {
  const std::string text = TRY(read_file(path));
  auto verified_record = metadata::decode_recovery_record(text, path.string());
  if (verified_record) return verified_record;
  metadata::RecoveryRecord record =
      TRY(metadata::decode_recovery_record(text, path.string(), /*verifies_checksum=*/false));
  store::PlacementMap map = TRY(store::PlacementMap::parse(record.placement_map));
  if (map.list_serving_nodes().size() != 1) return verified_record;
  if (!identity.empty()) map.set_cluster_id(store::parse_cluster_id(identity));
  record.placement_map = map.serialize();
  spdlog::warn("{}; it is the only copy, so it is used until etcd supplies another", verified_record.error().message);
  return record;
}

Result<std::vector<metadata::ImageRoot>> decode_finished_backups(const std::vector<etcd::KeyValue>& root_keys) {
  std::vector<metadata::ImageRoot> backups;
  for (const etcd::KeyValue& key : root_keys) {
    if (auto root = TRY(metadata::decode_image_root(key)); root.image) backups.push_back(std::move(root));
  }
  std::ranges::sort(backups, {}, &metadata::ImageRoot::sequence);
  return backups;
}

}  // namespace

RecoveryAgent::RecoveryAgent(std::string node_name, const std::filesystem::path& data_directory,
                             std::string_view identity, net::HttpClient& http, etcd::KeyValueStore& etcd,
                             std::vector<std::string> endpoints)
    : node_name_(std::move(node_name)),
      offer_key_(keys::kRecoveryOffers + node_name_),
      path_(data_directory / "recovery.json"),
      etcd_(etcd),
      unbound_etcd_(http, {.endpoints = endpoints, .is_restorer = true}),
      member_discovery_(etcd::start_member_discovery(http, {&unbound_etcd_}, std::move(endpoints))) {
  auto record = read_record(path_, identity);
  if (record) {
    record_ = *std::move(record);
  } else if (record.error().code != ErrorCode::kNotFound) {
    spdlog::warn("{}; it will be copied from etcd again", record.error().message);
  }
}

Result<std::optional<store::PlacementMap>> RecoveryAgent::offer_record_if_etcd_is_empty(const CallContext& context) {
  if (!record_) return std::nullopt;
  etcd::Transaction read;
  const auto placement = read.add_get({keys::kStorePlacement});
  const auto format = read.add_get({keys::kFormat});
  const auto offer = read.add_get({.key = offer_key_, .count_only = true});
  const auto state = TRY(unbound_etcd_.execute(read, context));
  store::PlacementMap own_map = TRY(store::PlacementMap::parse(record_->placement_map));
  const etcd::KeyValue* stored_map = state.find_key(placement);
  const bool has_filesystem = stored_map != nullptr && state.find_key(format) != nullptr;
  if (stored_map != nullptr) {
    // A member with an empty disk that starts before any offer is made creates a foreign map. A filesystem on other
    // nodes means that meta.endpoints is wrong, and an offer would stop that cluster's mounts.
    store::PlacementMap map = TRY(store::PlacementMap::parse(stored_map->value));
    if (map.cluster_id() == own_map.cluster_id()) {
      // The restore that must be run again reads its backup from this node.
      if (TRY(etcd::read_restore_generation(unbound_etcd_, context)).is_restoring) return map;
      // An etcd from an old disk must not make the node register in a map that the log has replaced.
      if (record_->has_log && is_later_version(own_map, map)) return own_map;
      TRY(restore_lost_members(*stored_map, context));
      return std::nullopt;
    }
    if (has_filesystem && !have_common_member(map, own_map)) return std::nullopt;
  }
  if (state.get_count(offer) == 0) {
    TRY(unbound_etcd_.execute(
        {{etcd::require_mod_revision(keys::kStorePlacement, stored_map == nullptr ? 0 : stored_map->mod_revision)},
         {etcd::Put{offer_key_, metadata::encode_recovery_record(*record_)}}},
        context));
    spdlog::warn("etcd has lost the cluster's metadata; this node waits for `sparsefs metadata restore --from-store`");
  }
  if (!has_filesystem) return own_map;
  // If this node served, its etcd client would bind to that filesystem and refuse the original one.
  return make_error(ErrorCode::kConflict, "{} belongs to store node {}, and etcd holds another filesystem. {}",
                    path_.parent_path().string(), store::format_node_identity(own_map.cluster_id(), node_name_),
                    metadata::kReplacedFilesystemRemedy);
}

// The order of the members defines the placement, so the nodes that a recovery has dropped cannot just register again.
Status RecoveryAgent::restore_lost_members(const etcd::KeyValue& stored_map, const CallContext& context) {
  if (!record_) return {};
  store::PlacementMap own_map = TRY(store::PlacementMap::parse(record_->placement_map));
  const store::PlacementMap recovered_map = TRY(store::PlacementMap::parse(stored_map.value));
  if (!own_map.is_successor_of(recovered_map)) return {};
  own_map.raise_version(recovered_map.version() + 1);
  const etcd::Transaction update{{etcd::require_present(keys::kBackupImport),
                                  etcd::require_mod_revision(keys::kStorePlacement, stored_map.mod_revision)},
                                 {etcd::Put{keys::kStorePlacement, own_map.serialize()}}};
  if (TRY(unbound_etcd_.execute(update, context)).succeeded) {
    spdlog::warn("the recovered metadata had an earlier placement map; restored version {}", own_map.version());
  }
  return {};
}

Status RecoveryAgent::report_record(etcd::Sequence import_revision, const CallContext& context) {
  const std::string key = keys::kBackupReports + node_name_;
  if (TRY(etcd_.execute({{etcd::require_present(key)}}, context)).succeeded) return {};
  TRY(etcd_.execute({{etcd::require_mod_revision(keys::kBackupImport, import_revision)},
                     {etcd::Put{key, metadata::encode_recovery_record(record_.value_or(metadata::RecoveryRecord()))}}},
                    context));
  return {};
}

Result<bool> RecoveryAgent::copy_record(const std::string& cluster_id, const CallContext& context) {
  // The map is large and rarely changes, so it is read only if it has.
  etcd::Transaction read{{etcd::require_present(keys::kStorePlacement),
                          etcd::require_mod_revision(keys::kStorePlacement, placement_revision_)}};
  const std::string confirmation_key = std::string(keys::kBackupCopies) + node_name_;
  const auto placement = read.add_get({keys::kStorePlacement}, etcd::Branch::kFailure);
  const auto confirmation = read.add_get({confirmation_key}, etcd::Branch::kBoth);
  const auto import_key = read.add_get({keys::kBackupImport}, etcd::Branch::kBoth);
  const auto offer = read.add_get({.key = offer_key_, .count_only = true}, etcd::Branch::kBoth);
  const auto roots = read.add_get(
      etcd::make_prefix_get(std::format("{}{}", keys::kImageRoots, metadata::kBackupRootPrefix)), etcd::Branch::kBoth);
  const auto state = TRY(etcd_.execute(read, context));
  const etcd::KeyValue* changed_map = state.succeeded ? nullptr : state.find_key(placement);
  if (!state.succeeded && changed_map == nullptr) return false;
  if (changed_map != nullptr) {
    const store::PlacementMap map = TRY(store::PlacementMap::parse(changed_map->value));
    if (map.cluster_id() != cluster_id) return false;
    placement_version_ = map.version();
    if (record_ && record_->has_log && is_later_version(TRY(store::PlacementMap::parse(record_->placement_map)), map)) {
      // Nobody waits for the log to confirm a change of the membership, so a recovery can lack the last one.
      TRY(etcd_.execute({{etcd::require_mod_revision(keys::kStorePlacement, changed_map->mod_revision)},
                         {etcd::Put{keys::kStorePlacement, record_->placement_map}}},
                        context));
      return true;
    }
  }
  if (record_ && record_->has_log && etcd_.get_format_version() < etcd::kMinLogFormatVersion) {
    TRY(metadata::refuse_etcd_without_log(unbound_etcd_, context));
  }
  if (const etcd::KeyValue* key = state.find_key(import_key)) {
    if (changed_map != nullptr) TRY(restore_lost_members(*changed_map, context));
    TRY(report_record(key->mod_revision, context));
    return true;
  }

  metadata::RecoveryRecord record{state.revision, changed_map != nullptr ? changed_map->value : record_->placement_map};
  record.has_log = (record_ && record_->has_log) || etcd_.get_format_version() >= etcd::kMinLogFormatVersion;
  if (!record.has_log) {
    record.backups = TRY(decode_finished_backups(state.get_keys(roots)));
  } else if (record_) {
    record.backups = record_->backups;
  }
  if (changed_map != nullptr || record.backups != record_->backups || record.has_log != record_->has_log) {
    TRY(write_preallocated_json(path_, metadata::encode_recovery_record(record)));
    record_ = record;
  }
  if (changed_map != nullptr) placement_revision_ = changed_map->mod_revision;

  const etcd::KeyValue* confirmed = state.find_key(confirmation);
  // A restore deletes the confirmation, and may bring back an announcement from before an upgrade.
  if (confirmed == nullptr) TRY(metadata::announce_store_version(etcd_, node_name_, context));
  if (confirmed == nullptr || confirmed->value != record.format_confirmation()) {
    TRY(etcd_.execute({.on_success = {etcd::Put{confirmation_key, record.format_confirmation()}}}, context));
  }
  // The offer was made from a data directory that has since been emptied.
  if (state.get_count(offer) > 0) TRY(etcd_.execute({.on_success = {etcd::Delete{offer_key_}}}, context));
  return true;
}

void RecoveryAgent::run_until_stopped(store::PlacementCache& placement, const std::stop_token& stop_token) {
  const std::string cluster_id = placement.get_map()->cluster_id();
  const auto make_context = [&] {
    return CallContext{make_deadline(kRequestTimeout), Priority::kMaintenance, stop_token};
  };
  bool was_successful = true;
  do {
    const Result<bool> has_placement_map = copy_record(cluster_id, make_context());
    if (!has_placement_map.value_or(false) || placement_version_ != placement.get_map()->version()) {
      placement.request_refresh();
    }
    // After a failure, the next round repeats the offer.
    if (!has_placement_map.value_or(false)) std::ignore = offer_record_if_etcd_is_empty(make_context());
    if (!has_placement_map && was_successful && !stop_token.stop_requested()) {
      spdlog::warn("cannot update {}: {}", path_.string(), has_placement_map.error().message);
    }
    was_successful = has_placement_map.has_value();
  } while (sleep_unless_stopped(kPollInterval, stop_token));
}

}  // namespace sparsefs::store_server
