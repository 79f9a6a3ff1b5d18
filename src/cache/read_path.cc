#include "cache/read_path.h"

#include "cache/host_cache.h"
#include "metadata/session/live_peers.h"
#include "net/socket.h"

namespace sparsefs::cache {

CacheOptions CacheOptions::parse(ConfigReader& reader) {
  CacheOptions options;
  reader.read_byte_size("cache.size", options.size, 0, 1024 * kGiB);
  reader.read_byte_size("cache.memory_size", options.memory_size, 16 * kMiB, 1024 * kGiB);
  reader.read_byte_size("cache.tree_memory_size", options.tree_memory_size, 4 * kMiB, 1024 * kGiB);
  reader.read_boolean("cache.use_peers", options.use_peers);
  reader.read_string("cache.peer_listen_address", options.peers.listen_address);
  reader.read_string("cache.peer_advertise_address", options.peers.advertise_address);
  reader.read_byte_size("cache.peer_upload_rate", options.peers.upload_bytes_per_second, 0, 1024 * kGiB);
  if (const auto address = net::parse_address(options.peers.listen_address); !address) {
    reader.reject("cache.peer_listen_address", address.error().message);
  }
  return options;
}

Result<std::unique_ptr<ReadPath>> ReadPath::create(const CacheOptions& options, const std::filesystem::path& directory,
                                                   const net::TlsOptions& tls, store::ChunkStore& store,
                                                   net::HttpClient& http, etcd::KeyValueStore& etcd) {
  const auto list_hosts = [&etcd](const CallContext& context) {
    return metadata::list_live_peers(etcd, kMaxTrackerCount, context);
  };
  return HostCache::create(options, directory, tls, store, http, list_hosts);
}

}  // namespace sparsefs::cache
