#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/extent_allocator.h"
#include "overlay/write_data.h"

namespace sparsefs::overlay {

// Bytes in the staging area. They never change, and their segment is reused only after the last reference is gone.
struct StagedBytes {
  std::shared_ptr<StagingSegment> segment;
  uint32_t offset = 0;

  // These return the bytes that were staged, or fail with kIo.
  Status read(MutableByteSpan output) const { return segment->read(offset, output); }
  Result<Buffer> load(uint32_t length) const { return segment->load(offset, length); }
  bool operator==(const StagedBytes&) const = default;
};

// Local space for writes that are not uploaded yet, in segments. They are in memory while uploads keep releasing that.
// When uploads stall, further ones are striped over unlinked sparse files, because writes to one file serialize on its
// inode lock, and because a crash then leaves nothing to mistake for data. A write always goes to unused space, so one
// that fails cannot damage an acknowledged one. Thread-safe; must outlive its StagedBytes.
class StagingArea {
 public:
  static constexpr uint32_t kSegmentSize = StagingSegment::kCapacity;

  // A longer write has a segment of its own.
  static constexpr uint32_t kMaxSharedWriteSize = kSegmentSize / 2;

  // Bounds the memory of the writes that wait, for space or for anything else. The kernel has one queue for all
  // requests, so the mount cannot leave them unread. They keep their buffers up to a quarter of `memory_size`, and at
  // least kMinBlockedBufferCount. The bytes of further ones move to the files, beyond `size`, unless the disk refuses
  // them.
  class BlockedWrite {
   public:
    BlockedWrite(StagingArea& area, WriteData& data);
    ~BlockedWrite();
    BlockedWrite(const BlockedWrite&) = delete;
    BlockedWrite& operator=(const BlockedWrite&) = delete;

   private:
    StagingArea& area_;
    bool holds_buffer_ = false;
  };

  static constexpr uint32_t kMinBlockedBufferCount = 32;

  // At most `memory_size` of `size`, and at most half of it, is in memory.
  static Result<std::unique_ptr<StagingArea>> create(const std::filesystem::path& directory, uint64_t size,
                                                     uint64_t memory_size);

  // Stores 1 to kSegmentSize bytes. Fails at once with kNoSpace if the area or its disk is full, or if uploads will
  // soon release memory.
  Result<StagedBytes> try_write(const WriteData& data) EXCLUDES(mutex_);
  // Waits for space. Fails with kNoSpace if no segment is in use, and with kUnavailable if none is released for
  // `io_timeout`.
  Result<StagedBytes> write_when_free(const WriteData& data, Duration io_timeout, const std::stop_token& stop_token)
      EXCLUDES(mutex_);

  // True if write_when_free() has found no space within the last `period`.
  bool has_waited_within(Duration period) EXCLUDES(mutex_);
  uint64_t get_used_bytes() EXCLUDES(mutex_);
  // Gives the disk space and page cache back if the area has been empty for `idle_time`.
  void trim_if_idle(Duration idle_time) EXCLUDES(mutex_);

 private:
  // A segment that has room for more small writes, and that no thread is appending to.
  struct PartialSegment {
    std::weak_ptr<StagingSegment> segment;
    uint32_t free_bytes = 0;
  };

  // The right to one segment. `index` is its position in the files, which stays unused if it is in memory.
  struct Slot {
    uint32_t index = 0;
    bool is_in_memory = false;
  };

  static constexpr size_t kStripeCount = 64;

  StagingArea(uint32_t segment_count, uint32_t max_memory_segment_count);
  // Returns a segment with room for `length` bytes that only the caller appends to, or null.
  std::shared_ptr<StagingSegment> take_partial_segment(size_t length) EXCLUDES(mutex_);
  Result<Slot> take_slot() EXCLUDES(mutex_);
  std::unique_ptr<StagingSegment> make_file_segment(uint64_t index) const;
  // Returns a file segment that has no slot.
  std::shared_ptr<StagingSegment> take_overflow_segment() EXCLUDES(mutex_);
  // The segment releases `slot` when it is destroyed.
  std::shared_ptr<StagingSegment> share_segment(std::unique_ptr<StagingSegment> segment, Slot slot);
  void release_slot(Slot slot, bool is_used) EXCLUDES(mutex_);
  bool should_wait_for_memory(SteadyClock::time_point now) const REQUIRES(mutex_);
  bool is_empty() const REQUIRES(mutex_) { return free_segments_.size() == segment_count_; }

  const uint32_t segment_count_;
  const uint32_t max_memory_segment_count_;
  std::array<File, kStripeCount> stripes_;
  Mutex mutex_;
  ConditionVariable segment_released_;
  // Allocation takes the back, the most recently used segment, whose pages are still in the page cache.
  std::deque<uint32_t> free_segments_ GUARDED_BY(mutex_);
  // At most one for each concurrent writer. The back is taken first, so consecutive writes of one thread are adjacent.
  std::vector<PartialSegment> partial_segments_ GUARDED_BY(mutex_);
  uint32_t memory_segment_count_ GUARDED_BY(mutex_) = 0;
  uint32_t blocked_buffer_count_ GUARDED_BY(mutex_) = 0;
  uint32_t overflow_segment_count_ GUARDED_BY(mutex_) = 0;
  ExtentAllocator overflow_indexes_ GUARDED_BY(mutex_){segment_count_};
  SteadyClock::time_point last_memory_segment_time_ GUARDED_BY(mutex_);  // When one was last taken.
  uint64_t release_count_ GUARDED_BY(mutex_) = 0;                        // Of segments that were used.
  uint64_t release_count_at_trim_ GUARDED_BY(mutex_) = 0;
  SteadyClock::time_point last_release_time_ GUARDED_BY(mutex_);
  SteadyClock::time_point last_wait_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
