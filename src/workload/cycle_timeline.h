#pragma once

#include <thread>

#include "workload/measure.h"

namespace sparsefs::workload {

// Records when each phase of one cycle ended, and samples the resources that the host used meanwhile.
// `python -m bench merge-fleet --timeline` evaluates the result. All times are microseconds since construction.
class CycleTimeline {
 public:
  // Samples nothing if `mount_pid` is 0.
  explicit CycleTimeline(pid_t mount_pid);

  void end_phase(const char* name) { phase_ends_[name] = stopwatch_.get_microseconds(); }
  // Ends the sampling. Fails if the counters of `mount_pid` could not be read.
  Result<Json> finish();

 private:
  // Cumulative counters. The disks are those of the machine, and the interfaces those of the mount's network namespace.
  struct Sample {
    int64_t time = 0;
    int64_t mount_cpu_time = 0;
    int64_t generator_cpu_time = 0;
    int64_t disk_busy_time = 0;
    int64_t sent_bytes = 0;
  };

  Status add_sample();
  Status sample_until_stopped(const std::stop_token& stop_token);

  const pid_t mount_pid_;
  const Stopwatch stopwatch_;
  std::vector<std::filesystem::path> disk_stat_paths_;
  Json phase_ends_ = Json::object();
  // These belong to `sampler_` until it is joined.
  std::vector<Sample> samples_;
  Status status_;
  std::jthread sampler_;
};

}  // namespace sparsefs::workload
