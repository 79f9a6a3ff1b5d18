#pragma once

#include <string>

#include "simulator/simulation.h"

namespace sparsefs::simulator {

// Many hosts read one revision through the peer cache. The links, the round trip, the store and the seed are those of
// `fleet`. The product's trackers decide; a chunk is forwarded as one piece, as it is from 7 Gbit/s
// on.
struct DistributionScenario {
  Scenario fleet{.host_count = 2000, .host_link_gbit = 100};
  size_t chunk_count = 6400;  // Of 4 MiB each.
  size_t fetch_count = 32;    // In flight on a host.
  double start_spread_seconds = 0.1;
  double receive_gib_per_second = 16;  // The rate at which a host decrypts, verifies and copies, on all its cores.
  double hop_seconds = 0.004;          // The same work for one chunk on one core.
  double lookup_seconds = 10e-6;       // Of a tracker's time, with HTTP and TLS on several threads.
  double cycle_seconds = 3;            // Each host has puts for this long in every period. 0 means never.
  size_t frozen_host_count = 0;        // They stop after a third of the link time.
};

struct DistributionReport {
  double link_seconds = 0;
  double median_seconds = 0;
  double slowest_seconds = 0;
  double store_copies = 0;
  double max_upload_copies = 0;
  double lookups_per_host = 0;

  std::string format_summary() const;
};

DistributionReport simulate_distribution(const DistributionScenario& scenario);

}  // namespace sparsefs::simulator
