#include "cache/written_chunk_cache.h"

namespace sparsefs::cache {

void WrittenChunkCache::add_chunk(const format::ChunkRef& chunk, BufferList data, uint64_t memory_size) {
  constexpr uint64_t kEntryOverhead = 4 * kKiB;
  if (memory_size > 2 * data.size()) {
    Buffer copy = Buffer::allocate(data.size());
    data.copy_to(0, copy.span());
    memory_size = copy.size();
    data = BufferList(std::move(copy));
  }
  memory_size = std::max(memory_size, kEntryOverhead);
  std::vector<std::shared_ptr<const BufferList>> evicted;  // Freed after the lock is released.
  const MutexLock lock(mutex_);
  if (!chunks_.try_emplace(chunk, std::make_shared<BufferList>(std::move(data))).second) return;
  memory_sizes_.emplace_back(chunk, memory_size);
  for (memory_size_ += memory_size; memory_size_ > max_memory_size_; memory_sizes_.pop_front()) {
    evicted.push_back(std::move(chunks_.extract(memory_sizes_.front().first).mapped()));
    memory_size_ -= memory_sizes_.front().second;
  }
}

std::shared_ptr<const BufferList> WrittenChunkCache::find_chunk(const format::ChunkRef& chunk) {
  const MutexLock lock(mutex_);
  const auto found = chunks_.find(chunk);
  return found == chunks_.end() ? nullptr : found->second;
}

}  // namespace sparsefs::cache
