#include "fuse/page_exclusion.h"

#include <utility>

#include "vfs/data/pages.h"

namespace sparsefs::fuse {

void PageExclusion::exclude_pages(uint64_t node_id, Cache cache, ByteRange range, const DropPages& drop_pages) {
  constexpr Duration kOverlapTimeout{10};  // The earlier read may be waiting for this one's pages.
  const auto is_overlapping = [&](const Read& other) {
    return other.node_id == node_id && other.cache != cache && vfs::intersect_ranges(other.range, range).length > 0;
  };
  MutexLock lock(mutex_);
  for (const Deadline deadline = make_deadline(kOverlapTimeout);
       std::ranges::any_of(reads_, is_overlapping) && SteadyClock::now() < deadline;) {
    read_ended_.wait_until(mutex_, deadline);
  }
  RangeSet delegated_ranges;
  for (Read& earlier : reads_) {
    if (!is_overlapping(earlier)) continue;
    delegated_ranges.assign(vfs::intersect_ranges(earlier.range, range), {});
    earlier.needs_drop = true;  // Its running drop may have passed these pages before they existed.
  }
  const auto read = reads_.insert(reads_.end(), {node_id, cache, range});
  while (std::exchange(read->needs_drop, false)) {
    mutex_.unlock();
    for (const ByteRange part : delegated_ranges.find_gaps(range)) drop_pages(part);
    mutex_.lock();
  }
  reads_.erase(read);
  read_ended_.notify_all();
}

}  // namespace sparsefs::fuse
