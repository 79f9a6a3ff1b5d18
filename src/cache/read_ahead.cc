#include "cache/read_ahead.h"

#include <bit>
#include <ranges>

#include "format/chunk.h"

namespace sparsefs::cache {
namespace {

constexpr size_t kMaxStreamCount = 128;
constexpr size_t kMaxRangeCount = 4096;
constexpr uint64_t kWindowGrowthFactor = 4;
// A stream up to this long may be the read of one delta, whose end cannot be predicted.
constexpr uint64_t kMaxDeltaLength = 16 * kMiB;
// Page faults announce no length, so an edit through a mapping reads ahead this part of what it has read.
constexpr uint64_t kEditWindowDivisor = 4;
constexpr size_t kEditHistoryLength = 4;
// Smaller requests cannot amortize a round trip, so their streams read ahead from the start, up to kSmallWindow.
constexpr uint64_t kLargeRequestLength = 512 * kKiB;
constexpr uint64_t kSmallWindow = 1 * kMiB;
// The kernel's requests for a mapping overlap, skip cached pages and arrive out of order.
constexpr uint64_t kMappedTolerance = 2 * kMiB;

}  // namespace

ReadAheadPolicy::Decision ReadAheadPolicy::record_read(ByteRange request, uint64_t file_size, bool is_mapped) {
  ++request_count_;
  read_bytes_ += request.length;
  const bool was_read_ahead = unread_.overlaps(request);
  unread_.erase(request);
  if (unread_.range_count() > kMaxRangeCount) unread_ = {};
  if (mapped_ranges_.range_count() > kMaxRangeCount) mapped_ranges_ = {};

  Stream& stream = find_or_create_stream(request, is_mapped);
  if (is_mapped) mapped_ranges_.assign(request, {});
  extend_stream(stream, request);
  if (const auto call = call_ends_.extract(request.offset)) stream.call_end = call.mapped();
  // A stream accepts the jumps of threads that share it, and so also those of a strided scan.
  const bool is_sparse = 2 * stream.read_bytes < stream.end - stream.start;
  auto stride_ranges = strides_.record_read(request, file_size, !was_read_ahead || is_sparse);
  stream.is_strided = is_sparse && (stream.is_strided || stride_ranges);
  Decision decision{.prefetch_ranges = std::move(stride_ranges).value_or(std::vector<ByteRange>()),
                    .is_bulk = is_mapped || stream.read_bytes > format::kBlockSize};

  const uint64_t end =
      std::max(find_window_end(stream, request, file_size, is_mapped), find_call_end(stream, file_size));
  if (end <= stream.prefetch_end) return decision;
  const ByteRange range{stream.prefetch_end, end - stream.prefetch_end};
  const std::vector<ByteRange> parts = stream.is_repeat ? std::vector{range} : mapped_ranges_.find_gaps(range);
  stream.prefetch_end = end;
  for (const ByteRange part : parts) unread_.assign(part, {});
  decision.prefetch_ranges.insert(decision.prefetch_ranges.begin(), parts.begin(), parts.end());
  return decision;
}

void ReadAheadPolicy::announce_read(ByteRange range) {
  if (call_ends_.size() >= kMaxStreamCount) call_ends_.clear();  // Requests for dirty bytes or holes never arrive.
  call_ends_[range.offset] = range.end();
}

void ReadAheadPolicy::add_stream(ByteRange range) {
  ++request_count_;
  extend_stream(find_or_create_stream(range, /*is_mapped=*/false), range);
}

void ReadAheadPolicy::extend_stream(Stream& stream, ByteRange request) const {
  stream.end = std::max(stream.end, request.end());
  stream.prefetch_end = std::max(stream.prefetch_end, stream.end);
  stream.read_bytes = std::min(stream.read_bytes + request.length, stream.end - stream.start);
  ++stream.request_count;
  stream.last_request_index = request_count_;
}

// These bytes are certain to be read, so they need no budget.
uint64_t ReadAheadPolicy::find_call_end(const Stream& stream, uint64_t file_size) const {
  const uint64_t call_end = std::min(stream.call_end, file_size);
  if (call_end <= stream.prefetch_end) return 0;
  const uint64_t limit = stream.end + compute_fair_share();
  return limit >= call_end ? call_end : limit / format::kMaxChunkSize * format::kMaxChunkSize;
}

uint64_t ReadAheadPolicy::find_window_end(const Stream& stream, ByteRange request, uint64_t file_size,
                                          bool is_mapped) const {
  uint64_t window = compute_window(stream, request, is_mapped);
  if (window < format::kBlockSize) return 0;
  // Large writes are cut at multiples of the chunk size, so aligned steps fetch whole chunks.
  const uint64_t step = std::clamp<uint64_t>(std::bit_floor(window / 2), format::kBlockSize, format::kMaxChunkSize);
  if (stream.end + window < stream.prefetch_end + step && stream.end + window < file_size) return 0;
  window = std::min(window, compute_fair_share());
  // Read-ahead that is never read uses up this budget, which bounds the waste of any access pattern.
  const uint64_t budget = 2 * max_window_ + read_bytes_ / (is_mapped ? 2 : 8);
  const uint64_t allowance = budget - std::min(budget, unread_.byte_count());
  const uint64_t limit = std::min(stream.end + window, stream.prefetch_end + allowance);
  return limit >= file_size ? file_size : limit / step * step;
}

ReadAheadPolicy::Stream& ReadAheadPolicy::find_or_create_stream(ByteRange request, bool is_mapped) {
  const uint64_t tolerance = is_mapped ? std::min(8 * request.length, kMappedTolerance)
                                       : std::min<uint64_t>(request.length, format::kBlockSize);
  // The most recent stream that the request continues exactly, or else the longest that it is near.
  Stream* best = nullptr;
  uint64_t latest_exact_index = 0;
  const bool is_repeat = mapped_ranges_.overlaps(request);
  for (Stream& stream : streams_) {
    if (stream.is_repeat != is_repeat) continue;
    // Threads that share one sequential scan deliver its requests out of order.
    const uint64_t reach = tolerance + std::min((stream.prefetch_end - stream.end) / 2, 32 * request.length);
    if (request.offset == stream.end && !is_mapped && stream.last_request_index > latest_exact_index) {
      latest_exact_index = stream.last_request_index;
      best = &stream;
    }
    if (latest_exact_index != 0 || request.offset + reach < stream.end || request.offset > stream.end + reach) continue;
    if (best == nullptr || stream.read_bytes > best->read_bytes) best = &stream;
  }
  if (best != nullptr) return *best;
  Stream& stream = streams_.size() < kMaxStreamCount
                       ? streams_.emplace_back()
                       : *std::ranges::min_element(streams_, {}, &Stream::last_request_index);
  return stream = {.start = request.offset, .end = request.offset, .is_repeat = is_repeat};
}

uint64_t ReadAheadPolicy::compute_window(const Stream& stream, ByteRange request, bool is_mapped) const {
  if (stream.is_strided) return 0;
  const uint64_t excess_length = stream.read_bytes - std::min(stream.read_bytes, kMaxDeltaLength);
  if (is_mapped && expects_mapped_edits_) {
    const uint64_t length = stream.request_count > 1 ? predict_edit_length(stream) : 0;
    const uint64_t remainder = length - std::min(length, stream.read_bytes);
    return std::min(std::max({stream.read_bytes / kEditWindowDivisor, remainder, excess_length}), max_window_);
  }
  const bool is_whole_file_scan = stream.start == 0 && streams_.size() <= 4;
  if (is_whole_file_scan || (is_mapped && stream.request_count > 1)) {
    return std::min(kWindowGrowthFactor * stream.read_bytes, max_window_);
  }
  const bool has_small_requests = stream.request_count > 1 && request.length < kLargeRequestLength &&
                                  stream.read_bytes < stream.request_count * kLargeRequestLength / 2;
  return std::clamp(excess_length, has_small_requests ? std::min(stream.read_bytes, kSmallWindow) : 0, max_window_);
}

// The shortest of the latest other runs of faults, or 0 if there are too few.
uint64_t ReadAheadPolicy::predict_edit_length(const Stream& stream) const {
  std::vector<std::pair<uint64_t, uint64_t>> runs;
  for (const Stream& other : streams_) {
    if (&other != &stream && other.request_count > 1) runs.emplace_back(other.last_request_index, other.read_bytes);
  }
  if (runs.size() < 2) return 0;
  std::ranges::sort(runs, std::greater());
  return std::min(std::ranges::min(runs | std::views::take(kEditHistoryLength) | std::views::values), kMaxDeltaLength);
}

// Divides the window among the streams that have read ahead and are still being read.
uint64_t ReadAheadPolicy::compute_fair_share() const {
  const uint64_t active_count = std::ranges::count_if(streams_, [this](const Stream& stream) {
    return stream.prefetch_end > stream.end && stream.last_request_index + kMaxStreamCount > request_count_;
  });
  return std::max(max_window_ / std::max<uint64_t>(active_count, 1),
                  std::min<uint64_t>(2 * format::kMaxChunkSize, max_window_));
}

}  // namespace sparsefs::cache
