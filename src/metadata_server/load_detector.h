#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"

namespace sparsefs::metadata_server {

// Tells a leader that is slow because of its clients from one that pauses: it uses CPU time. Its successor would get
// the same clients, and the election would add to their wait. No I/O. Not thread-safe.
class LoadDetector {
 public:
  static constexpr double kMinLoadedCoreCount = 0.75;
  static constexpr Duration kMinSampleInterval{500};
  // How long a slow reply and a measurement of the load count.
  static constexpr Duration kRetention = std::chrono::seconds(10);

  void record_slow_reply(SteadyClock::time_point now) { sampling_end_time_ = now + kRetention; }
  // A leader that answers promptly is not sampled, and so is never loaded.
  bool needs_sample(SteadyClock::time_point now) const;
  // `metrics` is the text of the leader's /metrics.
  void add_sample(std::string_view metrics, SteadyClock::time_point now);
  // The load stays, because it moves to the new leader.
  void record_leader_change() { last_sample_.reset(); }
  bool is_loaded(SteadyClock::time_point now) const { return now < load_end_time_; }

 private:
  struct Sample {
    double cpu_seconds = 0;
    SteadyClock::time_point time;
  };

  std::optional<Sample> last_sample_;
  SteadyClock::time_point sampling_end_time_;
  SteadyClock::time_point load_end_time_;
};

}  // namespace sparsefs::metadata_server
