#include "vfs/data/page_cache_guard.h"

#include "vfs/data/pages.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxRangeCount = 65536;
constexpr ByteRange kAllOffsets{0, INT64_MAX};

void add_bounded(RangeSet& ranges, ByteRange range) {
  ranges.assign(ranges.range_count() < kMaxRangeCount ? range : kAllOffsets, {});
}

}  // namespace

std::optional<uint64_t> PageCacheGuard::record_page_read(ByteRange range) {
  MutexLock lock(mutex_);
  page_read_end_ = std::max(page_read_end_, range.end());
  if (overlaps_extended_page(range)) {
    mark_cached(range);  // The next extension must wait for this read, even if it is delayed.
    if (extension_->is_sealed) return extension_->size;
    extension_->may_have_last_page = true;
  }
  mark_read(range);
  return std::nullopt;
}

void PageCacheGuard::record_delayed_page_read(ByteRange range, bool has_kernel_size) {
  MutexLock lock(mutex_);
  mark_read(range);
  if (!overlaps_extended_page(range)) return;
  extension_->may_have_last_page = true;  // The next extension may have begun.
  if (!has_kernel_size) mark_stale(extension_->padding);
}

uint64_t PageCacheGuard::limit_page_read(ByteRange range) {
  MutexLock lock(mutex_);
  if (!overlaps_extended_page(range) || extension_->is_sealed) return range.length;
  return intersect_ranges(range, {0, extension_->padding.offset}).length;
}

void PageCacheGuard::record_dropped_writeback(ByteRange range) {
  MutexLock lock(mutex_);
  add_bounded(deferred_, range);
}

Result<bool> PageCacheGuard::apply_direct_write(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  TRY(apply(range));
  return mark_stale(range);
}

void PageCacheGuard::record_updated_pages(ByteRange range) {
  MutexLock lock(mutex_);
  mark_read(range);
}

void PageCacheGuard::begin_extension(uint64_t previous_size, uint64_t size) {
  const ByteRange padding = get_padding(previous_size);
  if (padding.length == 0) return;
  MutexLock lock(mutex_);
  extension_ = {.padding = padding, .size = size, .may_have_last_page = cached_.overlaps(padding)};
}

bool PageCacheGuard::try_seal_last_page() {
  MutexLock lock(mutex_);
  if (!extension_) return true;
  // A page that was read meanwhile has zeros there, and its writeback may still be queued.
  mark_stale(extension_->padding);
  extension_->is_sealed = !std::exchange(extension_->may_have_last_page, false);
  return extension_->is_sealed;
}

void PageCacheGuard::end_extension() {
  MutexLock lock(mutex_);
  extension_.reset();
}

bool PageCacheGuard::is_extending_to(uint64_t size) {
  MutexLock lock(mutex_);
  return extension_ && extension_->size == size;
}

void PageCacheGuard::begin_shrink(uint64_t previous_size) {
  MutexLock lock(mutex_);
  size_before_shrink_ = previous_size;
  page_read_end_ = 0;
}

void PageCacheGuard::end_shrink() {
  MutexLock lock(mutex_);
  size_before_shrink_ = 0;
}

bool PageCacheGuard::is_shrinking_to(uint64_t size) {
  MutexLock lock(mutex_);
  return size < size_before_shrink_;
}

bool PageCacheGuard::may_have_pages_beyond(uint64_t size) {
  MutexLock lock(mutex_);
  return page_read_end_ > round_up_to_page(size);
}

Status PageCacheGuard::apply_cached_write(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  const Status status = apply(range);
  // A write of a whole page fills it with no read, so no stale mark may remain on that page without an invalidation.
  if (status && mark_stale(range)) add_bounded(deferred_, range);
  mark_cached(range);
  return status;
}

Status PageCacheGuard::apply_writeback(ByteRange range, const Apply& apply) {
  MutexLock lock(mutex_);
  for (const ByteRange candidate : stale_.find_gaps(range)) {
    for (const ByteRange current : older_stale_.find_gaps(candidate)) TRY(apply(current));
  }
  return {};
}

std::vector<ByteRange> PageCacheGuard::list_deferred_invalidations() {
  MutexLock lock(mutex_);
  return list_ranges(deferred_);
}

void PageCacheGuard::clear_deferred_invalidations() {
  MutexLock lock(mutex_);
  deferred_ = {};
}

bool PageCacheGuard::may_have_cached_pages(ByteRange range) {
  MutexLock lock(mutex_);
  return cached_.overlaps(range);
}

std::vector<ByteRange> PageCacheGuard::list_cached_ranges() {
  MutexLock lock(mutex_);
  return list_ranges(cached_);
}

uint64_t PageCacheGuard::count_cached_bytes() {
  MutexLock lock(mutex_);
  return cached_.byte_count();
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

void PageCacheGuard::forget_pages(ByteRange pages) {
  MutexLock lock(mutex_);
  cached_.erase(pages);
  // apply_cached_write() fills an uncached page with no read and no invalidation, so nothing else would clear these.
  stale_.erase(pages);
  older_stale_.erase(pages);
}

void PageCacheGuard::reset() {
  MutexLock lock(mutex_);
  cached_ = stale_ = older_stale_ = deferred_ = {};
  mappable_.reset();
  size_before_shrink_ = page_read_end_ = 0;
}

bool PageCacheGuard::overlaps_extended_page(ByteRange range) const {
  return extension_ && range.offset < extension_->padding.end() && range.end() > extension_->padding.offset;
}

void PageCacheGuard::mark_read(ByteRange range) {
  stale_.erase(range);
  older_stale_.erase(range);
  mark_cached(range);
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
