#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <map>
#include <string>

#include "base/units.h"

namespace sparsefs {

// Process-wide metrics. Each getter creates the metric on first use and takes a lock, so keep the reference.
// `name` has no "sparsefs_" prefix and no "_total" suffix; the Prometheus output adds them.
prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, const prometheus::Labels& labels = {});
// Has buckets from 1 ms to about 4 minutes; `name` ends in "_seconds".
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels = {});

std::string format_prometheus_metrics();
// Returns each metric by `name`, summed over its labels. A histogram gives name_count and name_sum.
std::map<std::string, double> collect_metric_totals();

// Records its own lifetime in a latency histogram.
class ScopedTimer {
 public:
  explicit ScopedTimer(prometheus::Histogram& histogram) : histogram_(histogram) {}
  ~ScopedTimer() { histogram_.Observe(std::chrono::duration<double>(SteadyClock::now() - start_).count()); }

 private:
  prometheus::Histogram& histogram_;
  const SteadyClock::time_point start_ = SteadyClock::now();
};

}  // namespace sparsefs
