#include "overlay/flush_trace.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace sparsefs::overlay {
namespace {

prometheus::Histogram& get_phase_histogram(const std::string& phase) {
  return get_latency_histogram("flush_" + phase + "_seconds", "Time of the " + phase + " phase of a flush");
}

double observe_seconds(prometheus::Histogram& histogram, SteadyClock::duration duration) {
  const double seconds = std::chrono::duration<double>(duration).count();
  histogram.Observe(seconds);
  return seconds;
}

}  // namespace

void report_flush(metadata::InodeId inode_id, const FlushTrace& flush, const store::PutTrace& puts,
                  Duration slow_threshold) {
  static auto& total_time = get_phase_histogram("total");
  static auto& upload_time = get_phase_histogram("upload");
  static auto& compose_time = get_phase_histogram("compose");
  static auto& commit_time = get_phase_histogram("commit");
  static auto& slow_count = get_counter("slow_flushes", "Flushes that took mount.slow_flush_threshold or more");
  const SteadyClock::duration total = SteadyClock::now() - flush.start;
  const double total_seconds = observe_seconds(total_time, total);
  const double upload_seconds = observe_seconds(upload_time, total - flush.compose - flush.commit);
  const double compose_seconds = observe_seconds(compose_time, flush.compose);
  const double commit_seconds = observe_seconds(commit_time, flush.commit);
  if (total < slow_threshold) return;
  slow_count.Increment();
  spdlog::info("slow flush of inode {}: total={:.3f}s upload={:.3f}s compose={:.3f}s commit={:.3f}s; {}", inode_id,
               total_seconds, upload_seconds, compose_seconds, commit_seconds, puts.format_summary());
}

}  // namespace sparsefs::overlay
