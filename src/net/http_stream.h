#pragma once

#include <functional>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace sparsefs::net {

// Makes an HTTP/2 call a stream in both directions: its request stays open, and its response is not buffered.
struct HttpStream {
  // Receives the response body in parts, on an I/O thread that it must not block. An error ends the call.
  std::function<Status(ByteSpan)> receive_data;
  // Is added to the request body after `keepalive_interval` without response data. After two more such intervals, the
  // call fails with kUnavailable.
  std::string keepalive_message;
  Duration keepalive_interval{};
};

}  // namespace sparsefs::net
