#pragma once

#include <filesystem>

#include "cache/chunk_reader.h"
#include "cache/peer/peer_options.h"
#include "format/extent_tree.h"
#include "net/http_client.h"
#include "store/chunk_store.h"

namespace sparsefs::cache {

// The [cache] section.
struct CacheOptions {
  uint64_t size = 8 * kGiB;  // On disk. Limited to a quarter of the space that is free at start-up.
  uint64_t memory_size = 256 * kMiB;
  uint64_t tree_memory_size = 128 * kMiB;
  bool use_peers = true;
  PeerOptions peers;

  static CacheOptions parse(ConfigReader& reader);
};

// Everything between a revision and its bytes on one host: tree cache, block cache, read-ahead and peers.
class ReadPath : public ChunkReader {
 public:
  // Keeps its data in unlinked files in `directory`, which exists and is private. The result must outlive the
  // readers that it opens.
  static Result<std::unique_ptr<ReadPath>> create(const CacheOptions& options, const std::filesystem::path& directory,
                                                  const net::TlsOptions& tls, store::ChunkStore& store,
                                                  net::HttpClient& http, etcd::KeyValueStore& etcd);

  virtual format::ExtentTrees& get_trees() = 0;
  // Empty if the peer cache is off.
  virtual std::string get_peer_address() const = 0;
};

}  // namespace sparsefs::cache
