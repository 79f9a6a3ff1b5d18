#include "maintenance/recovery/recovery_store.h"

#include "maintenance/collection/mark.h"
#include "metadata/backup/recovery_record.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"
#include "store/anchor/node_anchor.h"
#include "store/cluster/cluster_store.h"
#include "store/cluster/placement_query.h"
#include "store/s3/s3_binding.h"
#include "store/s3/s3_store.h"

namespace sparsefs::maintenance {
namespace {

namespace keys = metadata::keys;
using store::PlacementMap;

constexpr Duration kPollInterval{100};
// A running store node notices within a few seconds that etcd has lost its data.
constexpr Duration kOfferTimeout = std::chrono::seconds(10);

struct NodeOffers {
  std::optional<PlacementMap> newest_map;
  size_t count = 0;
  bool has_log = false;
};

Result<NodeOffers> read_offers(etcd::KeyValueStore& etcd, const CallContext& context) {
  NodeOffers offers;
  const auto add_offer = [&](const etcd::KeyValue& key) -> Status {
    const metadata::RecoveryRecord record = TRY(metadata::decode_recovery_record(key.value, key.key));
    PlacementMap map = TRY(PlacementMap::parse(record.placement_map));
    if (offers.newest_map && offers.newest_map->cluster_id() != map.cluster_id()) {
      return make_error(ErrorCode::kConflict,
                        "store nodes of the clusters {} and {} use this etcd cluster: correct meta.endpoints on the "
                        "foreign ones, and empty etcd again",
                        offers.newest_map->cluster_id(), map.cluster_id());
    }
    if (!offers.newest_map || map.version() > offers.newest_map->version()) offers.newest_map = std::move(map);
    offers.has_log |= record.has_log;
    ++offers.count;
    return {};
  };
  TRY(etcd.scan(keys::kRecoveryOffers, 0, add_offer, context));
  return offers;
}

// Nodes make no offer to an etcd cluster that has their filesystem. One without a filesystem may have the map of an
// erased node that has started first.
Result<NodeOffers> wait_for_placement_map(etcd::KeyValueStore& etcd, const CallContext& context) {
  for (const CallContext wait_context = context.with_timeout(kOfferTimeout);;) {
    const bool is_last_poll = wait_context.is_expired();
    NodeOffers offers = TRY(read_offers(etcd, context));
    if (offers.newest_map) {
      if (is_last_poll || 2 * offers.count > offers.newest_map->list_serving_nodes().size()) return offers;
    } else if (const auto placement = TRY(etcd.get(keys::kStorePlacement, context));
               placement && (is_last_poll || TRY(etcd.get(keys::kFormat, context)))) {
      return NodeOffers{TRY(PlacementMap::parse(placement->value))};
    } else if (is_last_poll) {
      return make_error(ErrorCode::kNotFound,
                        "no store node has reported to this etcd cluster: start the store nodes with meta.endpoints "
                        "set to it");
    }
    sleep_unless_stopped(kPollInterval, context.stop_token);
  }
}

// A node's copy of the map can lack the nodes that joined last, so a majority by that copy may be none, and a later
// offer may be newer. The restore deletes the offers before it writes the map, so the source keeps the newest one.
store::PlacementSource make_recovery_source(etcd::KeyValueStore& etcd, PlacementMap initial_map) {
  return [&etcd, newest_map = std::move(initial_map)](const CallContext& context) mutable -> Result<PlacementMap> {
    const PlacementMap offered_map = TRY(read_offers(etcd, context)).newest_map.value_or(PlacementMap());
    const PlacementMap stored_map = TRY(store::read_placement_map(etcd, context));
    for (const PlacementMap* map : {&offered_map, &stored_map}) {
      if (map->version() > newest_map.version() && map->is_successor_of(newest_map)) newest_map = *map;
    }
    return newest_map;
  };
}

Result<RecoveryStore> open_nodes(const store::StoreOptions& options, net::HttpClient& http, etcd::KeyValueStore& etcd,
                                 const CallContext& context) {
  const NodeOffers offers = TRY(wait_for_placement_map(etcd, context));
  const PlacementMap map = store::query_newest_placement_map(http, etcd, offers.newest_map.value(), context);
  etcd::Transaction read;
  const auto copies = read.add_get(etcd::make_prefix_get(std::string(keys::kBackupCopies)));
  const bool has_node_keys = TRY(etcd.execute(read, context)).get_count(copies) > 0;
  const store::PlacementSource source = make_recovery_source(etcd, map);
  auto store = std::make_unique<store::ClusterStore>(http, etcd, map, options.get_scheme(), source);
  store->use_reserve();
  return RecoveryStore{std::move(store),
                       store::open_node_anchor(http, map, source, options.parity_fragments),
                       {keys::kStorePlacement, map.serialize()},
                       offers.has_log,
                       offers.count > 0 || has_node_keys};
}

Result<RecoveryStore> open_bucket(const store::StoreOptions& options, net::HttpClient& http, etcd::KeyValueStore& etcd,
                                  const CallContext& context) {
  const store::S3Options& s3 = options.s3.value();
  const auto bucket = TRY(store::open_s3_bucket(s3, context));
  std::string marker = TRY(store::read_prefix_marker(*bucket, s3.format_location(), context));
  RecoveryStore result{.identity_key = {keys::kS3Binding, std::move(marker)}};
  result.chunks = TRY(store::open_unbound_s3_store(s3, etcd, context));
  result.anchor = TRY(store::open_anchor(options, http, etcd, context));
  return result;
}

}  // namespace

Result<bool> was_attached_to_log(etcd::KeyValueStore& etcd, const CallContext& context) {
  return TRY(etcd.get(keys::kLogConfirmedSequence, context)).has_value();
}

Result<RecoveryStore> open_recovery_store(const store::StoreOptions& options, net::HttpClient& http,
                                          etcd::KeyValueStore& etcd, const ContextFactory& contexts) {
  RecoveryStore result = TRY((options.s3 ? open_bucket : open_nodes)(options, http, etcd, contexts.make_context()));
  const bool was_attached = TRY(was_attached_to_log(etcd, contexts.make_context()));
  result.serves_etcd |= was_attached;
  result.has_log |= was_attached;
  if (result.has_log) return result;
  // Unlike read(), this needs no answer from every node of a cluster that never had an anchor.
  const auto value = result.anchor->read_surviving_value(contexts.make_context());
  if (!value && !is_loss(value.error())) return std::unexpected(value.error());
  result.has_log = !has_error_code(value, ErrorCode::kNotFound);
  return result;
}

}  // namespace sparsefs::maintenance
