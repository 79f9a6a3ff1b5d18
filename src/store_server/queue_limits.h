#pragma once

#include "base/units.h"

namespace sparsefs::store_server {

// Larger requests wait in the bulk queue, whose memory is StoreNodeOptions::request_memory.
inline constexpr uint64_t kMaxSmallRequestSize = 160 * kKiB;
inline constexpr uint64_t kSmallQueueMemory = 32 * kMiB;
inline constexpr size_t kMaxQueueLength = 16384;

}  // namespace sparsefs::store_server
