#include "maintenance/backup/node_backup_catalog.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <map>
#include <ranges>

#include "metadata/backup/recovery_record.h"
#include "metadata/keys.h"
#include "store/cluster/cluster_store.h"

namespace sparsefs::maintenance {
namespace {

using metadata::RecoveryRecord;
using store::PlacementMap;
using RecordsByNode = std::map<std::string, RecoveryRecord>;

constexpr Duration kPollInterval{100};
// A running node confirms within this time. If too few have, fewer copies suffice, as they do for a put.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(3);
constexpr size_t kMinCopyCount = 2;

bool is_serving_node(const PlacementMap& map, const std::string& name) {
  const std::optional<store::NodeIndex> node = map.find_member(name);
  return node && map.members()[*node].state != store::ServerState::kRemoved;
}

// A removed node confirms no backup, so its record does not show that a list is complete.
std::vector<etcd::Sequence> list_serving_node_sequences(const RecordsByNode& records, const PlacementMap& map) {
  std::vector<etcd::Sequence> sequences;
  for (const auto& [name, record] : records) {
    if (is_serving_node(map, name)) sequences.push_back(record.sequence);
  }
  return sequences;
}

const RecoveryRecord& find_newest_record(const RecordsByNode& records) {
  return std::ranges::max_element(records, {}, [](const auto& entry) { return entry.second.sequence; })->second;
}

class NodeBackupCatalog final : public BackupCatalog {
 public:
  NodeBackupCatalog(net::HttpClient& http, etcd::KeyValueStore& etcd, store::ErasureScheme scheme)
      : http_(http), etcd_(etcd), scheme_(scheme) {}

  Status publish_backups(const metadata::ImageRootList& backups, const CallContext& context) override {
    etcd::Sequence newest_sequence = 0;
    for (const metadata::ImageRoot& backup : backups.roots) {
      if (backup.image) newest_sequence = backup.sequence;
    }
    const PlacementMap map = TRY(store::read_placement_map(etcd_, context));
    size_t required_count = std::min<size_t>(scheme_.parity_fragments + 1, map.list_serving_nodes().size());
    for (const Deadline deadline = make_deadline(kConfirmationTimeout);;) {
      if (SteadyClock::now() >= deadline) required_count = std::min(required_count, kMinCopyCount);
      const size_t count = TRY(count_confirmations(map, newest_sequence, context));
      if (newest_sequence == 0 || count >= required_count) return {};
      if (!sleep_unless_stopped(kPollInterval, context.stop_token) || context.is_expired()) {
        return make_error(ErrorCode::kUnavailable, "only {} of the required {} store nodes have recorded backup {}",
                          count, required_count, newest_sequence);
      }
    }
  }

  Result<std::vector<metadata::ImageRoot>> read_backups(const CallContext& context) override {
    for (const CallContext wait_context = context.with_timeout(kConfirmationTimeout);;) {
      const RecordsByNode records = TRY(read_records(metadata::keys::kBackupReports, context));
      // A node puts a lost placement map back before it reports.
      const PlacementMap map = TRY(store::read_placement_map(etcd_, context));
      const size_t node_count = map.list_serving_nodes().size();
      const std::vector<etcd::Sequence> sequences = list_serving_node_sequences(records, map);
      const bool is_last_poll = wait_context.is_expired();
      if (!records.empty() && (sequences.size() >= node_count || (is_last_poll && is_quorum(sequences, node_count)))) {
        return find_newest_record(records).backups;
      }
      // Another process may have completed the import, which deletes the reports.
      if (auto list = TRY(list_finished_backups(context)); !list.pending_import) return std::move(list.roots);
      if (is_last_poll) {
        return make_error(ErrorCode::kUnavailable,
                          "only {} of {} store nodes have reported their backups since the metadata restore: start or "
                          "remove the others",
                          sequences.size(), node_count);
      }
      sleep_unless_stopped(kPollInterval, context.stop_token);
    }
  }

  Result<RecoverySource> read_recovery_source(Duration node_timeout, const CallContext& context) override {
    const CallContext wait_context = context.with_timeout(node_timeout);
    for (;;) {
      const RecordsByNode records = TRY(read_records(metadata::keys::kRecoveryOffers, context));
      if (!records.empty()) {
        const RecoveryRecord& newest = find_newest_record(records);
        PlacementMap map = TRY(PlacementMap::parse(newest.placement_map));
        TRY(check_same_cluster(records, map.cluster_id()));
        const std::vector<etcd::Sequence> sequences = list_serving_node_sequences(records, map);
        if (const size_t node_count = map.list_serving_nodes().size();
            sequences.size() >= node_count || wait_context.is_expired()) {
          RecoverySource source = make_source(newest, std::move(map));
          source.is_complete = sequences.size() >= node_count;
          if (!source.is_complete) {
            spdlog::warn("only {} of {} store nodes have reported. The others may list newer backups, which stay",
                         sequences.size(), node_count);
          }
          return source;
        }
      } else if (const auto placement = TRY(etcd_.get(metadata::keys::kStorePlacement, context));
                 placement && (wait_context.is_expired() || TRY(etcd_.get(metadata::keys::kFormat, context)))) {
        // Nodes make no offer to an etcd cluster that is intact, or whose rollback was interrupted.
        auto backups = TRY(list_restorable_backups(context));
        return make_source({0, placement->value, std::move(backups)}, TRY(PlacementMap::parse(placement->value)));
      } else if (wait_context.is_expired()) {
        return make_error(ErrorCode::kNotFound,
                          "no store node has reported its backups to this etcd cluster: start the store nodes with "
                          "meta.endpoints set to it");
      }
      sleep_unless_stopped(kPollInterval, context.stop_token);
    }
  }

 private:
  // Whether `sequences` includes that of a node that confirmed the newest backup. A node with an empty disk knows none.
  bool is_quorum(const std::vector<etcd::Sequence>& sequences, size_t node_count) const {
    const size_t record_count = sequences.size() - std::ranges::count(sequences, 0);
    return record_count + std::min<size_t>(scheme_.parity_fragments, (node_count - 1) / 2) >= node_count;
  }

  Result<metadata::ImageRootList> list_finished_backups(const CallContext& context) {
    metadata::ImageRootList list = TRY(metadata::list_image_roots(etcd_, metadata::kBackupRootPrefix, context));
    std::erase_if(list.roots, [](const metadata::ImageRoot& backup) { return !backup.image; });
    return list;
  }

  // Returns the backups in etcd, and those that await an import.
  Result<std::vector<metadata::ImageRoot>> list_restorable_backups(const CallContext& context) {
    metadata::ImageRootList list = TRY(list_finished_backups(context));
    if (!list.pending_import) return std::move(list.roots);
    const auto reported = read_backups(context);
    // No node reports during an interrupted restore, which must be repeatable.
    if (!reported) spdlog::warn("the list of backups may be incomplete: {}", reported.error().message);
    for (const metadata::ImageRoot& backup : reported.value_or(std::vector<metadata::ImageRoot>())) {
      if (!std::ranges::contains(list.roots, backup.name, &metadata::ImageRoot::name)) list.roots.push_back(backup);
    }
    std::ranges::sort(list.roots, {}, &metadata::ImageRoot::sequence);
    return std::move(list.roots);
  }

  Result<size_t> count_confirmations(const PlacementMap& map, etcd::Sequence sequence, const CallContext& context) {
    size_t count = 0;
    const auto count_key = [&](const etcd::KeyValue& key) {
      const std::optional<store::NodeIndex> node =
          map.find_member(key.key.substr(metadata::keys::kBackupCopies.size()));
      etcd::Sequence confirmed = 0;
      std::from_chars(key.value.data(), key.value.data() + key.value.size(), confirmed);
      if (node && map.members()[*node].state != store::ServerState::kRemoved && confirmed >= sequence) ++count;
      return Status();
    };
    TRY(etcd_.scan(std::string(metadata::keys::kBackupCopies), 0, count_key, context));
    return count;
  }

  Result<RecordsByNode> read_records(const std::string& prefix, const CallContext& context) {
    RecordsByNode records;
    const auto add_record = [&](const etcd::KeyValue& key) -> Status {
      records[key.key.substr(prefix.size())] = TRY(metadata::decode_recovery_record(key.value, key.key));
      return {};
    };
    TRY(etcd_.scan(prefix, 0, add_record, context));
    return records;
  }

  static Status check_same_cluster(const RecordsByNode& records, const std::string& cluster_id) {
    for (const RecoveryRecord& record : records | std::views::values) {
      const std::string other_id = TRY(PlacementMap::parse(record.placement_map)).cluster_id();
      if (other_id == cluster_id) continue;
      return make_error(ErrorCode::kConflict,
                        "store nodes of the clusters {} and {} use this etcd cluster: correct meta.endpoints on the "
                        "foreign ones, and empty etcd again",
                        cluster_id, other_id);
    }
    return {};
  }

  RecoverySource make_source(const RecoveryRecord& record, PlacementMap map) {
    return {record.backups,
            {{metadata::keys::kStorePlacement, record.placement_map}},
            std::make_unique<store::ClusterStore>(http_, etcd_, std::move(map), scheme_),
            record.sequence};
  }

  net::HttpClient& http_;
  etcd::KeyValueStore& etcd_;
  const store::ErasureScheme scheme_;
};

}  // namespace

std::unique_ptr<BackupCatalog> create_node_backup_catalog(net::HttpClient& http, etcd::KeyValueStore& etcd,
                                                          store::ErasureScheme scheme) {
  return std::make_unique<NodeBackupCatalog>(http, etcd, scheme);
}

}  // namespace sparsefs::maintenance
