#include <CLI/CLI.hpp>
#include <iostream>

#include "simulator/distribution.h"
#include "simulator/fleet.h"

namespace sparsefs::simulator {
namespace {

template <typename Value>
void add_choice(CLI::App& app, const std::string& name, Value& value, const std::map<std::string, Value>& choices) {
  app.add_option_function<std::string>(name, [&value, choices](const std::string& key) { value = choices.at(key); })
      ->check(CLI::IsMember(choices));
}

// CLI11 applies options in the order of their definition, so the others override --preset.
void add_options(CLI::App& app, Scenario& scenario) {
  add_choice(app, "--preset", scenario,
             {{"target", {}}, {"testbed", make_testbed_scenario()}, {"baseline", make_baseline_scenario()}});
  add_choice(app, "--data", scenario.stored_ratio, {{"random", 1.0}, {"bf16", kBf16StoredRatio}});
  add_choice(app, "--starts", scenario.start_pattern,
             {{"staggered", StartPattern::kStaggered},
              {"random", StartPattern::kRandom},
              {"simultaneous", StartPattern::kSimultaneous}});
  add_choice(app, "--fault", scenario.fault,
             {{"none", Fault::kNone},
              {"uneven-nodes", Fault::kUnevenNodes},
              {"rack-loss", Fault::kRackLoss},
              {"rack-rebuild", Fault::kRackRebuild},
              {"two-nodes", Fault::kTwoNodes}});
  const auto add_positive = [&](const char* name, auto& value) {
    app.add_option(name, value)->check(CLI::PositiveNumber.description(""))->capture_default_str();
  };
  add_positive("--seed", scenario.seed);
  add_positive("--hosts", scenario.host_count);
  add_positive("--deltas", scenario.delta_count);
  add_positive("--period-seconds", scenario.period_seconds);
  app.add_option("--warmup-cycles", scenario.warmup_cycle_count)->capture_default_str();
  add_positive("--cycles", scenario.measured_cycle_count);
  add_positive("--nodes", scenario.node_count);
  add_positive("--racks", scenario.rack_count);
  add_positive("--host-gbit", scenario.host_link_gbit);
  add_positive("--node-gbit", scenario.node_link_gbit);
  add_positive("--disk-gib-per-second", scenario.disk_gib_per_second);
  add_positive("--encoding-gib-per-second", scenario.encoding_gib_per_second);
  add_positive("--cycle-overhead-seconds", scenario.cycle_overhead_seconds);
  add_positive("--reply-jitter-seconds", scenario.reply_jitter_seconds);
  add_positive("--round-trip-seconds", scenario.round_trip_seconds);
  add_positive("--link-queue-seconds", scenario.link_queue_seconds);
  add_positive("--segment-size", scenario.segment_size);
  add_positive("--congestion-window", scenario.max_congestion_window);
  add_positive("--min-puts", scenario.min_put_count);
  app.add_option("--data-fragments", scenario.data_fragment_count)->check(CLI::Range(1, 16));
  app.add_option("--parity-fragments", scenario.parity_fragment_count)->check(CLI::Range(0, 8));
  app.add_option("--send-window", scenario.has_send_window);
  app.add_option("--alternates", scenario.has_alternates);
  app.add_option("--down-list", scenario.has_down_list);
}

void add_distribution_options(CLI::App& app, DistributionScenario& scenario) {
  const auto add_option = [&](const char* name, auto& value, const CLI::Validator& validator = CLI::PositiveNumber) {
    app.add_option(name, value)->check(CLI::Validator(validator).description(""))->capture_default_str();
  };
  add_option("--seed", scenario.fleet.seed);
  add_option("--hosts", scenario.fleet.host_count);
  add_option("--host-gbit", scenario.fleet.host_link_gbit);
  add_option("--chunks", scenario.chunk_count);
  add_option("--fetches", scenario.fetch_count);
  add_option("--receive-gib-per-second", scenario.receive_gib_per_second);
  add_option("--hop-seconds", scenario.hop_seconds);
  add_option("--lookup-seconds", scenario.lookup_seconds);
  add_option("--cycle-seconds", scenario.cycle_seconds, CLI::NonNegativeNumber);
  add_option("--frozen-hosts", scenario.frozen_host_count, CLI::NonNegativeNumber);
}

}  // namespace
}  // namespace sparsefs::simulator

int main(int argument_count, char** arguments) {
  CLI::App app("Simulates the write cycles of a fleet. tests/simulator/scenario.h describes the parameters.");
  sparsefs::simulator::Scenario scenario;
  sparsefs::simulator::add_options(app, scenario);
  sparsefs::simulator::DistributionScenario distribution;
  CLI::App& reads = *app.add_subcommand("reads", "Simulates the distribution of a revision instead (distribution.h)");
  sparsefs::simulator::add_distribution_options(reads, distribution);
  CLI11_PARSE(app, argument_count, arguments);
  std::cout << (reads ? simulate_distribution(distribution).format_summary()
                      : simulate_fleet(scenario).format_summary())
            << '\n';
}
