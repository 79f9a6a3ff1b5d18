#pragma once

#include <memory>

#include "etcd/etcd_client.h"
#include "store/anchor/anchor.h"
#include "store/cluster/fragment.h"
#include "store/s3/s3_options.h"
#include "store/store_maintenance.h"

namespace sparsefs::store {

// The [store] and [s3] sections: how clients reach and write the chunk store.
struct StoreOptions {
  uint64_t data_fragments = 1;
  uint64_t parity_fragments = 2;
  std::optional<S3Options> s3;          // Set if store.backend is "s3".
  bool keeps_connections_open = false;  // Set by a mount, and not in the config file.
  bool adopts_prefix = false;           // Set by a writable mount and by maintenance; see open_s3_store().

  ErasureScheme get_scheme() const {
    return {static_cast<uint8_t>(data_fragments), static_cast<uint8_t>(parity_fragments)};
  }
  static StoreOptions parse(ConfigReader& reader);
};

// Fails with kConflict if the cluster already uses the other backend.
Result<std::unique_ptr<StoreBackend>> open_chunk_store(const StoreOptions& options, net::HttpClient& http,
                                                       etcd::KeyValueStore& etcd, const CallContext& context);

// The anchor uses `etcd` only for the addresses of the store nodes, and keeps those that it reads here. While etcd has
// none, call open_node_anchor() with another source.
Result<std::unique_ptr<Anchor>> open_anchor(const StoreOptions& options, net::HttpClient& http,
                                            etcd::KeyValueStore& etcd, const CallContext& context);

// Below format version 5: fails with kConflict unless the store works for `etcd`, and not for the cluster of which
// `etcd` is a copy.
Status check_store_owner(const StoreOptions& options, etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::store
