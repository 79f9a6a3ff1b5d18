#include "overlay/staging_area.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

namespace sparsefs::overlay {

class StagingSegment {
 public:
  StagingSegment(StagingArea& area, uint32_t index)
      : area_(area), index_(index), writeback_error_count_(get_known_error_count()) {}
  ~StagingSegment() { area_.release_segment(index_, is_used_); }

  Status write(uint32_t offset, ByteSpan bytes) {
    TRY(get_stripe().file.write_at(get_file_offset() + offset, bytes));
    is_used_ = true;
    return {};
  }

  // After a failed writeback the kernel may drop the page and later read whatever the disk held before, so a read
  // counts only if no writeback of the stripe has failed since this segment was allocated.
  Status read(uint32_t offset, MutableByteSpan output) {
    const Status status = get_stripe().file.read_at(get_file_offset() + offset, output);
    if (!status) return make_error(ErrorCode::kIo, "cannot read the staging disk: {}", status.error().message);
    if (get_stripe().poll_writeback_errors() != writeback_error_count_) {
      return make_error(ErrorCode::kIo, "the staging disk failed to write back staged data");
    }
    return {};
  }

 private:
  StagingArea::Stripe& get_stripe() const { return area_.stripes_[index_ % StagingArea::kStripeCount]; }
  uint64_t get_file_offset() const { return index_ / StagingArea::kStripeCount * StagingArea::kSegmentSize; }
  uint64_t get_known_error_count() const {
    StagingArea::Stripe& stripe = get_stripe();
    MutexLock lock(stripe.mutex);
    return stripe.writeback_error_count;
  }

  StagingArea& area_;
  const uint32_t index_;
  const uint64_t writeback_error_count_;
  std::atomic<bool> is_used_ = false;
};

Status StagedBytes::read(MutableByteSpan output) const { return segment->read(offset, output); }

uint64_t StagingArea::Stripe::poll_writeback_errors() {
  // Reports each error of the whole file once. The range lies past the end, so the call waits for nothing.
  constexpr off_t kOffsetPastEnd = off_t{1} << 42;
  MutexLock lock(mutex);
  if (sync_file_range(file.descriptor(), kOffsetPastEnd, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0) ++writeback_error_count;
  return writeback_error_count;
}

StagingArea::StagingArea(uint32_t segment_count) : segment_count_(segment_count) {
  for (uint32_t index = 0; index < segment_count; ++index) free_segments_.push_front(index);
}

Result<std::unique_ptr<StagingArea>> StagingArea::create(const std::filesystem::path& directory, uint64_t size) {
  std::unique_ptr<StagingArea> area(new StagingArea(size / kSegmentSize));
  for (Stripe& stripe : area->stripes_) stripe.file = TRY(File::open(directory, O_TMPFILE | O_RDWR | O_NOATIME));
  return area;
}

Result<StagedBytes> StagingArea::try_write(ByteSpan bytes) {
  CHECK(!bytes.empty() && bytes.size() <= kSegmentSize);
  // Declared outside the lock, which the last reference to a segment takes.
  std::shared_ptr<StagingSegment> lane_segment;
  StagedBytes staged;
  Lane* lane = nullptr;
  {
    MutexLock lock(mutex_);
    if (bytes.size() <= kSegmentSize / 2) {
      lane = std::ranges::find(lanes_, false, &Lane::is_busy);
      if (lane == lanes_.end()) lane = &lanes_[next_shared_lane_++ % kLaneCount];
      lane_segment = lane->segment.lock();
    }
    if (lane_segment && lane->used_bytes + bytes.size() <= kSegmentSize) {
      staged = {lane_segment, lane->used_bytes};
    } else {
      staged.segment = allocate_segment();
      if (!staged.segment) return make_error(ErrorCode::kNoSpace, "the staging area is full");
    }
    if (lane != nullptr) *lane = {staged.segment, static_cast<uint32_t>(staged.offset + bytes.size()), true};
  }
  const Status status = staged.segment->write(staged.offset, bytes);
  if (lane != nullptr) {
    MutexLock lock(mutex_);
    lane->is_busy = false;
  }
  if (!status) return make_error(status.error().code, "cannot write to the staging disk: {}", status.error().message);
  return staged;
}

std::shared_ptr<StagingSegment> StagingArea::allocate_segment() {
  if (free_segments_.empty()) return nullptr;
  const uint32_t index = free_segments_.back();
  free_segments_.pop_back();
  return std::make_shared<StagingSegment>(*this, index);
}

void StagingArea::release_segment(uint32_t index, bool is_used) {
  MutexLock lock(mutex_);
  if (!is_used) {
    // The disk had no room for it: prefer segments that already have their blocks.
    free_segments_.push_front(index);
    return;
  }
  free_segments_.push_back(index);
  ++release_count_;
  last_release_time_ = SteadyClock::now();
  segment_released_.notify_one();
}

uint64_t StagingArea::get_release_count() {
  MutexLock lock(mutex_);
  return release_count_;
}

bool StagingArea::wait_for_release(uint64_t release_count, Deadline deadline) {
  MutexLock lock(mutex_);
  while (release_count_ == release_count && segment_released_.wait_until(mutex_, deadline)) {
  }
  return release_count_ != release_count;
}

uint64_t StagingArea::get_used_bytes() {
  MutexLock lock(mutex_);
  return (segment_count_ - free_segments_.size()) * kSegmentSize;
}

void StagingArea::trim_if_idle(Duration idle_time) {
  // One stripe per lock hold, so that a new write waits for one truncation at most.
  for (Stripe& stripe : stripes_) {
    MutexLock lock(mutex_);
    const bool is_idle =
        free_segments_.size() == segment_count_ && SteadyClock::now() - last_release_time_ >= idle_time;
    if (!is_idle || release_count_ == release_count_at_trim_) return;
    if (ftruncate(stripe.file.descriptor(), 0) != 0) return;
    if (&stripe == &stripes_.back()) release_count_at_trim_ = release_count_;
  }
}

}  // namespace sparsefs::overlay
