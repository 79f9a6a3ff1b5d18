#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

namespace sparsefs::simulator {

enum class StartPattern {
  kStaggered,
  kRandom,  // A Poisson process.
  kSimultaneous,
};

enum class Fault {
  kNone,
  kUnevenNodes,  // Every third disk has a third of the rate of the others. The total rate stays the same.
  kRackLoss,     // One rack drops all packets, from the start of the median measured cycle.
  kRackRebuild,  // One rack is lost before the warm-up, and repair takes a tenth of every other link and disk.
  kTwoNodes,     // One node freezes and another keeps a tenth of its link, from the start of the first measured cycle.
};

// Stored bytes per written byte of pretrained bf16 weights.
inline constexpr double kBf16StoredRatio = 0.68;

// The inputs of one simulation. The defaults are the target fleet of docs/sizing.md.
struct Scenario {
  uint64_t seed = 1;

  size_t host_count = 600;
  size_t delta_count = 3012;  // Per cycle, of 1 to 16 MiB each.
  double stored_ratio = 1;
  double period_seconds = 180;
  StartPattern start_pattern = StartPattern::kStaggered;
  // Cycles are counted in the order of their starts. Later ones keep the load up until the measured ones have ended.
  size_t warmup_cycle_count = 40;
  size_t measured_cycle_count = 100;

  size_t node_count = 100;
  size_t rack_count = 10;
  Fault fault = Fault::kNone;

  double host_link_gbit = 25;
  double node_link_gbit = 25;
  double disk_gib_per_second = 1.55;
  double encoding_gib_per_second = 16;   // The rate at which a host writes, hashes and encodes chunks.
  double cycle_overhead_seconds = 0.15;  // For open, the upload of the tree, and the commit.
  double sync_seconds = 0.002;
  double reply_jitter_seconds = 0.003;  // The mean of an exponential delay of each reply.

  double round_trip_seconds = 0.0002;
  double link_efficiency = 0.95;  // The share of a link's rate that carries payload.
  // A link drops a segment that would wait longer.
  double link_queue_seconds = std::numeric_limits<double>::infinity();
  uint32_t segment_size = 400'000;
  uint32_t max_congestion_window = 1;  // In segments.

  uint8_t data_fragment_count = 12;
  uint8_t parity_fragment_count = 3;
  size_t min_put_count = 0;  // 0 selects the product's value.
  bool has_send_window = true;
  bool has_alternates = true;
  bool has_down_list = true;
};

// The one-core machines with 200 Mbit/s links against which the simulator is calibrated (journal/fleet-simulator.md).
Scenario make_testbed_scenario();
// The same machines with the code and the policies of release 0.2.0.
Scenario make_baseline_scenario();

}  // namespace sparsefs::simulator
