#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace sparsefs::model {

struct ScenarioResult {
  std::optional<std::string> failure;  // The violated rule, the settings and the trace.
  size_t step_count = 0;
  size_t commit_count = 0;
  size_t draft_count = 0;
};

// Draws limits, faults and system calls from `seed`, and runs them on two or three hosts against the model. Background
// threads and timeouts are real, so two runs of a seed can differ.
ScenarioResult run_scenario(uint64_t seed);

}  // namespace sparsefs::model
