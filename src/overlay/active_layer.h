#pragma once

#include <vector>

#include "overlay/dirty_range_map.h"

namespace sparsefs::overlay {

// The layer that receives a file's writes, and the statistics that decide when to seal it. Not thread-safe.
class ActiveLayer {
 public:
  void assign(ByteRange range, DirtyValue value, SteadyClock::time_point now);

  DirtyRangeMap take_ranges();
  // Like take_ranges(), but keeps the staged bytes of the last, incomplete chunk of each recent sequential run, which
  // the next write is likely to continue. Cutting it would make two short chunks that cannot match the base.
  DirtyRangeMap take_finished_ranges(uint32_t chunk_size);

  const DirtyRangeMap& ranges() const { return ranges_; }
  // Bytes staged since the last seal, overwritten ones included.
  uint64_t staged_bytes() const { return staged_bytes_; }
  SteadyClock::time_point first_update_time() const { return first_update_time_; }
  SteadyClock::time_point last_update_time() const { return last_update_time_; }

 private:
  DirtyRangeMap ranges_;
  uint64_t staged_bytes_ = 0;
  std::vector<uint64_t> run_ends_;  // Oldest first.
  SteadyClock::time_point first_update_time_;
  SteadyClock::time_point last_update_time_;
};

}  // namespace sparsefs::overlay
