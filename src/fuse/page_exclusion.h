#pragma once

#include <functional>
#include <list>

#include "base/mutex.h"
#include "base/range_map.h"

namespace sparsefs::fuse {

// Keeps each page of a file in only one of its two page caches, the outer inode's or the backing inode's. A store to a
// mapping sends no request, so it would leave an outer copy of its page stale (journal/stacked-mounts.md). Thread-safe.
class PageExclusion {
 public:
  enum class Cache : uint8_t { kOuter, kBacking };
  // Drops a range from the other cache, and waits for the reads of its pages.
  using DropPages = std::function<void(ByteRange)>;

  // Must precede the reply to a read that fills `range` of `cache`.
  //
  // A read has its pages locked, so two that drop each other's would deadlock. The earlier one drops their overlap.
  // The later one first waits briefly for its end, or steady page faults would make it repeat that for ever.
  void exclude_pages(uint64_t node_id, Cache cache, ByteRange range, const DropPages& drop_pages) EXCLUDES(mutex_);

 private:
  struct Read {
    uint64_t node_id = 0;
    Cache cache = Cache::kOuter;
    ByteRange range;
    bool needs_drop = true;
  };

  Mutex mutex_;
  ConditionVariable read_ended_;
  std::list<Read> reads_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::fuse
