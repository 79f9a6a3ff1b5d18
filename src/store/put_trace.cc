#include "store/put_trace.h"

#include <array>
#include <format>
#include <utility>

#include "base/config_reader.h"
#include "base/metrics.h"

namespace sparsefs::store {
namespace {

using Seconds = std::chrono::duration<double>;

struct Phase {
  Phase(const char* phase_name, SteadyClock::duration PutPhases::* phase_member)
      : name(phase_name),
        member(phase_member),
        histogram(get_latency_histogram(std::format("store_put_{}_seconds", name),
                                        std::format("Time of a put's last request in the {} phase", name))) {}

  const char* name;
  SteadyClock::duration PutPhases::* member;
  prometheus::Histogram& histogram;
};

const std::array<Phase, 5>& list_phases() {
  static const std::array<Phase, 5> kPhases = {{{"window", &PutPhases::window},
                                                {"hedge_wait", &PutPhases::hedge_wait},
                                                {"connect", &PutPhases::connect},
                                                {"node_queue", &PutPhases::node_queue},
                                                {"transfer", &PutPhases::transfer}}};
  return kPhases;
}

std::string format_phases(const PutPhases& phases, uint64_t divisor) {
  std::string text;
  for (const Phase& phase : list_phases()) {
    text += std::format(" {}={:.3f}s", phase.name, Seconds(phases.*phase.member).count() / divisor);
  }
  return text;
}

PutTrace*& get_thread_trace() {
  thread_local PutTrace* trace = nullptr;
  return trace;
}

}  // namespace

void PutTrace::add_trace(const PutTrace& other) {
  put_count += other.put_count;
  retransmitted_bytes += other.retransmitted_bytes;
  for (const Phase& phase : list_phases()) total.*phase.member += other.total.*phase.member;
  if (other.slowest.sum_after_window() <= slowest.sum_after_window()) return;
  slowest = other.slowest;
  slowest_node_name = other.slowest_node_name;
}

std::string PutTrace::format_summary() const {
  if (put_count == 0) return "no puts to store nodes";
  return std::format("{} puts, {} retransmitted; mean put:{}; slowest put, to store node {}:{}", put_count,
                     format_byte_size(retransmitted_bytes), format_phases(total, put_count), slowest_node_name,
                     format_phases(slowest, 1));
}

PutTraceScope::PutTraceScope(PutTrace& trace) : outer_trace_(std::exchange(get_thread_trace(), &trace)) {}

PutTraceScope::~PutTraceScope() { get_thread_trace() = outer_trace_; }

void record_put(const PutPhases& phases, const std::string& node_name, uint64_t retransmitted_bytes) {
  for (const Phase& phase : list_phases()) phase.histogram.Observe(Seconds(phases.*phase.member).count());
  if (PutTrace* trace = get_thread_trace()) trace->add_trace({1, retransmitted_bytes, phases, phases, node_name});
}

}  // namespace sparsefs::store
