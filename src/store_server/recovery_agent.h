#pragma once

#include <filesystem>

#include "etcd/etcd_client.h"
#include "metadata/backup/recovery_record.h"
#include "store/cluster/membership.h"

namespace sparsefs::store_server {

// Keeps the node's RecoveryRecord equal to etcd's state, and offers it to an etcd cluster that has lost that state.
// Not thread-safe.
class RecoveryAgent {
 public:
  // `identity` is that of DataDirectory. `etcd` is the node's own client, which never sees a partial restore.
  // `endpoints` are its endpoints.
  RecoveryAgent(std::string node_name, const std::filesystem::path& data_directory, std::string_view identity,
                net::HttpClient& http, etcd::KeyValueStore& etcd, std::vector<std::string> endpoints);

  // If the node has a record and etcd has lost the cluster, makes the offer and returns the record's map. The node must
  // then serve with that map, so that a restore can read the backup; so it must during an unfinished restore. If a
  // mount has meanwhile created a new filesystem on another member of that map, it makes the offer and fails with
  // kConflict.
  Result<std::optional<store::PlacementMap>> offer_record_if_etcd_is_empty(const CallContext& context);

  // Polls etcd until a stop is requested. It never copies a placement map with another cluster ID than that of
  // `placement`, which it asks to refresh after each poll that does not confirm its version.
  void run_until_stopped(store::PlacementCache& placement, const std::stop_token& stop_token);

 private:
  // Returns false if etcd has no placement map with that ID.
  Result<bool> copy_record(const std::string& cluster_id, const CallContext& context);
  // While an import is pending, replaces `stored_map` by this node's copy if that is a later version of it.
  Status restore_lost_members(const etcd::KeyValue& stored_map, const CallContext& context);
  // For the pending import whose key has `import_revision`.
  Status report_record(etcd::Sequence import_revision, const CallContext& context);

  const std::string node_name_;
  const std::string offer_key_;
  const std::filesystem::path path_;
  etcd::KeyValueStore& etcd_;
  etcd::EtcdClient unbound_etcd_;        // Also reaches an etcd cluster that `etcd_` refuses.
  const std::jthread member_discovery_;  // For `unbound_etcd_`.
  std::optional<metadata::RecoveryRecord> record_;
  etcd::Sequence placement_revision_ = 0;  // The revision of the map in `record_`, once this process has confirmed it.
  uint64_t placement_version_ = 0;         // The map version that the last successful poll found in etcd.
};

}  // namespace sparsefs::store_server
