#include "cache/cache_options.h"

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

}  // namespace sparsefs::cache
