#pragma once

#include <string>

#include "base/units.h"

namespace sparsefs::cache {

struct PeerTimeouts {
  // The timeout of a request follows the observed latency between these bounds. It starts at `initial_response`.
  Duration min_response{750};
  Duration initial_response{3000};
  Duration max_response = std::chrono::seconds(8);
  // For a peer that keeps reporting a live fetch. Long, because all hosts would turn to a throttled store at once.
  Duration pending = std::chrono::seconds(60);
  // The second host to ask for a chunk tests the store after this time without a block, the third after twice that, and
  // so on, because their source may be unable to reach it.
  Duration store_probe = std::chrono::seconds(10);
  // Until a host that knows of no other reader also asks the next tracker.
  Duration hedge_delay{250};
  // A source is evaluated once it has had blocks to send for this long, with no gap of this length.
  Duration evaluation{500};

  // Leaves a read that gives up after `io_timeout` the time to ask the store after a silent peer.
  void limit_to_fraction_of(Duration io_timeout) {
    for (Duration* timeout : {&min_response, &initial_response, &max_response, &pending}) {
      *timeout = std::min(*timeout, io_timeout / 5);
    }
  }
};

struct PeerOptions {
  std::string listen_address = "0.0.0.0:0";
  // "host" or "host:port", which the certificate must name. Defaults to the host of `listen_address`, or to the
  // machine's name if that is a wildcard.
  std::string advertise_address;
  uint64_t upload_bytes_per_second = 0;  // 0 is unlimited.
  PeerTimeouts timeouts;
};

}  // namespace sparsefs::cache
