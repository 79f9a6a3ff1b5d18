#include "overlay/active_layer.h"

namespace sparsefs::overlay {
namespace {

constexpr size_t kMaxRunCount = 32;

}  // namespace

void ActiveLayer::assign(ByteRange range, DirtyValue value, SteadyClock::time_point now) {
  last_update_time_ = now;
  if (ranges_.empty()) first_update_time_ = last_update_time_;
  if (std::holds_alternative<StagedBytes>(value.source)) {
    staged_bytes_ += range.length;
    std::erase(run_ends_, range.offset);
    if (run_ends_.size() == kMaxRunCount) run_ends_.erase(run_ends_.begin());
    run_ends_.push_back(range.end());
  }
  ranges_.assign(range, std::move(value));
}

DirtyRangeMap ActiveLayer::take_ranges() {
  staged_bytes_ = 0;
  run_ends_.clear();
  return std::exchange(ranges_, {});
}

DirtyRangeMap ActiveLayer::take_finished_ranges(uint32_t chunk_size) {
  const std::vector<uint64_t> run_ends = std::move(run_ends_);
  DirtyRangeMap finished = take_ranges();
  for (const uint64_t end : run_ends) {
    ByteRange tail{end - end % chunk_size, end % chunk_size};
    const std::vector<ByteRange> gaps = finished.find_gaps(tail);
    if (!gaps.empty()) tail = {gaps.back().end(), end - gaps.back().end()};
    finished.visit(tail, [&](ByteRange range, DirtyValue value) {
      if (std::holds_alternative<StagedBytes>(value.source)) ranges_.assign(range, std::move(value));
    });
  }
  ranges_.visit({0, UINT64_MAX}, [&](ByteRange range, const DirtyValue&) { finished.erase(range); });
  first_update_time_ = last_update_time_;
  return finished;
}

}  // namespace sparsefs::overlay
