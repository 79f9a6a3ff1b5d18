#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <stop_token>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace sparsefs::workload {

using Json = nlohmann::ordered_json;

class Stopwatch {
 public:
  double get_seconds() const { return std::chrono::duration<double>(SteadyClock::now() - start_).count(); }
  int64_t get_microseconds() const { return (SteadyClock::now() - start_) / std::chrono::microseconds(1); }

 private:
  SteadyClock::time_point start_ = SteadyClock::now();
};

double get_unix_time();
// Fails with kCancelled on a stop request, also if `seconds` is not positive.
Status sleep_for_seconds(double seconds, const std::stop_token& stop_token);

// Returns the nearest-rank p50, p99 and max of `samples`, which is not empty.
Json summarize_samples(std::vector<double> samples);

// Measures the network traffic of the mount that holds `directory`. Other filesystems yield no figures.
class TrafficMeter {
 public:
  explicit TrafficMeter(std::filesystem::path directory);
  // Adds the traffic since construction to `record`.
  void add_traffic(Json& record) const;
  // Returns the increase since construction of each metric that has changed.
  Json get_metric_increases() const;

 private:
  std::filesystem::path directory_;
  Result<nlohmann::json> initial_counters_;
};

// Prints `record` to stdout as one line of JSON, or as text with units.
void print_record(const Json& record, bool is_json);
// Prints the scalar fields of `record` to stderr.
void print_progress(std::string_view label, const Json& record);

}  // namespace sparsefs::workload
