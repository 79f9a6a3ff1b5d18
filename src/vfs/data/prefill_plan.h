#pragma once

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
  bool has_work() const;
  // Returns the next whole pages to load. Requires has_work().
  ByteRange take_range();
  // `bytes` are those of a range that was taken. Keeps its marker, and returns the part to store, which may be empty.
  ByteRange record_load(uint64_t offset, ByteSpan bytes);

 private:
  uint64_t estimate_unread_bytes() const { return markers_.size() * options_.marker_interval; }
  uint64_t estimate_read_bytes() const;

  const PrefillOptions options_;
  const uint64_t file_size_;
  uint64_t sequential_bytes_ = 0;  // Of the requests that ended a run.
  RangeSet requested_;
  RangeSet loaded_;   // Requested or taken.
  RangeSet pending_;  // To be taken. Disjoint from `loaded_`.
  std::map<uint64_t, Buffer> markers_;
};

}  // namespace sparsefs::vfs
