#include "simulator/fleet.h"

#include "simulator/host.h"

namespace sparsefs::simulator {
namespace {

constexpr size_t kMaxExtraPeriodCount = 3;

// Returns the index of the cycle at whose start the fault begins.
size_t get_fault_cycle(const Scenario& scenario) {
  if (scenario.fault == Fault::kRackLoss) return scenario.warmup_cycle_count + scenario.measured_cycle_count / 2;
  return scenario.fault == Fault::kTwoNodes ? scenario.warmup_cycle_count : 0;
}

double compute_store_load(const Scenario& scenario, std::span<const CycleResult> cycles) {
  double link_seconds = 0;
  for (const CycleResult& cycle : cycles) link_seconds += cycle.link_seconds / cycles.size();
  const double period_bytes = link_seconds * scenario.host_link_gbit * kBytesPerGbit * scenario.host_count;
  const double node_rate =
      std::min(scenario.node_link_gbit * kBytesPerGbit * scenario.link_efficiency, scenario.disk_gib_per_second * kGiB);
  return period_bytes / (scenario.period_seconds * node_rate * scenario.node_count);
}

class Fleet {
 public:
  explicit Fleet(const Scenario& scenario) : simulation_(scenario) {
    for (size_t index = 0; index < scenario.host_count; ++index) {
      hosts_.emplace_back(simulation_, cluster_, std::to_string(index), report_.counters);
    }
  }

  Report run_cycles() {
    const size_t max_cycle_count =
        scenario_.warmup_cycle_count + scenario_.measured_cycle_count + kMaxExtraPeriodCount * scenario_.host_count;
    start_next_cycle();
    while (report_.cycles.size() < scenario_.measured_cycle_count && cycle_count_ < max_cycle_count) {
      simulation_.run_next_event();
    }
    report_.store_load = compute_store_load(scenario_, report_.cycles);
    report_.cycles.resize(scenario_.measured_cycle_count, {std::numeric_limits<double>::infinity(), 1});
    return report_;
  }

 private:
  void start_next_cycle() {
    const size_t index = cycle_count_++;
    if (index == get_fault_cycle(scenario_)) cluster_.inject_fault(scenario_.fault);
    const bool is_measured =
        index >= scenario_.warmup_cycle_count && index - scenario_.warmup_cycle_count < scenario_.measured_cycle_count;
    hosts_[index % hosts_.size()].enqueue_cycle([this, is_measured](CycleResult result) {
      if (is_measured) report_.cycles.push_back(result);
    });
    simulation_.schedule_after(to_duration(draw_start_gap_seconds()), [this] { start_next_cycle(); });
  }

  double draw_start_gap_seconds() {
    if (scenario_.start_pattern == StartPattern::kSimultaneous) {
      return cycle_count_ % hosts_.size() == 0 ? scenario_.period_seconds : 0;
    }
    const double mean_seconds = scenario_.period_seconds / hosts_.size();
    if (scenario_.start_pattern == StartPattern::kStaggered) return mean_seconds;
    return mean_seconds * std::exponential_distribution<double>()(start_random_);
  }

  Simulation simulation_;
  const Scenario& scenario_ = simulation_.scenario();
  // A generator of their own gives all scenarios with one seed the same start times.
  std::mt19937 start_random_{scenario_.seed};
  Cluster cluster_{simulation_};
  Report report_;
  std::deque<Host> hosts_;
  size_t cycle_count_ = 0;
};

}  // namespace

Report simulate_fleet(const Scenario& scenario) { return Fleet(scenario).run_cycles(); }

}  // namespace sparsefs::simulator
