#pragma once

#include <functional>
#include <memory>

#include "base/call_context.h"
#include "net/http_message.h"
#include "net/tls.h"

namespace sparsefs::net {

// HTTP/1.1 over mutual TLS, with a bounded pool of idle connections per address. Thread-safe; one per process.
// An address is "host:port". A call is one attempt: any transport failure or timeout is kUnavailable, a rejected
// certificate is kPermissionDenied, a requested stop is kCancelled, and any HTTP status is a success.
// A response over 256 MiB is kTooLarge. If a pooled connection fails before any response byte, a GET, HEAD, PUT or
// DELETE is sent once more on a new connection; a POST is never sent twice.
class HttpClient {
 public:
  static Result<std::unique_ptr<HttpClient>> create(const TlsOptions& options);
  // Cancels the calls in flight and waits for their callbacks.
  ~HttpClient();

  Result<HttpResponse> send(const std::string& address, HttpRequest request, const CallContext& context);

  // Calls `callback` exactly once, on an I/O thread, which it must not block.
  void send_async(const std::string& address, HttpRequest request, const CallContext& context,
                  std::move_only_function<void(Result<HttpResponse>)> callback);

 private:
  struct State;
  explicit HttpClient(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace sparsefs::net
