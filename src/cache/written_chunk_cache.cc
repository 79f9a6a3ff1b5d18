#include "cache/written_chunk_cache.h"

#include "cache/memory_gauge.h"

namespace sparsefs::cache {

void WrittenChunkCache::add_chunk(const format::ChunkRef& chunk, BufferList data, uint64_t memory_size) {
  constexpr uint64_t kEntryOverhead = 4 * kKiB;
  constexpr Duration kMinRetention{1000};
  if (memory_size > 2 * data.size()) {
    Buffer copy = Buffer::allocate(data.size());
    data.copy_to(0, copy.span());
    memory_size = copy.size();
    data = BufferList(std::move(copy));
  }
  memory_size = std::max(memory_size, kEntryOverhead);
  std::vector<std::shared_ptr<const BufferList>> evicted;  // Freed after the lock is released.
  const MutexLock lock(mutex_);
  const auto now = SteadyClock::now();
  for (; memory_size_ + memory_size > max_memory_size_; entries_.pop_front()) {
    if (entries_.empty() || now - entries_.front().time < kMinRetention) return;
    evicted.push_back(std::move(chunks_.extract(entries_.front().chunk).mapped()));
    memory_size_ -= entries_.front().memory_size;
    get_cache_memory_gauge().Decrement(entries_.front().memory_size);
  }
  if (!chunks_.try_emplace(chunk, std::make_shared<BufferList>(std::move(data))).second) return;
  entries_.push_back({chunk, memory_size, now});
  memory_size_ += memory_size;
  get_cache_memory_gauge().Increment(memory_size);
}

std::shared_ptr<const BufferList> WrittenChunkCache::find_chunk(const format::ChunkRef& chunk) {
  const MutexLock lock(mutex_);
  const auto found = chunks_.find(chunk);
  return found == chunks_.end() ? nullptr : found->second;
}

}  // namespace sparsefs::cache
