#pragma once

#include <functional>
#include <memory>

#include "base/call_context.h"
#include "net/http_message.h"
#include "net/http_stream.h"
#include "net/tls.h"
#include "net/upload_trace.h"

namespace sparsefs::net {

struct ClientResources;
struct ClientWorker;

// Runs calls on the thread that waits for them. A body is then encrypted or decrypted on the core that produces or
// consumes it, and no other thread is woken. Its calls make progress only inside run_events(). For one thread, and it
// must not outlive its HttpClient.
class CallerLoop {
 public:
  CallerLoop(ClientResources& resources, std::unique_ptr<ClientWorker> worker);
  // Cancels the calls in flight and runs their callbacks.
  ~CallerLoop();

  // Waits until `deadline` for the first event, and runs all that are ready.
  void run_events(Deadline deadline);
  // Makes the current or the next run_events() return. Thread-safe.
  void interrupt_wait();

 private:
  friend class HttpClient;

  ClientResources& resources_;
  std::unique_ptr<ClientWorker> worker_;
};

// HTTP/1.1 over mutual TLS, with a bounded pool of idle connections per address. Thread-safe; one per process.
// An address is "host:port". A call is one attempt: any transport failure or timeout is kUnavailable, a rejected
// certificate is kPermissionDenied, a requested stop is kCancelled, and any HTTP status is a success.
// A response over 256 MiB is kTooLarge. If a pooled connection fails before any response byte, a GET, HEAD, PUT or
// DELETE is sent once more on a new connection; a POST is never sent twice.
// A request with the content-type application/grpc uses HTTP/2 if the server offers it; see Http2Session.
class HttpClient {
 public:
  static Result<std::unique_ptr<HttpClient>> create(const TlsOptions& options);
  // Cancels the calls in flight and waits for their callbacks.
  ~HttpClient();

  Result<HttpResponse> send(const std::string& address, HttpRequest request, const CallContext& context,
                            std::optional<HttpStream> stream = std::nullopt);

  // Calls `callback` exactly once, on an I/O thread or in `caller_loop`, which it must not block. A request with
  // an `upload` trace shares one SendWindow with the others.
  void send_async(const std::string& address, HttpRequest request, const CallContext& context,
                  std::move_only_function<void(Result<HttpResponse>)> callback, CallerLoop* caller_loop = nullptr,
                  std::shared_ptr<UploadTrace> upload = nullptr, std::optional<HttpStream> stream = std::nullopt);
  // Returns null if 512 are in use or the process has no free descriptor; send_async() then uses an I/O thread.
  std::unique_ptr<CallerLoop> try_acquire_caller_loop();

 private:
  struct State;
  explicit HttpClient(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace sparsefs::net
