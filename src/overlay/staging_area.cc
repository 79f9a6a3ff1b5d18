#include "overlay/staging_area.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/metrics.h"

namespace sparsefs::overlay {
namespace {

// A waiting writer also tries again after this time, since the disk or a partial segment may have room by then.
constexpr Duration kSpacePollInterval{50};

// Writes go to the files once memory has been full for this long. Until then they wait, because a writer that is faster
// than the uploads would otherwise send nearly every byte through the files, and finish no sooner.
constexpr Duration kMemoryStallTime{100};

}  // namespace

StagingArea::BlockedWrite::BlockedWrite(StagingArea& area, WriteData& data) : area_(area) {
  static auto& overflow_bytes =
      get_counter("overflow_bytes", "Bytes of blocked writes that waited on the staging disk");
  if (data.get_buffer().empty()) return;
  {
    const MutexLock lock(area_.mutex_);
    holds_buffer_ = area_.blocked_buffer_count_ < std::max(kMinBlockedBufferCount, area_.max_memory_segment_count_ / 4);
    area_.blocked_buffer_count_ += holds_buffer_;
  }
  if (!holds_buffer_ && data.move_to(area_.take_overflow_segment())) overflow_bytes.Increment(data.get_size());
}

StagingArea::BlockedWrite::~BlockedWrite() {
  if (!holds_buffer_) return;
  const MutexLock lock(area_.mutex_);
  --area_.blocked_buffer_count_;
}

StagingArea::StagingArea(uint32_t segment_count, uint32_t max_memory_segment_count)
    : segment_count_(segment_count), max_memory_segment_count_(max_memory_segment_count) {
  for (uint32_t index = 0; index < segment_count; ++index) free_segments_.push_front(index);
}

Result<std::unique_ptr<StagingArea>> StagingArea::create(const std::filesystem::path& directory, uint64_t size,
                                                         uint64_t memory_size) {
  std::unique_ptr<StagingArea> area(
      new StagingArea(size / kSegmentSize, std::min(memory_size, size / 2) / kSegmentSize));
  for (File& stripe : area->stripes_) stripe = TRY(File::open(directory, O_TMPFILE | O_RDWR | O_NOATIME));
  return area;
}

Result<StagedBytes> StagingArea::try_write(const WriteData& data) {
  static auto& spilled_bytes = get_counter("spilled_bytes", "Staging space that was taken on disk and not in memory");
  const size_t size = data.get_size();
  CHECK(size > 0 && size <= kSegmentSize);
  std::shared_ptr<StagingSegment> segment = size <= kMaxSharedWriteSize ? take_partial_segment(size) : nullptr;
  bool is_spill = false;
  if (!segment) {
    const Slot slot = TRY(take_slot());
    is_spill = !slot.is_in_memory;
    if (is_spill) {
      segment = share_segment(make_file_segment(slot.index), slot);
    } else if (data.get_buffer().size() > kMaxSharedWriteSize) {
      return StagedBytes{share_segment(std::make_unique<MemorySegment>(data.get_buffer(), size), slot)};
    } else {
      segment = share_segment(std::make_unique<MemorySegment>(Buffer::allocate(kSegmentSize), 0), slot);
    }
  }
  const uint32_t offset = TRY(data.append_to(*segment));
  if (is_spill) spilled_bytes.Increment(kSegmentSize);
  if (size <= kMaxSharedWriteSize) {
    const MutexLock lock(mutex_);
    partial_segments_.push_back({segment, static_cast<uint32_t>(kSegmentSize - offset - size)});
  }
  return StagedBytes{std::move(segment), offset};
}

Result<StagedBytes> StagingArea::write_when_free(const WriteData& data, Duration io_timeout,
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
    Result<StagedBytes> staged = try_write(data);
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

std::shared_ptr<StagingSegment> StagingArea::take_partial_segment(size_t length) {
  const MutexLock lock(mutex_);
  while (!partial_segments_.empty()) {
    const PartialSegment partial = std::move(partial_segments_.back());
    partial_segments_.pop_back();
    if (partial.free_bytes < length) continue;
    if (auto segment = partial.segment.lock()) return segment;
  }
  return nullptr;
}

Result<StagingArea::Slot> StagingArea::take_slot() {
  const auto now = SteadyClock::now();
  const MutexLock lock(mutex_);
  if (free_segments_.empty() || should_wait_for_memory(now))
    return make_error(ErrorCode::kNoSpace, "the staging area is full");
  const Slot slot{free_segments_.back(), memory_segment_count_ < max_memory_segment_count_};
  free_segments_.pop_back();
  if (slot.is_in_memory) {
    ++memory_segment_count_;
    last_memory_segment_time_ = now;
  }
  return slot;
}

bool StagingArea::should_wait_for_memory(SteadyClock::time_point now) const {
  return memory_segment_count_ == max_memory_segment_count_ && now < last_memory_segment_time_ + kMemoryStallTime;
}

std::unique_ptr<StagingSegment> StagingArea::make_file_segment(uint64_t index) const {
  return std::make_unique<FileSegment>(stripes_[index % kStripeCount], index / kStripeCount * kSegmentSize);
}

std::shared_ptr<StagingSegment> StagingArea::take_overflow_segment() {
  const MutexLock lock(mutex_);
  const uint64_t index = overflow_indexes_.allocate(1);
  ++overflow_segment_count_;
  return {make_file_segment(index).release(), [this, index](StagingSegment* released) {
            std::default_delete<StagingSegment>()(released);
            const MutexLock release_lock(mutex_);
            overflow_indexes_.release({index, 1});
            --overflow_segment_count_;
          }};
}

std::shared_ptr<StagingSegment> StagingArea::share_segment(std::unique_ptr<StagingSegment> segment, Slot slot) {
  return {segment.release(), [this, slot](StagingSegment* released) {
            const bool is_used = std::unique_ptr<StagingSegment>(released)->get_size() > 0;
            release_slot(slot, is_used);
          }};
}

void StagingArea::release_slot(Slot slot, bool is_used) {
  {
    const MutexLock lock(mutex_);
    if (slot.is_in_memory) --memory_segment_count_;
    // The disk had no room for an unused segment: prefer those that already have their blocks.
    if (!is_used) return free_segments_.push_front(slot.index);
    free_segments_.push_back(slot.index);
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
    const bool is_idle =
        is_empty() && overflow_segment_count_ == 0 && SteadyClock::now() - last_release_time_ >= idle_time;
    if (!is_idle || release_count_ == release_count_at_trim_) return;
    if (ftruncate(stripe.descriptor(), 0) != 0) return;
    if (&stripe == &stripes_.back()) release_count_at_trim_ = release_count_;
  }
}

}  // namespace sparsefs::overlay
