#pragma once

#include <functional>
#include <queue>
#include <random>

#include "simulator/scenario.h"
#include "support/manual_clock.h"

namespace sparsefs::simulator {

using TimePoint = SteadyClock::time_point;

inline double to_seconds(SteadyClock::duration duration) { return std::chrono::duration<double>(duration).count(); }
inline SteadyClock::duration to_duration(double seconds) {
  return std::chrono::duration_cast<SteadyClock::duration>(std::chrono::duration<double>(seconds));
}

// The clock, the event queue and the random numbers of one run, which are a function of its scenario.
class Simulation {
 public:
  using Callback = std::move_only_function<void()>;

  explicit Simulation(const Scenario& scenario) : scenario_(scenario), random_(scenario.seed) {}

  void schedule_at(TimePoint time, Callback callback);
  void schedule_after(SteadyClock::duration delay, Callback callback) {
    schedule_at(now() + delay, std::move(callback));
  }
  // Advances the clock to the earliest event, which must exist, and runs it.
  void run_next_event();

  uint64_t draw_integer(uint64_t count) { return random_() % count; }
  SteadyClock::duration draw_exponential_delay(double mean_seconds);
  // Varies, because with a constant delay the same connections would win every free slot of a full queue.
  SteadyClock::duration draw_one_way_delay() { return to_duration(scenario_.round_trip_seconds * delay_(random_)); }

  TimePoint now() const { return clock_.now(); }
  const Clock& clock() const { return clock_; }
  const Scenario& scenario() const { return scenario_; }

 private:
  using Event = std::pair<SteadyClock::rep, size_t>;  // The time, and an index in `callbacks_`.

  const Scenario scenario_;
  ManualClock clock_;  // Outlives the objects that `callbacks_` keep alive.
  std::mt19937_64 random_;
  std::uniform_real_distribution<double> delay_{0.25, 0.75};
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_indexes_;
};

}  // namespace sparsefs::simulator
