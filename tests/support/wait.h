#pragma once

#include <algorithm>
#include <format>
#include <functional>
#include <source_location>
#include <stdexcept>
#include <thread>

#include "base/units.h"

namespace sparsefs {

// Polls `predicate`. After `timeout` it throws, which fails the test.
inline void wait_until(const std::function<bool()>& predicate, Duration timeout = std::chrono::minutes(1),
                       std::source_location caller = std::source_location::current()) {
  const Deadline deadline = make_deadline(timeout);
  for (Duration interval(1); !predicate(); interval = std::min(interval + Duration(1), Duration(10))) {
    if (SteadyClock::now() >= deadline) {
      throw std::runtime_error(std::format("timeout in wait_until at {}:{}", caller.file_name(), caller.line()));
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace sparsefs
