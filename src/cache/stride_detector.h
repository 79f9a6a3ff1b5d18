#pragma once

#include <optional>
#include <vector>

#include "base/units.h"

namespace sparsefs::cache {

// Detects the scans of one file that read records at a constant distance, forwards or backwards, and decides what to
// read ahead for them. A record is a run of consecutive requests. Does no I/O; not thread-safe.
class StrideDetector {
 public:
  explicit StrideDetector(uint64_t max_window) : max_window_(max_window) {}

  // Returns the ranges to read ahead, in the order of their use, or nothing unless `request` starts a record of a scan.
  // Without `may_start_scan`, it can only continue one.
  std::optional<std::vector<ByteRange>> record_read(ByteRange request, uint64_t file_size, bool may_start_scan);

 private:
  struct Scan {
    int64_t first_offset = 0;
    int64_t offset = 0;  // Of the furthest record.
    int64_t step_count = 0;
    uint64_t record_length = 0;
    bool has_jitter = false;
    int64_t prefetched_step_count = 0;
    uint64_t last_record_index = 0;

    double get_stride() const { return static_cast<double>(offset - first_offset) / static_cast<double>(step_count); }
  };

  Scan* continue_scan(int64_t offset);
  Scan* start_scan(int64_t offset);
  const ByteRange* find_record(int64_t offset, int64_t tolerance) const;
  std::vector<ByteRange> plan_prefetch(Scan& scan, uint64_t file_size) const;

  const uint64_t max_window_;
  std::vector<ByteRange> records_;  // The most recent, oldest first.
  std::vector<Scan> scans_;
  uint64_t record_count_ = 0;
};

}  // namespace sparsefs::cache
