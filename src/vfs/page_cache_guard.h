#pragma once

#include <functional>
#include <vector>

#include "base/mutex.h"
#include "base/range_map.h"
#include "base/result.h"

namespace sparsefs::vfs {

// Keeps one kernel inode's page cache (mappings, O_SYNC handles) coherent with direct writes, which bypass it.
//
// A page that was read before a direct write has the old bytes. If a mapping dirties it, writeback sends the whole
// page, and would undo the write. So the guard records which bytes were written directly since the kernel last read
// their page, and leaves those out of writeback. Each `apply` runs under the guard's lock and must not block.
class PageCacheGuard {
 public:
  using Apply = std::function<Status(ByteRange)>;

  // Call before reading the bytes for the page cache.
  void record_page_read(ByteRange range) EXCLUDES(mutex_);
  // Returns true if the kernel may have cached part of `range`. The caller must then invalidate it before replying.
  Result<bool> apply_direct_write(ByteRange range, const Apply& apply) EXCLUDES(mutex_);
  // A write() that went through the page cache, which therefore has the new bytes.
  Status apply_cached_write(ByteRange range, const Apply& apply) EXCLUDES(mutex_);
  // Applies the parts of `range` that are current in the kernel's pages.
  Status apply_writeback(ByteRange range, const Apply& apply) EXCLUDES(mutex_);
  bool may_have_cached_pages() EXCLUDES(mutex_);

 private:
  void mark_current(ByteRange range) REQUIRES(mutex_);

  Mutex mutex_;
  RangeSet cached_ GUARDED_BY(mutex_);  // A superset of the kernel's pages.
  // Two generations bound the memory. The older is dropped long after its pages were invalidated.
  RangeSet stale_ GUARDED_BY(mutex_);
  RangeSet older_stale_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
