#pragma once

#include <string>

#include "base/units.h"

namespace sparsefs::store {

// Where the time of a put went, along the request that finished last.
struct PutPhases {
  SteadyClock::duration window{};      // Behind this host's other puts.
  SteadyClock::duration hedge_wait{};  // From the first request until that one, if it was a hedge or a retry.
  SteadyClock::duration connect{};
  SteadyClock::duration node_queue{};
  SteadyClock::duration transfer{};  // The network and the node's disk.

  SteadyClock::duration sum_after_window() const { return hedge_wait + connect + node_queue + transfer; }
};

// Summarizes any number of puts.
struct PutTrace {
  uint64_t put_count = 0;
  uint64_t retransmitted_bytes = 0;
  PutPhases total;
  PutPhases slowest;  // By PutPhases::sum_after_window().
  std::string slowest_node_name;

  void add_trace(const PutTrace& other);
  std::string format_summary() const;
};

// Collects the trace of the puts that its thread makes during its lifetime. A put blocks its caller, so no interface
// between the two has to carry the trace.
class PutTraceScope {
 public:
  explicit PutTraceScope(PutTrace& trace);
  ~PutTraceScope();
  PutTraceScope(const PutTraceScope&) = delete;
  PutTraceScope& operator=(const PutTraceScope&) = delete;

 private:
  PutTrace* const outer_trace_;
};

// Adds one put to the metrics, and to the thread's innermost PutTraceScope.
void record_put(const PutPhases& phases, const std::string& node_name, uint64_t retransmitted_bytes);

}  // namespace sparsefs::store
