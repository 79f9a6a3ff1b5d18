#include "store/cluster/repair_progress.h"

#include "base/metrics.h"
#include "store/cluster/cluster_maintenance.h"

namespace sparsefs::store {
namespace {

void set_remaining_group_count(size_t count) {
  get_gauge("repair_remaining_groups", "Placement groups that the running repair scan has not finished").Set(count);
}

}  // namespace

RepairProgress::RepairProgress(const Clock& clock, size_t group_count, int max_spare_count)
    : clock_(clock), group_count_(group_count), max_spare_count_(max_spare_count) {
  record_reply(0, {});
}

RepairProgress::~RepairProgress() { set_remaining_group_count(0); }

void RepairProgress::record_reply(size_t finished_group_count, const RepairResult& result) {
  finished_group_count_ += finished_group_count;
  add_repair_result(result_, result);
  set_remaining_group_count(group_count_ - finished_group_count_);
  get_counter("repair_rebuilt_fragments", "Missing or damaged fragments that repair rebuilt")
      .Increment(result.rebuilt_fragment_count);
  get_counter("repair_moved_fragments", "Misplaced fragments that repair moved").Increment(result.moved_fragment_count);
  get_counter("repair_written_bytes", "Bytes of rebuilt and moved fragments").Increment(result.written_bytes);
}

std::optional<std::string> RepairProgress::format_report_if_due(size_t busy_worker_count) {
  const SteadyClock::time_point now = clock_.now();
  if (now - report_time_ < kReportInterval) return std::nullopt;
  report_time_ = now;
  const uint64_t elapsed_seconds = std::chrono::floor<std::chrono::seconds>(now - start_time_).count();
  std::string report = "repair";
  if (max_spare_count_ != kAnySpareCount) {
    report += std::format(" of the chunks with at most {} spare fragments", max_spare_count_);
  }
  report += std::format(": {} of {} groups in {} s, {} fragments rebuilt and {} moved, {} nodes working",
                        finished_group_count_, group_count_, elapsed_seconds, result_.rebuilt_fragment_count,
                        result_.moved_fragment_count, busy_worker_count);
  if (finished_group_count_ > 0) {
    report += std::format("; about {} s left",
                          elapsed_seconds * (group_count_ - finished_group_count_) / finished_group_count_);
  }
  return report;
}

}  // namespace sparsefs::store
