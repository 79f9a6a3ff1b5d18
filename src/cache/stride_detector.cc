#include "cache/stride_detector.h"

#include <algorithm>
#include <cmath>

#include "format/chunk.h"

namespace sparsefs::cache {
namespace {

// Five of 16 random records are rarely equidistant, even among a few hundred aligned offsets.
constexpr size_t kMaxRecordCount = 16;
constexpr int64_t kMinStepCount = 4;
constexpr size_t kMaxScanCount = 32;
// The page cache rounds each request to pages.
constexpr int64_t kMaxJitter = 4 * kKiB;
// Threads that share a scan deliver its records out of order.
constexpr int64_t kMaxSkippedStepCount = 64;
// A shorter gap between two records costs less than a request of its own.
constexpr uint64_t kMaxFetchedGap = 128 * kKiB;
constexpr int64_t kMaxSeparateRecordCount = 512;
// A scan may read this far ahead from its start, and a quarter of its length afterwards.
constexpr uint64_t kInitialWindow = 4 * kMiB;
// A longer scan is no series of deltas, and its window grows by all that it reads.
constexpr uint64_t kLongScanLength = 64 * kMiB;

int64_t get_tolerance(double stride) { return std::abs(stride) > 2 * kMaxJitter ? kMaxJitter : 0; }

// Cuts at multiples of the chunk size, so that a backward scan gets the end of `range` first.
void append_pieces(std::vector<ByteRange>& ranges, ByteRange range, bool is_backward) {
  while (is_backward && range.length > format::kMaxChunkSize) {
    const uint64_t offset = (range.end() - 1) / format::kMaxChunkSize * format::kMaxChunkSize;
    ranges.push_back({offset, range.end() - offset});
    range.length = offset - range.offset;
  }
  if (range.length > 0) ranges.push_back(range);
}

}  // namespace

std::optional<std::vector<ByteRange>> StrideDetector::record_read(ByteRange request, uint64_t file_size,
                                                                  bool may_start_scan) {
  if (const auto record = std::ranges::find(records_, request.offset, &ByteRange::end); record != records_.end()) {
    record->length += request.length;
    return std::nullopt;
  }
  const auto offset = static_cast<int64_t>(request.offset);
  Scan* scan = continue_scan(offset);
  if (scan == nullptr && may_start_scan) scan = start_scan(offset);
  if (records_.size() == kMaxRecordCount) records_.erase(records_.begin());
  records_.push_back(request);
  ++record_count_;
  if (scan == nullptr) return std::nullopt;
  scan->last_record_index = record_count_;
  scan->record_length = std::max(scan->record_length, request.length);
  return plan_prefetch(*scan, file_size);
}

StrideDetector::Scan* StrideDetector::continue_scan(int64_t offset) {
  for (Scan& scan : scans_) {
    const double stride = scan.get_stride();
    const int64_t step_count = std::llround(static_cast<double>(offset - scan.offset) / stride);
    const int64_t error = std::abs(offset - scan.offset - std::llround(static_cast<double>(step_count) * stride));
    // A scan that has stopped must not grow by random reads that happen to be on its grid.
    const bool is_active = scan.last_record_index + 2 * kMaxScanCount >= record_count_;
    const int64_t max_step_count = std::clamp<int64_t>(scan.step_count / 2, 1, kMaxSkippedStepCount);
    if (!is_active || std::abs(step_count) > max_step_count || error > get_tolerance(stride)) continue;
    scan.has_jitter |= error != 0;
    if (step_count <= 0) return &scan;
    if (const ByteRange* previous = find_record(scan.offset, 0)) scan.record_length = previous->length;
    scan.offset = offset;
    scan.step_count += step_count;
    return &scan;
  }
  return nullptr;
}

StrideDetector::Scan* StrideDetector::start_scan(int64_t offset) {
  for (const ByteRange& first : records_) {
    Scan scan{static_cast<int64_t>(first.offset), offset, kMinStepCount, first.length, false, kMinStepCount};
    const double stride = scan.get_stride();
    bool is_match = std::abs(stride) >= 1;
    for (int64_t step = 1; step < kMinStepCount && is_match; ++step) {
      const int64_t expected = scan.first_offset + std::llround(static_cast<double>(step) * stride);
      const ByteRange* const record = find_record(expected, get_tolerance(stride));
      is_match = record != nullptr && record > &first;
      if (!is_match) break;
      scan.has_jitter |= std::cmp_not_equal(record->offset, expected);
      scan.record_length = std::min(scan.record_length, record->length);
    }
    if (!is_match) continue;
    if (scans_.size() < kMaxScanCount) return &scans_.emplace_back(scan);
    return &(*std::ranges::min_element(scans_, {}, &Scan::last_record_index) = scan);
  }
  return nullptr;
}

const ByteRange* StrideDetector::find_record(int64_t offset, int64_t tolerance) const {
  const auto record = std::ranges::find_if(
      records_, [&](ByteRange other) { return std::abs(static_cast<int64_t>(other.offset) - offset) <= tolerance; });
  return record == records_.end() ? nullptr : &*record;
}

std::vector<ByteRange> StrideDetector::plan_prefetch(Scan& scan, uint64_t file_size) const {
  const double stride = scan.get_stride();
  const auto distance = static_cast<uint64_t>(std::abs(stride));
  const bool is_contiguous = distance <= scan.record_length + kMaxFetchedGap;
  const uint64_t step_bytes = is_contiguous ? distance : scan.record_length + format::kBlockSize;
  const uint64_t scan_bytes = step_bytes * scan.step_count;
  const auto is_active = [&](const Scan& other) { return other.last_record_index + kMaxScanCount >= record_count_; };
  const uint64_t window = std::min(std::max({std::min(scan_bytes, kInitialWindow), scan_bytes / 4,
                                             scan_bytes - std::min(scan_bytes, kLongScanLength)}),
                                   max_window_ / std::ranges::count_if(scans_, is_active));
  const int64_t depth = std::min<int64_t>(window / step_bytes, is_contiguous ? INT32_MAX : kMaxSeparateRecordCount);
  // The steps are counted from the furthest record.
  const int64_t first_step = std::max<int64_t>(scan.prefetched_step_count - scan.step_count, 0) + 1;
  const uint64_t due_bytes = std::max<int64_t>(depth - first_step + 1, 0) * step_bytes;
  if (due_bytes == 0 || due_bytes < std::min<uint64_t>(depth * step_bytes / 4, format::kMaxChunkSize)) return {};
  scan.prefetched_step_count = scan.step_count + depth;

  std::vector<ByteRange> ranges;
  const auto add_steps = [&](int64_t first, int64_t last) {
    const int64_t margin = scan.has_jitter ? kMaxJitter : 0;
    const auto get_offset = [&](int64_t step) {
      return scan.offset + std::llround(static_cast<double>(step) * stride);
    };
    const auto [low, high] = std::minmax({get_offset(first), get_offset(last)});
    const auto size = static_cast<int64_t>(file_size);
    const auto begin = static_cast<uint64_t>(std::clamp<int64_t>(low - margin, 0, size));
    const auto end =
        static_cast<uint64_t>(std::clamp<int64_t>(high + margin + static_cast<int64_t>(scan.record_length), 0, size));
    append_pieces(ranges, {begin, end - begin}, stride < 0);
  };
  if (is_contiguous) add_steps(first_step, depth);
  for (int64_t step = first_step; !is_contiguous && step <= depth; ++step) add_steps(step, step);
  return ranges;
}

}  // namespace sparsefs::cache
