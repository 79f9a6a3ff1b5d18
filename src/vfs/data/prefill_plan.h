#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/buffer.h"
#include "base/range_map.h"
#include "vfs/options.h"

namespace sparsefs::vfs {

// Decides which pages of one file to put into the page cache before they are requested. The kernel does not report the
// use of a cached page, so one page in each `marker_interval` is left out: the request for such a marker shows where
// the reader is. Does no I/O; not thread-safe.
class PrefillPlan {
 public:
  PrefillPlan(const PrefillOptions& options, uint64_t file_size) : options_(options), file_size_(file_size) {}

  // The kernel has asked for `request`. Returns its bytes if it is a marker.
  std::optional<Buffer> record_request(ByteRange request, bool is_mapped);
  // A loader will probably read the file from `offset` on. Only the first call has an effect.
  void expect_load(uint64_t offset);
  uint64_t get_file_size() const { return file_size_; }
  bool is_load_expected() const { return is_load_expected_; }
  // Schedules pages until `window` bytes wait for take_range() or the budget is used up, and returns them.
  std::vector<ByteRange> schedule_ranges(uint64_t window);
  bool has_work() const { return !scheduled_.empty(); }
  // Returns the whole pages that were scheduled first. Requires has_work().
  ByteRange take_range();
  // `bytes` are those of a range that was taken. Keeps its marker, and returns the part to store, which may be empty.
  ByteRange record_load(uint64_t offset, ByteSpan bytes);
  // Leaves only offsets in the plan, which are harmless if the file changes.
  void discard_marker_bytes();

 private:
  bool ends_run(ByteRange request, uint64_t run_length) const;
  void add_candidates(uint64_t begin, uint64_t end);
  uint64_t estimate_unread_bytes() const { return markers_.size() * options_.marker_interval; }
  uint64_t estimate_read_bytes() const;

  const PrefillOptions options_;
  const uint64_t file_size_;
  uint64_t sequential_bytes_ = 0;  // Of the requests that ended a short run.
  uint64_t reader_offset_ = 0;     // The end of the last request of a scan.
  bool is_load_expected_ = false;
  RangeSet requested_;
  // These three sets are disjoint.
  RangeSet candidates_;
  RangeSet scheduled_;
  RangeSet loaded_;                       // Requested or taken.
  std::deque<ByteRange> schedule_order_;  // Covers `scheduled_`.
  std::map<uint64_t, Buffer> markers_;
};

}  // namespace sparsefs::vfs
