#include "fuse/page_exclusion.h"

#include <utility>

#include "vfs/data/pages.h"

namespace sparsefs::fuse {

void PageExclusion::exclude_pages(uint64_t node_id, Cache cache, ByteRange range, const DropPages& drop_pages) {
  MutexLock lock(mutex_);
  RangeSet delegated_ranges;
  for (Read& earlier : reads_) {
    const ByteRange overlap = vfs::intersect_ranges(earlier.range, range);
    if (earlier.node_id != node_id || earlier.cache == cache || overlap.length == 0) continue;
    delegated_ranges.assign(overlap, {});
    earlier.needs_drop = true;  // Its running drop may have passed these pages before they existed.
  }
  const auto read = reads_.insert(reads_.end(), {node_id, cache, range});
  while (std::exchange(read->needs_drop, false)) {
    mutex_.unlock();
    for (const ByteRange part : delegated_ranges.find_gaps(range)) drop_pages(part);
    mutex_.lock();
  }
  reads_.erase(read);
}

}  // namespace sparsefs::fuse
