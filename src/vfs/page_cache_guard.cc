#include "vfs/page_cache_guard.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxRangeCount = 65536;

}  // namespace

void PageCacheGuard::record_page_read(ByteRange range) {
  MutexLock lock(mutex_);
  mark_current(range);
}

Result<bool> PageCacheGuard::apply_direct_write(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  TRY(apply(range));
  if (!cached_.overlaps(range)) return false;
  if (stale_.range_count() >= kMaxRangeCount) older_stale_ = std::exchange(stale_, {});
  stale_.assign(range, {});
  return true;
}

Status PageCacheGuard::apply_cached_write(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  mark_current(range);
  return apply(range);
}

Status PageCacheGuard::apply_writeback(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  for (const ByteRange candidate : stale_.find_gaps(range)) {
    for (const ByteRange current : older_stale_.find_gaps(candidate)) TRY(apply(current));
  }
  return {};
}

bool PageCacheGuard::may_have_cached_pages() {
  MutexLock lock(mutex_);
  return !cached_.empty();
}

void PageCacheGuard::mark_current(ByteRange range) {
  stale_.erase(range);
  older_stale_.erase(range);
  const uint64_t begin = range.offset / kMiB * kMiB;
  const uint64_t end = (range.end() + kMiB - 1) / kMiB * kMiB;
  cached_.assign(cached_.range_count() < kMaxRangeCount ? ByteRange{begin, end - begin} : ByteRange{0, INT64_MAX}, {});
}

}  // namespace sparsefs::vfs
