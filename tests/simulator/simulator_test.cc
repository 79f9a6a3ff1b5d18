// Short simulations that guard against a collapse of the put path. All times are simulated, so the results do not
// depend on the speed of the machine.

#include <gtest/gtest.h>

#include "simulator/distribution.h"
#include "simulator/fleet.h"

namespace sparsefs::simulator {
namespace {

// Cycles of 0.4 GiB that take about a second, and load the store to 65%.
Scenario make_small_scenario() {
  return {.host_count = 8,
          .delta_count = 48,
          .period_seconds = 2,
          .warmup_cycle_count = 4,
          .measured_cycle_count = 8,
          .node_count = 30,
          .host_link_gbit = 4,
          .node_link_gbit = 4,
          .disk_gib_per_second = 0.106};
}

Report simulate_and_audit(const Scenario& scenario) {
  Report report = simulate_fleet(scenario);
  std::cout << report.format_summary() << '\n';
  EXPECT_GT(report.counters.chunk_count, 0);
  EXPECT_EQ(report.counters.unsafe_chunk_count, 0);
  return report;
}

TEST(SimulatorTest, ResultDependsOnlyOnTheScenario) {
  Scenario scenario = make_testbed_scenario();
  scenario.host_count = scenario.measured_cycle_count = scenario.delta_count = 2;
  scenario.warmup_cycle_count = 0;
  scenario.fault = Fault::kTwoNodes;
  const Report report = simulate_fleet(scenario);
  EXPECT_EQ(simulate_fleet(scenario), report);
  ++scenario.seed;
  EXPECT_NE(simulate_fleet(scenario), report);
}

TEST(SimulatorTest, NewMountFillsAFastLink) {
  for (const double gbit : {25, 100}) {
    const Report report = simulate_and_audit({.host_count = 1,
                                              .delta_count = 400,
                                              .warmup_cycle_count = 0,
                                              .measured_cycle_count = 1,
                                              .node_count = 30,
                                              .host_link_gbit = gbit,
                                              .cycle_overhead_seconds = 0});
    EXPECT_LT(report.compute_link_ratio(1), 1.25) << gbit;
  }
}

TEST(SimulatorTest, AlternatesAbsorbUnevenNodes) {
  Scenario scenario = make_small_scenario();
  scenario.fault = Fault::kUnevenNodes;
  const Report report = simulate_and_audit(scenario);
  EXPECT_LT(report.compute_link_ratio(1), 1.6);
  EXPECT_EQ(report.counters.rack_dependent_chunk_count, 0);
  scenario.has_alternates = false;
  EXPECT_GT(simulate_and_audit(scenario).compute_link_ratio(1), report.compute_link_ratio(1));
}

TEST(SimulatorTest, RackLossDelaysNoCycleByATimeout) {
  Scenario scenario = make_small_scenario();
  scenario.fault = Fault::kRackLoss;
  scenario.start_pattern = StartPattern::kRandom;
  scenario.stored_ratio = kBf16StoredRatio;
  const Report report = simulate_and_audit(scenario);
  EXPECT_LT(report.compute_seconds(1), 3.5);
  EXPECT_EQ(report.counters.rack_dependent_chunk_count, 0);
}

TEST(SimulatorTest, DownListKeepsNewHostsFromALostRack) {
  Scenario scenario = make_small_scenario();
  scenario.fault = Fault::kRackRebuild;
  scenario.period_seconds = 24;
  scenario.warmup_cycle_count = 1;
  scenario.measured_cycle_count = 2;
  scenario.delta_count = 4;
  scenario.host_link_gbit = 25;
  scenario.cycle_overhead_seconds = 0;
  constexpr double kMinHedgeDelaySeconds = 0.1;
  EXPECT_LT(simulate_and_audit(scenario).compute_seconds(1), kMinHedgeDelaySeconds);
  scenario.has_down_list = false;
  EXPECT_GT(simulate_and_audit(scenario).compute_seconds(1), kMinHedgeDelaySeconds);
}

TEST(SimulatorTest, SimultaneousStartsKeepTheDisksBusy) {
  Scenario scenario = make_small_scenario();
  scenario.start_pattern = StartPattern::kSimultaneous;
  scenario.host_count = scenario.measured_cycle_count = 48;
  scenario.warmup_cycle_count = 0;
  scenario.delta_count = 10;
  scenario.period_seconds = 30;
  scenario.disk_gib_per_second = 0.04;
  const Report report = simulate_and_audit(scenario);
  EXPECT_LT(report.compute_seconds(1), 1.25 * report.store_load * scenario.period_seconds);
  EXPECT_LT(report.counters.attempted_bytes, 1.05 * report.counters.stored_bytes);
}

TEST(SimulatorTest, SendWindowPreventsTheTailOfRetransmissionTimeouts) {
  Scenario scenario = make_testbed_scenario();
  scenario.host_count = scenario.measured_cycle_count = 6;
  scenario.warmup_cycle_count = 0;
  scenario.node_count = scenario.rack_count = 32;
  scenario.delta_count = 8;
  EXPECT_LT(simulate_and_audit(scenario).compute_link_ratio(1), 1.2);
  scenario.has_send_window = false;
  EXPECT_GT(simulate_and_audit(scenario).compute_link_ratio(1), 1.4);
}

TEST(SimulatorTest, RevisionReachesAFleetWithCyclesAndAFrozenHost) {
  DistributionScenario scenario{.fleet = {.host_count = 100, .host_link_gbit = 10}, .chunk_count = 1000};
  scenario.frozen_host_count = 1;
  const DistributionReport report = simulate_distribution(scenario);
  std::cout << report.format_summary() << '\n';
  EXPECT_LT(report.slowest_seconds, 2 * report.link_seconds);
  EXPECT_LT(report.store_copies, 1.2);
  EXPECT_LT(report.max_upload_copies, 1.3);
}

}  // namespace
}  // namespace sparsefs::simulator
