#pragma once

#include "base/metrics.h"

namespace sparsefs::cache {

// The block cache and the cache of recent uploads each add their own use.
inline prometheus::Gauge& get_cache_memory_gauge() {
  static auto& gauge =
      get_gauge("cache_memory_bytes", "Memory of the blocks that are resident or being fetched, and of recent uploads");
  return gauge;
}

}  // namespace sparsefs::cache
