#pragma once

#include <gtest/gtest.h>

#include <thread>

#include "base/metrics.h"
#include "net/http_fixture.h"
#include "support/faulty_chunk_store.h"
#include "support/random_chunk.h"
#include "support/wait.h"

namespace sparsefs::cache {

inline double get_metric(const std::string& name) { return collect_metric_totals()[name]; }

}  // namespace sparsefs::cache
