#pragma once

#include "base/context_factory.h"
#include "maintenance/log/log_state.h"
#include "store/store_factory.h"

namespace sparsefs::maintenance {

// The chunk store and its anchor, as a command reaches them while etcd is empty, outdated or half restored.
struct RecoveryStore {
  std::unique_ptr<store::ChunkStore> chunks;
  std::unique_ptr<store::Anchor> anchor;
  // What metadata::get_store_identity() needs: the newest placement map of any node, or the bucket's marker.
  etcd::Put identity_key;
  // False if neither etcd nor any reachable store node knows of a log.
  bool has_log = false;
  // The store nodes, or the log, have worked with this etcd cluster, which is therefore no copy for a test.
  bool serves_etcd = false;
};

// `etcd` is a client with `is_restorer`. Store nodes that find etcd empty write their addresses to it, for which this
// waits briefly. Fails with kNotFound if none does.
Result<RecoveryStore> open_recovery_store(const store::StoreOptions& options, net::HttpClient& http,
                                          etcd::KeyValueStore& etcd, const ContextFactory& contexts);

// Whether a log has confirmed an update of `etcd`.
Result<bool> was_attached_to_log(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::maintenance
