#include "simulator/scenario.h"

namespace sparsefs::simulator {

Scenario make_testbed_scenario() {
  return {.delta_count = 16,
          .period_seconds = 76,
          .warmup_cycle_count = 600,
          .measured_cycle_count = 600,
          .node_count = 96,
          .rack_count = 96,
          .host_link_gbit = 0.2,
          .node_link_gbit = 0.2,
          .disk_gib_per_second = 0.25,
          .encoding_gib_per_second = 0.125,
          .round_trip_seconds = 0.002,
          .link_efficiency = 0.995,
          .link_queue_seconds = 0.05,
          .segment_size = 60'000,
          .max_congestion_window = 4};
}

Scenario make_baseline_scenario() {
  constexpr double kPageFaultSeconds = 0.4;
  Scenario scenario = make_testbed_scenario();
  scenario.cycle_overhead_seconds += kPageFaultSeconds;
  scenario.data_fragment_count = 4;
  scenario.parity_fragment_count = 2;
  scenario.min_put_count = 4;
  scenario.has_send_window = scenario.has_alternates = scenario.has_down_list = false;
  return scenario;
}

}  // namespace sparsefs::simulator
