#pragma once

#include "base/config_reader.h"
#include "cache/peer/peer_options.h"

namespace sparsefs::cache {

// The [cache] section.
struct CacheOptions {
  uint64_t size = 8 * kGiB;  // On disk. Limited to a quarter of the space that is free at start-up.
  uint64_t memory_size = 256 * kMiB;
  uint64_t tree_memory_size = 384 * kMiB;
  // Limits the recent uploads that stay in memory, as `memory_size` does. Not a key: the mount sets its staging limit.
  uint64_t max_written_size = UINT64_MAX;
  bool use_peers = true;
  PeerOptions peers;

  static CacheOptions parse(ConfigReader& reader);
};

}  // namespace sparsefs::cache
