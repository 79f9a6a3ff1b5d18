#pragma once

#include <list>
#include <map>
#include <optional>
#include <unordered_map>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "cache/block_source.h"
#include "cache/disk_cache.h"

namespace sparsefs::cache {

// The memory tier of the block cache. A fill is one run of blocks of a chunk that is queued, being fetched, or
// resident. The fills of a chunk are disjoint, which makes fetches single-flight. Running and resident fills share one
// memory limit. Fetched blocks are written to the disk tier in the background; those that are evicted first are not.
//
// A fetch runs on the table's threads for as long as any reader needs it, so the deadline or the cancellation of one
// reader never affects another. Thread-safe.
class FillTable {
  struct Fill;
  using FillPointer = std::shared_ptr<Fill>;
  using FillList = std::list<FillPointer>;

 public:
  // One thread's references to fills, which keep them running or resident.
  class Reader {
   public:
    struct Delivery {
      size_t tag;
      const format::VerifiedBlocks* blocks;  // Valid until the next call of wait_for_next().
    };

    Reader(FillTable& table, const CallContext& context) : table_(table), context_(context) {}
    ~Reader();

    // References the fills that overlap `blocks`, and returns the blocks that none covers. With a `source`, it starts
    // fills for those.
    CoverageMap attach(const format::ChunkRef& chunk, CoverageMap blocks, size_t tag,
                       const std::shared_ptr<BlockSource>& source);
    bool has_pending_fills() const { return !pending_.empty(); }
    // Returns the attached fills in the order of completion. A reader therefore holds no memory while it waits, and
    // readers cannot deadlock on the memory limit.
    // If a prefetch that it has joined times out, it fetches only its own blocks from `source`.
    Result<Delivery> wait_for_next(const std::shared_ptr<BlockSource>& source);

   private:
    friend class FillTable;
    struct Attachment {
      FillPointer fill;
      size_t tag;
      CoverageMap blocks;  // Those of `fill` that this reader needs.
    };

    CoverageMap attach_locked(const format::ChunkRef& chunk, CoverageMap blocks, size_t tag,
                              const std::shared_ptr<BlockSource>& source) REQUIRES(table_.mutex_);

    FillTable& table_;
    const CallContext& context_;
    ConditionVariable fill_finished_;
    std::vector<Attachment> pending_;
    FillPointer delivered_;
  };

  struct Availability {
    uint64_t length = 0;      // Of the start of the range that either tier has.
    bool is_pending = false;  // The next block is being fetched.

    bool operator==(const Availability&) const = default;
  };
  // With kWaitForDisk, a prefetch does not evict blocks that wait for their write to the disk tier, unless that is
  // stuck.
  enum class Pacing { kNone, kWaitForDisk };

  FillTable(DiskCache& disk, uint64_t memory_size);
  // No Reader may exist.
  ~FillTable();

  // Returns `range` without a copy if one resident fill that has been read before holds all of it. Cheaper than a
  // Reader.
  std::optional<Buffer> read_resident_range(const format::ChunkRef& chunk, ByteRange range) EXCLUDES(mutex_);

  // Queues low-priority fills for the `blocks` that are not in memory. Drops them if the queue is full.
  void prefetch(const format::ChunkRef& chunk, CoverageMap blocks, const std::shared_ptr<BlockSource>& source,
                const std::stop_token& stop_token, Pacing pacing) EXCLUDES(mutex_);
  // Cancels the prefetches whose stop token is set, unless a reader waits for them.
  void cancel_stopped_prefetches() EXCLUDES(mutex_);

  // Cancels all fetches, waits until they have ended, and fails those that are requested later.
  void stop_fetches() EXCLUDES(mutex_);

  // Waits until either tier has the first block of `range`, but only for a fill with a ticket below `ticket`. Starts
  // no fill.
  Availability wait_for_blocks(const format::ChunkRef& chunk, ByteRange range, Ticket ticket, Deadline deadline)
      EXCLUDES(mutex_);
  // Includes what running fills have received so far.
  std::vector<format::VerifiedBlocks> find_resident_blocks(const format::ChunkRef& chunk, CoverageMap blocks)
      EXCLUDES(mutex_);

 private:
  std::span<const FillPointer> get_fills(const format::ChunkRef& chunk) const REQUIRES(mutex_);
  FillPointer create_fill(const format::ChunkRef& chunk, ByteRange range, const std::shared_ptr<BlockSource>& source,
                          FillList& queue) REQUIRES(mutex_);
  void move_fill(const FillPointer& fill, FillList* list) REQUIRES(mutex_);
  void remove_fill(FillPointer fill) REQUIRES(mutex_);
  void detach_reader(const FillPointer& fill, Reader* reader) REQUIRES(mutex_);
  void end_speculation(Fill& fill) REQUIRES(mutex_);

  void start_queued_fills() REQUIRES(mutex_);
  bool make_room_for_prefetch(const Fill& fill) REQUIRES(mutex_);
  bool evict_until_free(FillList& list, uint64_t size, Pacing pacing) REQUIRES(mutex_);
  void start_fill(FillPointer fill) REQUIRES(mutex_);
  void run_fill(const FillPointer& fill) EXCLUDES(mutex_);
  void publish_prefix(Fill& fill, format::VerifiedBlocks prefix) EXCLUDES(mutex_);
  Availability get_availability(const format::ChunkRef& chunk, ByteRange range, Ticket ticket) REQUIRES(mutex_);
  void notify_observers(const format::ChunkRef& chunk) REQUIRES(mutex_);
  void suspend_prefetches(Fill& timed_out_fill) EXCLUDES(mutex_);
  void adjust_prefetch_limit(const Fill& fill, bool has_succeeded) REQUIRES(mutex_);
  std::optional<CallContext> make_fetch_context(const Fill& fill, Duration prefetch_timeout) EXCLUDES(mutex_);
  void finish_fill(const FillPointer& fill, Result<format::VerifiedBlocks> result) EXCLUDES(mutex_);
  void write_to_disk(const std::weak_ptr<Fill>& weak_fill) EXCLUDES(mutex_);

  DiskCache& disk_;
  const uint64_t memory_size_;
  prometheus::Gauge& memory_gauge_;
  prometheus::Counter& prefetched_counter_;

  Mutex mutex_;  // Acquired before the locks of the disk tier's index and of the thread pools.
  std::unordered_map<format::ChunkRef, std::vector<FillPointer>, ChunkRefHasher> index_ GUARDED_BY(mutex_);
  // The callers of wait_for_blocks(). They do not keep a fill running.
  std::multimap<format::ChunkRef, ConditionVariable*> observers_ GUARDED_BY(mutex_);
  // Every indexed fill is in exactly one list, oldest first.
  FillList demand_queue_ GUARDED_BY(mutex_);
  FillList prefetch_queue_ GUARDED_BY(mutex_);
  FillList running_ GUARDED_BY(mutex_);
  FillList unread_ GUARDED_BY(mutex_);
  FillList recently_read_ GUARDED_BY(mutex_);
  uint64_t used_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t reported_bytes_ GUARDED_BY(mutex_) = 0;     // The part of memory_gauge_ that this table has added.
  uint64_t speculative_bytes_ GUARDED_BY(mutex_) = 0;  // Of running and resident prefetches with no reader so far.
  uint64_t running_prefetch_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t running_prefetch_limit_ GUARDED_BY(mutex_);
  size_t running_prefetch_count_ GUARDED_BY(mutex_) = 0;
  size_t running_demand_count_ GUARDED_BY(mutex_) = 0;
  size_t queued_write_count_ GUARDED_BY(mutex_) = 0;
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  ConditionVariable fetch_ended_;

  ThreadPool write_pool_;
  ThreadPool fetch_pool_;
};

}  // namespace sparsefs::cache
