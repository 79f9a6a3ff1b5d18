#pragma once

#include <map>
#include <vector>

#include "base/range_map.h"
#include "cache/stride_detector.h"

namespace sparsefs::cache {

// Detects the sequential streams and the strided scans in the reads of one file and decides what to read ahead. Does no
// I/O; not thread-safe. journal/read-ahead.md explains the thresholds.
class ReadAheadPolicy {
 public:
  struct Decision {
    std::vector<ByteRange> prefetch_ranges;
    bool is_bulk = false;  // False for an isolated small read, for which latency matters most.
  };

  explicit ReadAheadPolicy(uint64_t max_window) : max_window_(max_window), strides_(max_window) {}

  // `is_mapped` means that the request may come from a page fault.
  Decision record_read(ByteRange request, uint64_t file_size, bool is_mapped);
  // A mapping may be that of an edit, whose runs of faults end like deltas.
  void expect_mapped_edits() { expects_mapped_edits_ = true; }
  // The next request at `range.offset` belongs to a call that reads all of `range`.
  void announce_read(ByteRange range);
  // Records a sequential read of `range` that record_read() has not seen.
  void add_stream(ByteRange range);
  bool is_read_ahead(ByteRange range) const { return unread_.overlaps(range); }

 private:
  struct Stream {
    uint64_t start = 0;
    uint64_t end = 0;           // Of the bytes read.
    uint64_t prefetch_end = 0;  // At least `end`.
    uint64_t call_end = 0;      // Of the last announced call.
    uint64_t read_bytes = 0;
    uint64_t request_count = 0;
    uint64_t last_request_index = 0;
    bool is_repeat = false;   // It reads `mapped_ranges_` again, so the page cache has lost them.
    bool is_strided = false;  // It skips most bytes, and `strides_` reads ahead in its place.
  };

  Stream& find_or_create_stream(ByteRange request, bool is_mapped);
  void extend_stream(Stream& stream, ByteRange request) const;
  // These return the offset up to which to read ahead, or 0.
  uint64_t find_call_end(const Stream& stream, uint64_t file_size) const;
  uint64_t find_window_end(const Stream& stream, ByteRange request, uint64_t file_size, bool is_mapped) const;
  uint64_t compute_window(const Stream& stream, ByteRange request, bool is_mapped) const;
  uint64_t predict_edit_length(const Stream& stream) const;
  uint64_t compute_fair_share() const;

  const uint64_t max_window_;
  StrideDetector strides_;
  bool expects_mapped_edits_ = false;
  std::vector<Stream> streams_;
  std::map<uint64_t, uint64_t> call_ends_;  // Of announced calls, by the offset of their next request.
  RangeSet unread_;                         // Read ahead, but not yet read.
  RangeSet mapped_ranges_;                  // Read for a mapping, so probably in the page cache.
  uint64_t request_count_ = 0;
  uint64_t read_bytes_ = 0;
};

}  // namespace sparsefs::cache
