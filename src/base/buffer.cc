#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <list>
#include <new>

#include "base/buffer_reserve.h"
#include "base/extent_allocator.h"
#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kSlabSize = 32 * kMiB;
constexpr size_t kMinPooledSize = 32 * kKiB;
#ifdef __SANITIZE_ADDRESS__
constexpr size_t kMaxPooledSize = 0;  // A slab would hide overflows and uses after release from AddressSanitizer.
#else
constexpr size_t kMaxPooledSize = 8 * kMiB;
#endif

std::shared_ptr<uint8_t> allocate_aligned(size_t size, size_t alignment) {
  return {static_cast<uint8_t*>(::operator new(size, std::align_val_t{alignment})),
          [alignment](uint8_t* block) { ::operator delete(block, std::align_val_t{alignment}); }};
}

// Cuts blocks from slabs of huge pages. Direct I/O from physically contiguous memory needs few scatter-gather segments,
// which doubles the throughput of a virtual disk (journal/huge-page-buffers.md).
class BlockPool {
 public:
  std::shared_ptr<uint8_t> allocate_block(size_t size) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    // The first fit lets later slabs drain.
    for (auto slab = slabs_.begin();; ++slab) {
      if (slab == slabs_.end()) slab = slabs_.insert(slab, create_slab());
      if (slab->used_bytes + size > kSlabSize) continue;
      const ByteRange block{slab->allocator.allocate(size), size};
      if (block.end() > kSlabSize) {
        slab->allocator.release(block);
        continue;
      }
      slab->used_bytes += size;
      slab->is_recently_used = true;
      return {slab->memory.get() + block.offset, [this, slab, block](uint8_t*) { release_block(slab, block); }};
    }
  }

  void add_reserved_slab() EXCLUDES(mutex_) {
    Slab slab = create_slab();
    std::fill_n(slab.memory.get(), kSlabSize, 0);
    slab.is_reserved = true;
    MutexLock lock(mutex_);
    slabs_.push_front(std::move(slab));
  }

  void trim_slabs() EXCLUDES(mutex_) {
    Slabs surplus;  // Freed after the lock is released.
    MutexLock lock(mutex_);
    for (auto next = slabs_.begin(); next != slabs_.end();) {
      const auto slab = next++;
      if (slab->is_reserved) continue;
      if (!std::exchange(slab->is_recently_used, slab->used_bytes > 0)) surplus.splice(surplus.end(), slabs_, slab);
    }
  }

 private:
  struct Slab {
    std::shared_ptr<uint8_t> memory;
    ExtentAllocator allocator;
    size_t used_bytes = 0;
    bool is_recently_used = true;
    bool is_reserved = false;
  };
  using Slabs = std::list<Slab>;

  static Slab create_slab() {
    auto memory = allocate_aligned(kSlabSize, kHugePageSize);
    ::madvise(memory.get(), kSlabSize, MADV_HUGEPAGE);  // Only a hint, so it may fail.
    return {std::move(memory), ExtentAllocator()};
  }

  void release_block(Slabs::iterator slab, ByteRange block) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    slab->allocator.release(block);
    slab->used_bytes -= block.length;
  }

  Mutex mutex_;
  Slabs slabs_ GUARDED_BY(mutex_);
};

BlockPool& get_block_pool() {
  static auto* pool = new BlockPool;  // Never destroyed: buffers may outlive static destructors.
  return *pool;
}

}  // namespace

Buffer Buffer::allocate(size_t size) {
  if (size < kPageSize) {
    auto block = std::make_shared_for_overwrite<uint8_t[]>(size);
    return {std::shared_ptr<uint8_t>(block, block.get()), size};
  }
  if (size < kMinPooledSize || size > kMaxPooledSize) return {allocate_aligned(size, kPageSize), size};
  return {get_block_pool().allocate_block((size + kPageSize - 1) / kPageSize * kPageSize), size};
}

void reserve_buffer_memory(uint64_t size) {
  for (; size >= kSlabSize; size -= kSlabSize) get_block_pool().add_reserved_slab();
}

void trim_buffer_pool() { get_block_pool().trim_slabs(); }

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t length) const {
  CHECK(offset <= size_ && length <= size_ - offset);
  return {std::shared_ptr<uint8_t>(data_, data() + offset), length};
}

}  // namespace sparsefs
