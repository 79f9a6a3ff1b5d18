#pragma once

#include <atomic>

#include "overlay/options.h"

namespace sparsefs::overlay {

// The range counts at which a file acts.
struct RangeLimits {
  size_t seal_count = 0;         // Of the active layer.
  size_t fold_count = 0;         // Of the uploaded ranges.
  size_t wait_count = SIZE_MAX;  // Of all its layers: writers wait.
};

// Divides OverlayOptions::write_memory_size among the files of a mount. Under pressure each file with ranges gets an
// equal share, so a file that cannot drain stops only its own writers. Thread-safe.
class MemoryBudget {
 public:
  // A node of a DirtyRangeMap, and its piece of a ChunkPlan.
  static constexpr uint64_t kBytesPerRange = 176;

  // One file's part of the total. Not thread-safe.
  class Account {
   public:
    explicit Account(MemoryBudget& budget) : budget_(budget) {}
    ~Account() { set_range_count(0); }
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;

    void set_range_count(size_t range_count);

   private:
    MemoryBudget& budget_;
    size_t range_count_ = 0;
  };

  explicit MemoryBudget(const OverlayOptions& options);

  RangeLimits get_limits() const;
  uint64_t get_used_bytes() const { return range_count_ * kBytesPerRange; }

 private:
  const RangeLimits default_limits_;
  const size_t max_range_count_;
  std::atomic<size_t> range_count_ = 0;
  std::atomic<size_t> file_count_ = 0;  // Accounts with ranges.
};

}  // namespace sparsefs::overlay
