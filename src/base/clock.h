#pragma once

#include <stop_token>

#include "base/units.h"

namespace sparsefs {

// The source of time for logic with timeouts, so that its tests need not sleep. Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;

  virtual SteadyClock::time_point now() const = 0;
  // Returns false, early, if a stop is requested.
  virtual bool sleep_for(SteadyClock::duration duration, const std::stop_token& stop_token) = 0;
};

Clock& get_system_clock();

}  // namespace sparsefs
