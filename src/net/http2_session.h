#pragma once

#include <memory>

#include "base/units.h"
#include "net/http_message.h"
#include "net/http_stream.h"
#include "net/stream.h"

namespace sparsefs::net {

// gRPC's default limit for a message.
inline constexpr uint64_t kMaxHttp2BodySize = 4 * kMiB;

// The client's state of one HTTP/2 connection. It carries one request at a time, so a request is cancelled by closing
// the connection, as with HTTP/1.1. After any error it can only be destroyed. Not thread-safe.
class Http2Session {
 public:
  Http2Session();
  ~Http2Session();

  // `stream` may be null, and must outlive the request.
  void start_request(const HttpRequest& request, std::string_view address, const HttpStream* stream = nullptr);
  // For a request with an HttpStream: the time from which advance() must be called even if the socket is not ready.
  Deadline get_keepalive_time() const;
  // Sends the request and receives its response. A body over kMaxHttp2BodySize is kTooLarge.
  Result<IoState> advance(Stream& stream);
  // Call it after advance() has returned kDone. The trailers are among the headers.
  HttpResponse take_response();
  // Processes the frames that have arrived since the last response, and returns whether a request can follow.
  bool try_prepare_reuse(Stream& stream);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sparsefs::net
