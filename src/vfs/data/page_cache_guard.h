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

  // Call before reading the bytes for the page cache. If it returns a size, it has recorded nothing: the caller must
  // wait until the kernel has that size or the extension has ended, and then call record_delayed_page_read().
  std::optional<uint64_t> record_page_read(ByteRange range) EXCLUDES(mutex_);
  // Without `has_kernel_size`, the padding stays out of writeback until its page is read again.
  void record_delayed_page_read(ByteRange range, bool has_kernel_size) EXCLUDES(mutex_);
  // Call after reading those bytes. Returns how many of them the page cache may get.
  uint64_t limit_page_read(ByteRange range) EXCLUDES(mutex_);
  // The writeback of `range` was dropped, so the pages hold bytes that the file does not have. Defers their
  // invalidation, which would wait for that writeback.
  void record_dropped_writeback(ByteRange range) EXCLUDES(mutex_);
  // Returns true if the kernel may have cached part of `range`. The caller must then invalidate it before replying.
  Result<bool> apply_direct_write(ByteRange range, const Apply& apply) EXCLUDES(mutex_);
  // The kernel has copied the file's bytes to the pages of `range`, none of which is dirty.
  void record_updated_pages(ByteRange range) EXCLUDES(mutex_);

  // A writeback zeroes its page beyond the kernel's size. So while a file that may have dirty pages grows, its last
  // page must not get the new bytes before the kernel has the new size (journal/stacked-mounts.md). In order:
  //
  // 1. begin_extension(), before the change is applied. Reads of that page end at `previous_size`.
  // 2. try_seal_last_page(), until it succeeds. After each failure the caller must invalidate that page. Once the page
  // is
  //    sealed, it is not cached, and its reads wait.
  // 3. end_extension(), once the kernel has `size`.
  void begin_extension(uint64_t previous_size, uint64_t size) EXCLUDES(mutex_);
  bool try_seal_last_page() EXCLUDES(mutex_);
  void end_extension() EXCLUDES(mutex_);
  bool is_extending_to(uint64_t size) EXCLUDES(mutex_);

  // The file shrinks before the kernel's size does. A page read in between ends early, and the kernel pads it with
  // zeros that lie within its size. The first call precedes that interval, and the second follows it. The third returns
  // whether the kernel may still have a size above `size`, the file's.
  void begin_shrink(uint64_t previous_size) EXCLUDES(mutex_);
  void end_shrink() EXCLUDES(mutex_);
  bool is_shrinking_to(uint64_t size) EXCLUDES(mutex_);
  // A read that a shrink has overtaken can cache a page of zeros that lies wholly beyond `size`.
  bool may_have_pages_beyond(uint64_t size) EXCLUDES(mutex_);

  // A write() through the page cache. The kernel has changed its pages, but may have dropped them and read them again
  // before this request arrived. It holds a page lock until the reply, so the invalidation is deferred.
  Status apply_cached_write(ByteRange range, const Apply& apply) EXCLUDES(mutex_);
  // Applies the parts of `range` that are current in the kernel's pages.
  Status apply_writeback(ByteRange range, const Apply& apply) EXCLUDES(mutex_);

  // The ranges of cached writes and dropped writebacks that still have to be invalidated.
  std::vector<ByteRange> list_deferred_invalidations() EXCLUDES(mutex_);
  void clear_deferred_invalidations() EXCLUDES(mutex_);

  bool may_have_cached_pages(ByteRange range = {0, INT64_MAX}) EXCLUDES(mutex_);
  std::vector<ByteRange> list_cached_ranges() EXCLUDES(mutex_);
  uint64_t count_cached_bytes() EXCLUDES(mutex_);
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

  // The invalidation of `pages` must follow, and none of them may be dirty.
  void forget_pages(ByteRange pages) EXCLUDES(mutex_);
  // Call once the kernel has dropped every page and can read no new one.
  void reset() EXCLUDES(mutex_);

  // For a handover.
  SavedPageCache export_state() EXCLUDES(mutex_);
  void import_state(const SavedPageCache& saved) EXCLUDES(mutex_);

 private:
  struct Extension {
    ByteRange padding;  // Of the previous size.
    uint64_t size = 0;
    bool may_have_last_page = false;  // It may have been read since the last try_seal_last_page().
    bool is_sealed = false;
  };

  bool overlaps_extended_page(ByteRange range) const REQUIRES(mutex_);
  void mark_read(ByteRange range) REQUIRES(mutex_);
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
  std::optional<Extension> extension_ GUARDED_BY(mutex_);
  uint64_t size_before_shrink_ GUARDED_BY(mutex_) = 0;
  uint64_t page_read_end_ GUARDED_BY(mutex_) = 0;  // The largest since begin_shrink(), which drops the earlier pages.
};

}  // namespace sparsefs::vfs
