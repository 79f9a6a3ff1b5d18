#include "store/store_factory.h"

#include <set>

#include "metadata/keys.h"
#include "store/anchor/node_anchor.h"
#include "store/anchor/s3_anchor.h"
#include "store/cluster/cluster_store.h"
#include "store/s3/s3_binding.h"
#include "store/s3/s3_store.h"

namespace sparsefs::store {

StoreOptions StoreOptions::parse(ConfigReader& reader) {
  StoreOptions options;
  reader.read_integer("store.data_fragments", options.data_fragments, 1, kMaxDataFragments);
  reader.read_integer("store.parity_fragments", options.parity_fragments, 0, kMaxParityFragments);
  std::string backend = "nodes";
  reader.read_string("store.backend", backend);
  const S3Options s3 = S3Options::parse(reader);
  if (backend == "s3") {
    if (s3.bucket.empty()) reader.reject("s3.bucket", "required if store.backend is s3");
    options.s3 = s3;
  } else if (backend != "nodes") {
    reader.reject("store.backend", "expected nodes or s3");
  }
  return options;
}

Result<std::unique_ptr<StoreBackend>> open_chunk_store(const StoreOptions& options, net::HttpClient& http,
                                                       etcd::KeyValueStore& etcd, const CallContext& context) {
  PlacementMap map = TRY(read_placement_map(etcd, context));
  const bool is_bound_to_s3 = TRY(read_s3_binding(etcd, context)).has_value();
  if (options.s3) {
    if (!is_bound_to_s3 && !map.members().empty()) {
      return make_error(ErrorCode::kConflict, "store.backend is s3, but this cluster keeps its chunks on store nodes");
    }
    return open_s3_store(*options.s3, etcd, context, options.adopts_prefix);
  }
  if (is_bound_to_s3) {
    return make_error(ErrorCode::kConflict, "store.backend is nodes, but this cluster keeps its chunks in S3");
  }
  const ErasureScheme scheme{static_cast<uint8_t>(options.data_fragments),
                             static_cast<uint8_t>(options.parity_fragments)};
  auto store = std::make_unique<ClusterStore>(http, etcd, std::move(map), scheme);
  if (options.keeps_connections_open) store->keep_connections_open();
  return store;
}

Result<std::unique_ptr<Anchor>> open_anchor(const StoreOptions& options, net::HttpClient& http,
                                            etcd::KeyValueStore& etcd, const CallContext& context) {
  if (options.s3) return open_s3_anchor(TRY(open_s3_bucket(*options.s3, context)));
  return open_node_anchor(http, TRY(read_placement_map(etcd, context)), make_placement_source(etcd),
                          options.parity_fragments);
}

Status check_store_owner(const StoreOptions& options, etcd::KeyValueStore& etcd, const CallContext& context) {
  if (options.s3) {
    const auto bucket = TRY(open_s3_bucket(*options.s3, context));
    return check_s3_binding(*bucket, etcd, TRY(read_s3_binding(etcd, context)).value_or(""), context);
  }
  // A node writes this key to its own etcd cluster, and no backup has it.
  std::set<std::string> names;
  const auto add_name = [&](const etcd::KeyValue& key) {
    names.insert(key.key.substr(metadata::keys::kBackupCopies.size()));
    return Status();
  };
  TRY(etcd.scan(std::string(metadata::keys::kBackupCopies), 0, add_name, context));
  const PlacementMap map = TRY(read_placement_map(etcd, context));
  for (const NodeIndex index : map.list_serving_nodes()) {
    if (const std::string& name = map.members()[index].name; !names.contains(name)) {
      return make_error(ErrorCode::kConflict, "store node {} has not reported to this etcd cluster", name);
    }
  }
  return {};
}

}  // namespace sparsefs::store
