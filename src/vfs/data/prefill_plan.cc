#include "vfs/data/prefill_plan.h"

#include <unistd.h>

namespace sparsefs::vfs {

std::optional<Buffer> PrefillPlan::record_request(ByteRange request, bool is_mapped) {
  if (requested_.range_count() >= options_.max_range_count) requested_ = {};
  if (loaded_.range_count() >= options_.max_range_count) loaded_ = pending_ = {};
  std::optional<Buffer> marker;
  const auto first = markers_.lower_bound(request.offset);
  if (first != markers_.end() && ByteRange{first->first, first->second.size()} == request) marker = first->second;
  markers_.erase(first, markers_.lower_bound(request.end()));
  if (!marker) {
    requested_.assign(request, {});
    loaded_.assign(request, {});
    pending_.erase({request.offset, request.length + options_.min_distance});
  }

  // Threads that copy a tensor out of a mapping each read a short part of it, so their runs are added up.
  const uint64_t run_length = is_mapped ? options_.min_mapped_run_length : options_.min_scan_length;
  if (request.end() < run_length || !loaded_.find_gaps({request.end() - run_length, run_length}).empty()) return marker;
  sequential_bytes_ += request.length;
  if (run_length + sequential_bytes_ < options_.min_scan_length) return marker;
  const uint64_t distance = is_mapped
                                ? std::clamp(estimate_read_bytes(), options_.distance, options_.max_mapped_distance)
                                : options_.distance;
  const uint64_t begin = (request.end() + options_.min_distance) / options_.store_size * options_.store_size;
  const uint64_t end = std::min(request.end() + distance, file_size_) / options_.store_size * options_.store_size;
  if (begin >= end) return marker;
  for (const ByteRange gap : loaded_.find_gaps({begin, end - begin})) pending_.assign(gap, {});
  return marker;
}

bool PrefillPlan::has_work() const {
  return !pending_.empty() && markers_.size() < options_.max_range_count &&
         estimate_unread_bytes() < options_.initial_budget + estimate_read_bytes() / 4;
}

ByteRange PrefillPlan::take_range() {
  ByteRange range = pending_.find_next_range(0).value_or(ByteRange{});
  range.length = std::min(range.length, options_.store_size - range.offset % options_.store_size);
  pending_.erase(range);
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

uint64_t PrefillPlan::estimate_read_bytes() const {
  return loaded_.byte_count() - std::min(loaded_.byte_count(), estimate_unread_bytes());
}

}  // namespace sparsefs::vfs
