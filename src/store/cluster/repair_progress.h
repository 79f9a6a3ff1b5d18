#pragma once

#include "base/clock.h"
#include "store/cluster/protocol.h"

namespace sparsefs::store {

// Publishes the progress of one scan of a repair pass, as metrics and as text for the log. Not thread-safe.
class RepairProgress {
 public:
  static constexpr Duration kReportInterval = std::chrono::seconds(30);

  // The scan examines `group_count` placement groups. `max_spare_count` is that of its RepairRequest.
  RepairProgress(const Clock& clock, size_t group_count, int max_spare_count);
  ~RepairProgress();
  RepairProgress(const RepairProgress&) = delete;
  RepairProgress& operator=(const RepairProgress&) = delete;

  void record_reply(size_t finished_group_count, const RepairResult& result);
  // Returns a line for the log once in each kReportInterval.
  std::optional<std::string> format_report_if_due(size_t busy_worker_count);

  const RepairResult& get_result() const { return result_; }

 private:
  const Clock& clock_;
  const size_t group_count_;
  const int max_spare_count_;
  const SteadyClock::time_point start_time_ = clock_.now();
  SteadyClock::time_point report_time_ = start_time_;
  size_t finished_group_count_ = 0;
  RepairResult result_;
};

}  // namespace sparsefs::store
