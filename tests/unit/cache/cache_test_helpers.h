#pragma once

#include <gtest/gtest.h>

#include <thread>

#include "base/metrics.h"
#include "net/http_fixture.h"
#include "support/faulty_chunk_store.h"
#include "support/random_chunk.h"

namespace sparsefs::cache {

inline void wait_until(const std::function<bool()>& condition) {
  const Deadline deadline = net::make_test_context().deadline;
  while (!condition()) {
    if (SteadyClock::now() > deadline) throw std::runtime_error("timed out waiting for a condition");
    std::this_thread::sleep_for(Duration(1));
  }
}

inline double get_metric(const std::string& name) { return collect_metric_totals()[name]; }

}  // namespace sparsefs::cache
