#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/mutex.h"
#include "base/range_map.h"
#include "base/result.h"

namespace sparsefs::vfs {

struct SavedPageCache;

// Keeps one kernel inode's page cache (mappings, page-cache handles) coherent with writes that it may have missed.
//
// A page that was read before a write has the old bytes. If a mapping dirties it, writeback sends the whole page, and
// would undo the write. So the guard records which bytes were written since the kernel last read their page, and leaves
// those out of writeback. Each `apply` runs under the guard's lock and must not block.
class PageCacheGuard {
 public:
  using Apply = std::function<Status(ByteRange)>;

  // Call before reading the bytes for the page cache.
  void record_page_read(ByteRange range) EXCLUDES(mutex_);
  // The writeback of `range` was dropped, so the pages hold bytes that the file does not have. Defers their
  // invalidation, which would wait for that writeback.
  void record_dropped_writeback(ByteRange range) EXCLUDES(mutex_);
  // Returns true if the kernel may have cached part of `range`. The caller must then invalidate it before replying.
  // `padding` is the part of `range` that lies in the last page, beyond the kernel's size. A writeback zeroes those
  // bytes in the page, even if it was read after the write. After a success, the caller must call release_padding().
  Result<bool> apply_direct_write(ByteRange range, const Apply& apply, ByteRange padding = {}) EXCLUDES(mutex_);
  // Call once the kernel's size covers `padding`, and its page has been invalidated since.
  void release_padding(ByteRange padding) EXCLUDES(mutex_);
  // A write() through the page cache. The kernel has changed its pages, but may have dropped them and read them again
  // before this request arrived. It holds a page lock until the reply, so the invalidation is deferred.
  Status apply_cached_write(ByteRange range, const Apply& apply) EXCLUDES(mutex_);
  // Call with the bytes of each writeback before apply_writeback(). Leaves out of it, and of later ones, the padding
  // that the kernel has zeroed.
  void detect_zeroed_padding(uint64_t offset, ByteSpan bytes) EXCLUDES(mutex_);
  // Applies the parts of `range` that are current in the kernel's pages.
  Status apply_writeback(ByteRange range, const Apply& apply) EXCLUDES(mutex_);

  // The ranges of cached writes and dropped writebacks that still have to be invalidated.
  std::vector<ByteRange> list_deferred_invalidations() EXCLUDES(mutex_);
  void clear_deferred_invalidations() EXCLUDES(mutex_);

  bool may_have_cached_pages(ByteRange range = {0, INT64_MAX}) EXCLUDES(mutex_);
  // Return the first offset from `offset` on that may be cached, and the first that is not; INT64_MAX if there is none.
  uint64_t find_cached_offset(uint64_t offset) EXCLUDES(mutex_);
  uint64_t find_uncached_offset(uint64_t offset) EXCLUDES(mutex_);

  // The mappable ranges are the cached ranges in which a shared mapping may have dirty pages, if the file has an O_RDWR
  // handle. They are all cached ranges, except for those that were cached only before a call of the first function and
  // with no later call of the second.
  void exclude_cached_ranges_from_mappings() EXCLUDES(mutex_);
  void include_cached_ranges_in_mappings() EXCLUDES(mutex_);
  std::vector<ByteRange> list_mappable_ranges(ByteRange range) EXCLUDES(mutex_);
  uint64_t count_mappable_bytes() EXCLUDES(mutex_);

  // Call once the kernel has dropped every page and can read no new one.
  void reset() EXCLUDES(mutex_);

  // For a handover.
  SavedPageCache export_state() EXCLUDES(mutex_);
  void import_state(const SavedPageCache& saved) EXCLUDES(mutex_);

 private:
  void mark_cached(ByteRange range) REQUIRES(mutex_);
  // Marks the cached parts of `range`. Returns false if there is none.
  bool mark_stale(ByteRange range) REQUIRES(mutex_);

  Mutex mutex_;
  RangeSet cached_ GUARDED_BY(mutex_);                   // A superset of the kernel's pages.
  std::optional<RangeSet> mappable_ GUARDED_BY(mutex_);  // If absent, it equals `cached_`.
  // Two generations bound the memory. The older is dropped long after its pages were invalidated.
  RangeSet stale_ GUARDED_BY(mutex_);
  RangeSet older_stale_ GUARDED_BY(mutex_);
  RangeSet deferred_ GUARDED_BY(mutex_);
  RangeSet padding_ GUARDED_BY(mutex_);  // Of the running writes.
};

}  // namespace sparsefs::vfs
