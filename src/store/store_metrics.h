#pragma once

#include "base/metrics.h"

namespace sparsefs::store {

// The client's metrics, for every backend.
struct StoreMetrics {
  prometheus::Counter& sent_bytes = get_counter("store_sent_bytes", "Bytes of all put attempts, with redundancy");
  prometheus::Counter& received_bytes = get_counter("store_received_bytes", "Bytes of all replies to gets");
  prometheus::Counter& requests = get_counter("store_requests", "Attempts sent to the chunk store");
  prometheus::Counter& retries = get_counter("store_retries", "Attempts repeated after an error");
  prometheus::Counter& corrupt_replies = get_counter("store_corrupt_replies", "Replies that failed verification");
  prometheus::Counter& hedges = get_counter("store_hedges", "Attempts sent because another one was slow");
  prometheus::Counter& degraded_puts =
      get_counter("store_degraded_puts", "Puts acknowledged with fewer fragments than configured");
  prometheus::Counter& degraded_gets = get_counter("store_degraded_gets", "Gets served from parity or another copy");
  prometheus::Histogram& put_seconds = get_latency_histogram("store_put_seconds", "Duration of a chunk put");
  prometheus::Histogram& get_seconds = get_latency_histogram("store_get_seconds", "Duration of a chunk get");
};

inline StoreMetrics& get_store_metrics() {
  static StoreMetrics metrics;
  return metrics;
}

}  // namespace sparsefs::store
