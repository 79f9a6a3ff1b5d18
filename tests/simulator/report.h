#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace sparsefs::simulator {

struct CycleResult {
  double seconds = 0;       // From the scheduled start. Infinite if the cycle did not end within the simulation.
  double link_seconds = 0;  // The size of its fragments, over the nominal rate of the host's link.

  double get_link_ratio() const { return seconds / link_seconds; }
  bool operator==(const CycleResult&) const = default;
};

// Of the puts of all cycles, measured or not.
struct PutCounters {
  uint64_t chunk_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t attempted_bytes = 0;  // With hedges and retries.
  // Acknowledged chunks that would not survive the loss of any m nodes. The product promises that there are none.
  uint64_t unsafe_chunk_count = 0;
  // Acknowledged chunks with more than m fragments in one rack, which repair must move.
  uint64_t rack_dependent_chunk_count = 0;

  bool operator==(const PutCounters&) const = default;
};

struct Report {
  std::vector<CycleResult> cycles;  // The measured ones.
  PutCounters counters;
  double store_load = 0;  // The offered bytes, over what the links and disks of all nodes take without a fault.

  // Both use the nearest rank. `quantile` is in (0, 1].
  double compute_seconds(double quantile) const;
  double compute_link_ratio(double quantile) const;
  std::string format_summary() const;
  bool operator==(const Report&) const = default;
};

}  // namespace sparsefs::simulator
