#include "vfs/data/page_cache_guard.h"

#include <unistd.h>

#include <algorithm>

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxRangeCount = 65536;
constexpr ByteRange kAllOffsets{0, INT64_MAX};

void add_bounded(RangeSet& ranges, ByteRange range) {
  ranges.assign(ranges.range_count() < kMaxRangeCount ? range : kAllOffsets, {});
}

}  // namespace

void PageCacheGuard::record_page_read(ByteRange range) {
  MutexLock lock(mutex_);
  stale_.erase(range);
  older_stale_.erase(range);
  mark_cached(range);
}

void PageCacheGuard::record_dropped_writeback(ByteRange range) {
  MutexLock lock(mutex_);
  add_bounded(deferred_, range);
}

Result<bool> PageCacheGuard::apply_direct_write(ByteRange range, const Apply& apply, ByteRange padding) {
  MutexLock lock(mutex_);
  TRY(apply(range));
  if (padding.length > 0) padding_.assign(padding, {});
  return mark_stale(range);
}

void PageCacheGuard::release_padding(ByteRange padding) {
  MutexLock lock(mutex_);
  padding_.erase(padding);
}

Status PageCacheGuard::apply_cached_write(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  const Status status = apply(range);
  // A write of a whole page fills it with no read, so no stale mark may remain on that page without an invalidation.
  if (status && mark_stale(range)) add_bounded(deferred_, range);
  mark_cached(range);
  return status;
}

// The request usually ends at the kernel's size. If that was raised after the kernel had zeroed the page, the request
// has the zeros, and possibly the last byte from KernelCache::raise_size().
void PageCacheGuard::detect_zeroed_padding(uint64_t offset, ByteSpan bytes) {
  const auto page_size = static_cast<uint64_t>(getpagesize());
  const uint64_t end = offset + bytes.size();
  MutexLock lock(mutex_);
  std::vector<ByteRange> zeroed_parts;
  padding_.visit({offset, (end + page_size - 1) / page_size * page_size - offset}, [&](ByteRange part, Covered) {
    const auto is_zero = [](uint8_t byte) { return byte == 0; };
    if (part.end() > end ||
        std::ranges::all_of(bytes.subspan(part.offset - offset, std::max<uint64_t>(part.length - 1, 1)), is_zero)) {
      zeroed_parts.push_back(part);
    }
  });
  for (const ByteRange part : zeroed_parts) mark_stale(part);
}

Status PageCacheGuard::apply_writeback(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  for (const ByteRange candidate : stale_.find_gaps(range)) {
    for (const ByteRange current : older_stale_.find_gaps(candidate)) TRY(apply(current));
  }
  return {};
}

std::vector<ByteRange> PageCacheGuard::list_deferred_invalidations() {
  std::vector<ByteRange> ranges;
  MutexLock lock(mutex_);
  deferred_.visit(kAllOffsets, [&](ByteRange range, Covered) { ranges.push_back(range); });
  return ranges;
}

void PageCacheGuard::clear_deferred_invalidations() {
  MutexLock lock(mutex_);
  deferred_ = {};
}

bool PageCacheGuard::may_have_cached_pages(ByteRange range) {
  MutexLock lock(mutex_);
  return cached_.overlaps(range);
}

uint64_t PageCacheGuard::find_cached_offset(uint64_t offset) {
  MutexLock lock(mutex_);
  const auto range = cached_.find_next_range(offset);
  return range ? range->offset : kAllOffsets.end();
}

uint64_t PageCacheGuard::find_uncached_offset(uint64_t offset) {
  MutexLock lock(mutex_);
  const auto range = cached_.find_next_range(offset);
  return range && range->offset == offset ? range->end() : offset;
}

void PageCacheGuard::exclude_cached_ranges_from_mappings() {
  MutexLock lock(mutex_);
  mappable_.emplace();
}

void PageCacheGuard::include_cached_ranges_in_mappings() {
  MutexLock lock(mutex_);
  mappable_.reset();
}

std::vector<ByteRange> PageCacheGuard::list_mappable_ranges(ByteRange range) {
  std::vector<ByteRange> ranges;
  MutexLock lock(mutex_);
  (mappable_ ? *mappable_ : cached_).visit(range, [&](ByteRange part, Covered) { ranges.push_back(part); });
  return ranges;
}

uint64_t PageCacheGuard::count_mappable_bytes() {
  MutexLock lock(mutex_);
  return (mappable_ ? *mappable_ : cached_).byte_count();
}

void PageCacheGuard::reset() {
  MutexLock lock(mutex_);
  cached_ = stale_ = older_stale_ = deferred_ = {};
  mappable_.reset();
}

void PageCacheGuard::mark_cached(ByteRange range) {
  const uint64_t begin = range.offset / kMiB * kMiB;
  const ByteRange rounded_range{begin, (range.end() + kMiB - 1) / kMiB * kMiB - begin};
  add_bounded(cached_, rounded_range);
  if (mappable_) add_bounded(*mappable_, rounded_range);
}

bool PageCacheGuard::mark_stale(ByteRange range) {
  if (!cached_.overlaps(range)) return false;
  if (stale_.range_count() >= kMaxRangeCount) older_stale_ = std::exchange(stale_, {});
  std::vector<ByteRange> parts;
  cached_.visit(range, [&](ByteRange part, Covered) { parts.push_back(part); });
  for (const ByteRange part : parts) stale_.assign(part, {});
  return true;
}

}  // namespace sparsefs::vfs
