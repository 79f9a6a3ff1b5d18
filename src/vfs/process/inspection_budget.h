#pragma once

#include <algorithm>

#include "base/call_context.h"

namespace sparsefs::vfs {

// A token bucket that limits repeated reads of /proc to an eighth of the elapsed time, after a burst of 250 ms. Not
// thread-safe.
class InspectionBudget {
 public:
  bool is_exhausted(SteadyClock::time_point now) const { return refill_time_ > now + kTimeDivisor * kBurstDuration; }
  void record_inspection(SteadyClock::time_point start_time, SteadyClock::time_point end_time) {
    refill_time_ = std::max(refill_time_, start_time) + kTimeDivisor * (end_time - start_time);
  }

 private:
  static constexpr int kTimeDivisor = 8;
  static constexpr Duration kBurstDuration{250};

  SteadyClock::time_point refill_time_;  // When the bucket is full again.
};

}  // namespace sparsefs::vfs
