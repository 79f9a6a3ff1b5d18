#include "simulator/report.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <functional>

namespace sparsefs::simulator {
namespace {

double compute_quantile(std::vector<CycleResult> cycles, double quantile, auto projection) {
  const auto position = cycles.begin() + std::lround(std::ceil(quantile * cycles.size())) - 1;
  std::ranges::nth_element(cycles, position, {}, projection);
  return std::invoke(projection, *position);
}

}  // namespace

double Report::compute_seconds(double quantile) const {
  return compute_quantile(cycles, quantile, &CycleResult::seconds);
}

double Report::compute_link_ratio(double quantile) const {
  return compute_quantile(cycles, quantile, &CycleResult::get_link_ratio);
}

std::string Report::format_summary() const {
  return std::format(
      "cycles={} load={:.2f} p50={:.2f}s p99={:.2f}s max={:.2f}s p50_ratio={:.2f} p99_ratio={:.2f} "
      "attempted_over_stored={:.3f} chunks={} unsafe_chunks={} rack_dependent_chunks={}",
      cycles.size(), store_load, compute_seconds(0.5), compute_seconds(0.99), compute_seconds(1),
      compute_link_ratio(0.5), compute_link_ratio(0.99),
      static_cast<double>(counters.attempted_bytes) / counters.stored_bytes, counters.chunk_count,
      counters.unsafe_chunk_count, counters.rack_dependent_chunk_count);
}

}  // namespace sparsefs::simulator
