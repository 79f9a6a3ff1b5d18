#pragma once

#include <atomic>

#include "base/clock.h"

namespace sparsefs {

// Time that passes only in advance() and sleep_for(), which returns at once. Thread-safe.
class ManualClock final : public Clock {
 public:
  SteadyClock::time_point now() const override { return SteadyClock::time_point(SteadyClock::duration(ticks_)); }
  bool sleep_for(SteadyClock::duration duration, const std::stop_token& stop_token) override {
    if (stop_token.stop_requested()) return false;
    advance(duration);
    return true;
  }
  void advance(SteadyClock::duration duration) { ticks_ += duration.count(); }

 private:
  // Not zero, so that a default time point is in the past, as it is on the system clock.
  std::atomic<SteadyClock::rep> ticks_ = SteadyClock::duration(std::chrono::hours(24)).count();
};

}  // namespace sparsefs
