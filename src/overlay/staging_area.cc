#include "overlay/staging_area.h"

#include <fcntl.h>
#include <unistd.h>

namespace sparsefs::overlay {
namespace {

// A waiting writer also tries again after this time, since the disk or a partial segment may have room by then.
constexpr Duration kSpacePollInterval{50};

}  // namespace

StagingArea::StagingArea(uint32_t segment_count) : segment_count_(segment_count) {
  for (uint32_t index = 0; index < segment_count; ++index) free_segments_.push_front(index);
}

Result<std::unique_ptr<StagingArea>> StagingArea::create(const std::filesystem::path& directory, uint64_t size) {
  std::unique_ptr<StagingArea> area(new StagingArea(size / kSegmentSize));
  for (File& stripe : area->stripes_) stripe = TRY(File::open(directory, O_TMPFILE | O_RDWR | O_NOATIME));
  return area;
}

Result<StagedBytes> StagingArea::try_write(ByteSpan bytes) {
  CHECK(!bytes.empty() && bytes.size() <= kSegmentSize);
  std::shared_ptr<StagingSegment> segment = take_segment(bytes.size());
  if (!segment) return make_error(ErrorCode::kNoSpace, "the staging area is full");
  const uint32_t offset = TRY(segment->append(bytes));
  if (bytes.size() <= kMaxSharedWriteSize) {
    const MutexLock lock(mutex_);
    partial_segments_.push_back({segment, static_cast<uint32_t>(kSegmentSize - offset - bytes.size())});
  }
  return StagedBytes{std::move(segment), offset};
}

Result<StagedBytes> StagingArea::write_when_free(ByteSpan bytes, Duration io_timeout,
                                                 const std::stop_token& stop_token) {
  const auto start = SteadyClock::now();
  while (!stop_token.stop_requested()) {
    uint64_t release_count = 0;
    bool was_empty = false;
    {
      const MutexLock lock(mutex_);
      release_count = release_count_;
      was_empty = is_empty();
    }
    Result<StagedBytes> staged = try_write(bytes);
    if (!has_error_code(staged, ErrorCode::kNoSpace)) return staged;
    const MutexLock lock(mutex_);
    if (release_count_ != release_count) continue;
    if (was_empty && is_empty()) return staged;
    last_wait_time_ = SteadyClock::now();
    if (last_wait_time_ >= std::max(start, last_release_time_) + io_timeout) {
      return make_error(ErrorCode::kUnavailable, "no upload freed staging space within io_timeout = {}", io_timeout);
    }
    segment_released_.wait_until(mutex_, last_wait_time_ + kSpacePollInterval);
  }
  return make_error(ErrorCode::kCancelled, "the wait for staging space was cancelled");
}

std::shared_ptr<StagingSegment> StagingArea::take_segment(size_t length) {
  uint32_t index = 0;
  {
    const MutexLock lock(mutex_);
    while (length <= kMaxSharedWriteSize && !partial_segments_.empty()) {
      const PartialSegment partial = std::move(partial_segments_.back());
      partial_segments_.pop_back();
      if (partial.free_bytes < length) continue;
      if (auto segment = partial.segment.lock()) return segment;
    }
    if (free_segments_.empty()) return nullptr;
    index = free_segments_.back();
    free_segments_.pop_back();
  }
  return std::make_shared<StagingSegment>(stripes_[index % kStripeCount], uint64_t{index} / kStripeCount * kSegmentSize,
                                          std::bind_front(&StagingArea::release_segment, this, index));
}

void StagingArea::release_segment(uint32_t index, bool is_used) {
  {
    const MutexLock lock(mutex_);
    // The disk had no room for an unused segment: prefer those that already have their blocks.
    if (!is_used) return free_segments_.push_front(index);
    free_segments_.push_back(index);
    ++release_count_;
    last_release_time_ = SteadyClock::now();
  }
  segment_released_.notify_one();
}

bool StagingArea::has_waited_within(Duration period) {
  const MutexLock lock(mutex_);
  return SteadyClock::now() - last_wait_time_ < period;
}

uint64_t StagingArea::get_used_bytes() {
  const MutexLock lock(mutex_);
  return (segment_count_ - free_segments_.size()) * kSegmentSize;
}

void StagingArea::trim_if_idle(Duration idle_time) {
  // One stripe per lock hold, so that a new write waits for one truncation at most.
  for (const File& stripe : stripes_) {
    const MutexLock lock(mutex_);
    const bool is_idle = is_empty() && SteadyClock::now() - last_release_time_ >= idle_time;
    if (!is_idle || release_count_ == release_count_at_trim_) return;
    if (ftruncate(stripe.descriptor(), 0) != 0) return;
    if (&stripe == &stripes_.back()) release_count_at_trim_ = release_count_;
  }
}

}  // namespace sparsefs::overlay
