#include "vfs/data/prefill_plan.h"

#include <unistd.h>

#include <utility>

namespace sparsefs::vfs {

std::optional<Buffer> PrefillPlan::record_request(ByteRange request, bool is_mapped) {
  if (requested_.range_count() >= options_.max_range_count) requested_ = {};
  if (loaded_.range_count() >= options_.max_range_count) loaded_ = candidates_ = {};
  std::optional<Buffer> marker;
  const auto first = markers_.lower_bound(request.offset);
  const auto page_size = static_cast<uint64_t>(getpagesize());
  const bool is_marker = first != markers_.end() && ByteRange{first->first, page_size} == request;
  if (is_marker && !first->second.empty()) marker = first->second;
  markers_.erase(first, markers_.lower_bound(request.end()));
  if (!is_marker) {
    requested_.assign(request, {});
    loaded_.assign(request, {});
    // A thread that faults may be at the end of its part of a tensor, so its next pages are not left to the kernel.
    const ByteRange kernel_range{request.offset,
                                 request.length + (is_mapped || is_load_expected_ ? 0 : options_.min_distance)};
    candidates_.erase(kernel_range);
    scheduled_.erase(kernel_range);
  }

  if (!ends_run(request, options_.min_scan_length)) {
    // Threads that copy a tensor out of a mapping each read a short part of it, so their runs are added up.
    const uint64_t run_length = options_.min_mapped_run_length;
    if (!is_mapped || !ends_run(request, run_length)) return marker;
    sequential_bytes_ += request.length;
    if (!is_load_expected_ && run_length + sequential_bytes_ < options_.min_scan_length) return marker;
  }
  reader_offset_ = request.end();
  uint64_t distance = options_.distance;
  if (is_mapped) distance = std::clamp(estimate_read_bytes(), distance, options_.max_mapped_distance);
  if (is_mapped && is_load_expected_) distance = options_.max_mapped_distance;
  add_candidates(request.end() + options_.min_distance, request.end() + distance);
  return marker;
}

void PrefillPlan::expect_load(uint64_t offset) {
  if (!std::exchange(is_load_expected_, true)) add_candidates(offset, offset + options_.max_mapped_distance);
}

std::vector<ByteRange> PrefillPlan::schedule_ranges(uint64_t window) {
  const uint64_t budget =
      options_.initial_budget + (is_load_expected_ ? options_.max_mapped_distance : 0) + estimate_read_bytes() / 4;
  std::vector<ByteRange> ranges;
  while (!candidates_.empty() && scheduled_.byte_count() < window &&
         estimate_unread_bytes() + scheduled_.byte_count() + options_.marker_interval <= budget &&
         std::max(markers_.size(), schedule_order_.size()) < options_.max_range_count) {
    ByteRange range = candidates_.find_next_range(reader_offset_)
                          .or_else([this] { return candidates_.find_next_range(0); })
                          .value_or(ByteRange{});
    range.length = std::min(range.length, options_.marker_interval - range.offset % options_.marker_interval);
    candidates_.erase(range);
    scheduled_.assign(range, {});
    schedule_order_.push_back(range);
    ranges.push_back(range);
  }
  if (scheduled_.empty()) schedule_order_.clear();
  return ranges;
}

ByteRange PrefillPlan::take_range() {
  while (!scheduled_.overlaps(schedule_order_.front())) schedule_order_.pop_front();
  ByteRange range = scheduled_.find_next_range(schedule_order_.front().offset).value_or(ByteRange{});
  range.length = std::min(range.length, options_.store_size - range.offset % options_.store_size);
  scheduled_.erase(range);
  loaded_.assign(range, {});
  return range;
}

ByteRange PrefillPlan::record_load(uint64_t offset, ByteSpan bytes) {
  const ByteRange range{offset, bytes.size()};
  // The reader has caught up. A store would wait for the locks of the pages that the kernel is reading.
  if (requested_.overlaps(range)) return {};
  if (offset % options_.marker_interval != 0) return range;
  const auto page_size = static_cast<uint64_t>(getpagesize());
  markers_[offset] = Buffer::copy_from(bytes.first(page_size));
  return {offset + page_size, range.length - page_size};
}

void PrefillPlan::discard_marker_bytes() {
  for (auto& [offset, bytes] : markers_) bytes = {};
}

bool PrefillPlan::ends_run(ByteRange request, uint64_t run_length) const {
  return request.end() >= run_length && loaded_.find_gaps({request.end() - run_length, run_length}).empty();
}

// Ends at a multiple of the marker interval, where a chunk ends too, unless the file ends first.
void PrefillPlan::add_candidates(uint64_t begin, uint64_t end) {
  const uint64_t alignment = end < file_size_ ? options_.marker_interval : options_.store_size;
  begin = begin / options_.store_size * options_.store_size;
  end = std::min(end, file_size_) / alignment * alignment;
  if (begin >= end) return;
  for (const ByteRange gap : loaded_.find_gaps({begin, end - begin})) {
    for (const ByteRange range : scheduled_.find_gaps(gap)) candidates_.assign(range, {});
  }
}

uint64_t PrefillPlan::estimate_read_bytes() const {
  return loaded_.byte_count() - std::min(loaded_.byte_count(), estimate_unread_bytes());
}

}  // namespace sparsefs::vfs
