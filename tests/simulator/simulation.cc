#include "simulator/simulation.h"

#include <utility>

#include "base/result.h"

namespace sparsefs::simulator {

void Simulation::schedule_at(TimePoint time, Callback callback) {
  CHECK(time >= now());
  if (free_indexes_.empty()) {
    free_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  callbacks_[free_indexes_.back()] = std::move(callback);
  events_.emplace(time.time_since_epoch().count(), free_indexes_.back());
  free_indexes_.pop_back();
}

void Simulation::run_next_event() {
  const auto [ticks, index] = events_.top();
  events_.pop();
  clock_.advance(TimePoint(SteadyClock::duration(ticks)) - now());
  free_indexes_.push_back(index);
  std::exchange(callbacks_[index], nullptr)();
}

SteadyClock::duration Simulation::draw_exponential_delay(double mean_seconds) {
  return to_duration(mean_seconds * std::exponential_distribution<double>()(random_));
}

}  // namespace sparsefs::simulator
