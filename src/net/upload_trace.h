#pragma once

#include <atomic>

#include "base/units.h"

namespace sparsefs::net {

// The progress of a request that goes through the client's SendWindow.
struct UploadTrace {
  SteadyClock::time_point order;  // Set by the caller. Earlier uploads are sent first.
  // When the request left the queue of the window; the maximum until then.
  std::atomic<SteadyClock::time_point> send_time = SteadyClock::time_point::max();
  std::atomic<bool> has_slow_server = false;  // The caller may set it at any time; see SendWindow::add_sender().
  // These are valid once the call has finished.
  SteadyClock::duration connect_duration{};
  uint64_t retransmitted_bytes = 0;
};

}  // namespace sparsefs::net
