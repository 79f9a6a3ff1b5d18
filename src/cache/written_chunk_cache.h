#pragma once

#include <deque>
#include <unordered_map>

#include "base/buffer_list.h"
#include "base/mutex.h"
#include "cache/block_cache.h"

namespace sparsefs::cache {

// The plain bytes of the chunks that this host has uploaded last. It shares the writer's buffers, because a copy into
// the block cache would cost every write (journal/read-patterns.md). Thread-safe.
class WrittenChunkCache {
 public:
  explicit WrittenChunkCache(uint64_t max_memory_size) : max_memory_size_(max_memory_size) {}

  // `memory_size` is that of the allocations which `data` keeps alive. It evicts no chunk of the last second, so a fast
  // writer gets nearly all its buffers back while they are in the processor's caches.
  void add_chunk(const format::ChunkRef& chunk, BufferList data, uint64_t memory_size) EXCLUDES(mutex_);
  // Returns null if the chunk is not cached.
  std::shared_ptr<const BufferList> find_chunk(const format::ChunkRef& chunk) EXCLUDES(mutex_);

 private:
  struct Entry {
    format::ChunkRef chunk;
    uint64_t memory_size = 0;
    SteadyClock::time_point time;
  };

  const uint64_t max_memory_size_;
  Mutex mutex_;
  std::unordered_map<format::ChunkRef, std::shared_ptr<const BufferList>, ChunkRefHasher> chunks_ GUARDED_BY(mutex_);
  std::deque<Entry> entries_ GUARDED_BY(mutex_);  // Oldest first.
  uint64_t memory_size_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::cache
