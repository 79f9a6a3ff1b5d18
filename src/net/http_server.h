#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/units.h"
#include "net/http_message.h"
#include "net/tls.h"

namespace sparsefs::net {

// Completes an exchange. Call it at most once, from any thread; destroying it uncalled closes the connection.
using HttpResponder = std::move_only_function<void(HttpResponse)>;
// Receives a request with its body. It is destroyed only once the response is sent or the connection has failed, so
// what it captures (an admission slot) covers the whole exchange.
using HttpHandler = std::move_only_function<void(HttpRequest, HttpResponder)>;

// A request whose body has not been read yet, and so takes no memory. Call one method, once, from any thread, now or
// later; destroying it instead closes the connection.
class PendingRequest {
 public:
  virtual ~PendingRequest() = default;

  virtual const HttpRequest& get_header() const = 0;
  virtual uint64_t get_content_length() const = 0;
  // Reads the body and calls `handler` on an I/O thread, which it must not block.
  virtual void accept(HttpHandler handler) = 0;
  // For a refusal, or for a request whose header is enough.
  virtual void discard_body_and_respond(HttpResponse response) = 0;
};

// Called on an I/O thread, which it must not block.
using HttpDispatcher = std::function<void(std::unique_ptr<PendingRequest>)>;

struct HttpServerOptions {
  std::string listen_address;           // "host:port"; port 0 picks a free one.
  std::optional<TlsOptions> tls;        // Mutual TLS. Absent only on a port that serves neither data nor metadata.
  uint64_t max_body_size = 8 * kMiB;    // A larger request gets status 413, and a chunked one 411.
  size_t max_connection_count = 16384;  // Further connections are closed at once.
  size_t max_thread_count = 16;         // Also limited to the number of cores.
  Duration handshake_timeout = std::chrono::seconds(20);
  Duration idle_timeout = std::chrono::minutes(6);    // Until the next request's header is complete.
  Duration stall_timeout = std::chrono::seconds(30);  // Without progress on a request body or a response.
};

// An idle connection holds no thread and no body buffer.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> start(const HttpServerOptions& options, HttpDispatcher dispatcher);
  // Closes every connection. Pending requests and responders that are still held stay safe to use and to destroy.
  ~HttpServer();

  uint16_t get_port() const;

 private:
  struct State;
  explicit HttpServer(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace sparsefs::net
