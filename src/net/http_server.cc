#include "net/http_server.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <unordered_set>

#include "base/metrics.h"
#include "net/event_loop.h"
#include "net/http_codec.h"
#include "net/tls_context.h"

namespace sparsefs::net {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(5);
constexpr Duration kAcceptRetryDelay{100};

class Connection;

struct ServerWorker {
  std::shared_ptr<EventLoop> loop;
  std::unordered_set<std::shared_ptr<Connection>> connections;  // Accessed only on the loop's thread.
};

struct ServerResources {
  HttpServerOptions options;
  HttpDispatcher dispatcher;
  TlsContext tls_context;
  std::atomic<size_t> connection_count = 0;
  prometheus::Counter& handshake_failures =
      get_counter("http_handshake_failures", "Incoming connections that failed the TLS handshake.");
  prometheus::Counter& refused_connections =
      get_counter("http_refused_connections", "Incoming connections closed at the connection limit.");
};

// The right to resume a suspended connection once, from any thread. It may outlive the server.
class ConnectionHandle {
 public:
  ConnectionHandle(std::shared_ptr<EventLoop> loop, std::weak_ptr<Connection> connection)
      : loop_(std::move(loop)), connection_(std::move(connection)) {}
  ConnectionHandle(ConnectionHandle&&) noexcept = default;
  // Closes the connection unless it was resumed.
  ~ConnectionHandle();

  void resume(std::move_only_function<void(Connection&)> action) {
    CHECK(loop_ != nullptr);
    // `action` may destroy this handle before post() returns.
    const std::shared_ptr<EventLoop> loop = std::move(loop_);
    loop->post([weak_connection = std::move(connection_), action = std::move(action)]() mutable {
      if (const auto connection = weak_connection.lock()) action(*connection);
    });
  }

 private:
  std::shared_ptr<EventLoop> loop_;  // Null once used or moved from.
  std::weak_ptr<Connection> connection_;
};

// Serves the requests of one socket in sequence, on the thread of its worker, which owns it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ServerResources& resources, ServerWorker& worker, File socket)
      : resources_(resources), worker_(worker), stream_(std::move(socket)), waiter_(*worker.loop) {
    if (resources_.tls_context) stream_.start_server_tls(resources_.tls_context.get());
  }
  ~Connection() { --resources_.connection_count; }

  void start() { enter_phase(Phase::kHandshake, resources_.options.handshake_timeout); }

  void accept_request(HttpHandler handler) {
    handler_ = std::move(handler);
    enter_phase(Phase::kReadBody, resources_.options.stall_timeout);
  }

  void discard_body_and_respond(HttpResponse response) {
    if (prepare_response(std::move(response))) enter_phase(Phase::kDiscardBody, resources_.options.stall_timeout);
  }

  void send_response(HttpResponse response) {
    if (prepare_response(std::move(response))) enter_phase(Phase::kSendResponse, resources_.options.stall_timeout);
  }

  // May destroy this object.
  void close() { worker_.connections.erase(shared_from_this()); }

 private:
  enum class Phase { kHandshake, kReadHeader, kReadBody, kDiscardBody, kSendResponse, kShutdown };

  ConnectionHandle make_handle() { return {worker_.loop, weak_from_this()}; }

  bool prepare_response(HttpResponse response) {
    auto writer = MessageWriter::create_for_response(std::move(response), is_head_request_, is_keep_alive_);
    if (!writer) {
      spdlog::error("cannot send an HTTP response: {}", writer.error().message);
      close();
      return false;
    }
    writer_ = std::move(*writer);
    return true;
  }

  // Responds without reading the rest of the request, so the connection cannot be reused.
  void refuse_request(int status, std::string_view reason) {
    is_keep_alive_ = false;
    send_response({status, {}, {Buffer::copy_from(as_byte_span(reason))}});
  }

  void enter_phase(Phase phase, Duration timeout) {
    phase_ = phase;
    deadline_ = make_deadline(timeout);
    advance();
  }

  Result<IoState> advance_phase() {
    switch (phase_) {
      case Phase::kHandshake:
        return stream_.advance_handshake();
      case Phase::kReadHeader:
        return reader_.advance_header(stream_);
      case Phase::kReadBody:
        return reader_.advance_body(stream_, resources_.options.max_body_size);
      case Phase::kDiscardBody:
        return reader_.discard_body(stream_);
      case Phase::kSendResponse:
        return writer_->advance(stream_);
      default:
        return stream_.advance_shutdown();
    }
  }

  void advance() {
    const auto self = shared_from_this();
    const Result<IoState> state = advance_phase();
    if (!state) return handle_error(state.error());
    if (*state == IoState::kDone) return complete_phase();
    if (phase_ == Phase::kReadBody || phase_ == Phase::kDiscardBody || phase_ == Phase::kSendResponse) {
      deadline_ = make_deadline(resources_.options.stall_timeout);
    }
    if (phase_ == Phase::kReadHeader) stream_.release_buffers();
    waiter_.wait_for_socket(stream_.get_socket().descriptor(), *state, deadline_,
                            [this](bool is_ready) { is_ready || is_body_arriving() ? advance() : close(); });
  }

  // A slow body may stay below the socket's low-water mark for a whole stall_timeout.
  bool is_body_arriving() const { return phase_ == Phase::kReadBody && has_unread_input(stream_.get_socket()); }

  void handle_error(const Error& error) {
    if (phase_ == Phase::kHandshake) {
      resources_.handshake_failures.Increment();
      spdlog::debug("TLS handshake on {} failed: {}", resources_.options.listen_address, error.message);
      return enter_phase(Phase::kShutdown, kShutdownTimeout);
    }
    if (phase_ == Phase::kReadHeader && error.code == ErrorCode::kTooLarge) return refuse_request(431, error.message);
    if (phase_ == Phase::kReadHeader && error.code == ErrorCode::kInvalidArgument) {
      return refuse_request(400, error.message);
    }
    close();
  }

  void complete_phase() {
    switch (phase_) {
      case Phase::kHandshake:
        return enter_phase(Phase::kReadHeader, resources_.options.idle_timeout);
      case Phase::kReadHeader:
        return dispatch_request();
      case Phase::kReadBody:
        return call_handler();
      case Phase::kDiscardBody:
        reader_.finish_message();
        return enter_phase(Phase::kSendResponse, resources_.options.stall_timeout);
      case Phase::kSendResponse:
        writer_.reset();
        handler_ = nullptr;
        is_head_request_ = false;
        if (!is_keep_alive_) return enter_phase(Phase::kShutdown, kShutdownTimeout);
        return enter_phase(Phase::kReadHeader, resources_.options.idle_timeout);
      case Phase::kShutdown:
        return close();
    }
  }

  void dispatch_request();

  void call_handler() {
    MessageHeader header = std::move(reader_.get_header());
    HttpRequest request{
        std::move(header.method), std::move(header.target), std::move(header.fields), {reader_.finish_message()}};
    handler_(std::move(request), [handle = make_handle()](HttpResponse response) mutable {
      handle.resume([response = std::move(response)](Connection& connection) mutable {
        connection.send_response(std::move(response));
      });
    });
  }

  ServerResources& resources_;
  ServerWorker& worker_;
  Stream stream_;
  Waiter waiter_;  // Declared after `stream_`, so that it detaches before the socket closes.
  Phase phase_ = Phase::kHandshake;
  Deadline deadline_;
  bool is_head_request_ = false;
  bool is_keep_alive_ = false;
  MessageReader reader_{MessageKind::kRequest};
  HttpHandler handler_;
  std::optional<MessageWriter> writer_;
};

ConnectionHandle::~ConnectionHandle() {
  if (loop_) resume([](Connection& connection) { connection.close(); });
}

class SuspendedRequest final : public PendingRequest {
 public:
  SuspendedRequest(ConnectionHandle handle, const MessageHeader& header)
      : handle_(std::move(handle)),
        header_{header.method, header.target, header.fields, {}},
        content_length_(*header.body_size) {}

  const HttpRequest& get_header() const override { return header_; }
  uint64_t get_content_length() const override { return content_length_; }

  void accept(HttpHandler handler) override {
    handle_.resume([handler = std::move(handler)](Connection& connection) mutable {
      connection.accept_request(std::move(handler));
    });
  }

  void discard_body_and_respond(HttpResponse response) override {
    handle_.resume([response = std::move(response)](Connection& connection) mutable {
      connection.discard_body_and_respond(std::move(response));
    });
  }

 private:
  ConnectionHandle handle_;
  const HttpRequest header_;
  const uint64_t content_length_;
};

void Connection::dispatch_request() {
  const MessageHeader& header = reader_.get_header();
  is_head_request_ = header.method == "HEAD";
  is_keep_alive_ = header.is_keep_alive;
  if (!header.body_size) return refuse_request(411, "the request has no content-length");
  if (*header.body_size > resources_.options.max_body_size) {
    return refuse_request(413, std::format("content-length {} exceeds the limit of {} bytes", *header.body_size,
                                           resources_.options.max_body_size));
  }
  stream_.release_buffers();  // The request may wait for admission.
  resources_.dispatcher(std::make_unique<SuspendedRequest>(make_handle(), header));
}

}  // namespace

struct HttpServer::State {
  // Runs on the first worker. Accepts one connection per wakeup, so a burst of them does not starve that worker.
  void accept_connection() {
    File socket(accept4(listener.descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    const auto accept_next = [this](bool) { accept_connection(); };
    if (socket.descriptor() >= 0) {
      assign_to_worker(std::move(socket));
    } else if (errno != EAGAIN && errno != ECONNABORTED) {
      const Error error = make_socket_error("accept").error();
      if (!std::exchange(is_accept_failing, true))
        spdlog::warn("{}: {}", resources.options.listen_address, error.message);
      return accept_waiter->wait_until(make_deadline(kAcceptRetryDelay), accept_next);
    }
    is_accept_failing = false;
    accept_waiter->wait_for_socket(listener.descriptor(), IoState::kNeedsRead, Deadline::max(), accept_next);
  }

  void assign_to_worker(File socket) {
    if (resources.connection_count >= resources.options.max_connection_count) {
      return resources.refused_connections.Increment();
    }
    ++resources.connection_count;
    ServerWorker& worker = workers[accepted_count++ % workers.size()];
    worker.loop->post([this, &worker, socket = std::move(socket)]() mutable {
      const auto connection = std::make_shared<Connection>(resources, worker, std::move(socket));
      worker.connections.insert(connection);
      connection->start();
    });
  }

  ServerResources resources;
  File listener;
  uint16_t port = 0;
  std::vector<ServerWorker> workers;
  std::optional<Waiter> accept_waiter;
  size_t accepted_count = 0;
  bool is_accept_failing = false;
};

HttpServer::HttpServer(std::shared_ptr<State> state) : state_(std::move(state)) {}

Result<std::unique_ptr<HttpServer>> HttpServer::start(const HttpServerOptions& options, HttpDispatcher dispatcher) {
  auto state = std::make_shared<State>();
  state->resources.options = options;
  state->resources.dispatcher = std::move(dispatcher);
  if (options.tls) state->resources.tls_context = TRY(create_tls_context(*options.tls, TlsRole::kServer));
  state->listener = TRY(open_listener(options.listen_address));
  state->port = TRY(get_local_port(state->listener));
  state->workers.resize(std::clamp<size_t>(options.max_thread_count, 1, get_io_thread_count()));
  for (ServerWorker& worker : state->workers) worker.loop = TRY(EventLoop::create("http-server"));
  state->workers.front().loop->post([state = state.get()] {
    state->accept_waiter.emplace(*state->workers.front().loop);
    state->accept_connection();
  });
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(state)));
}

HttpServer::~HttpServer() {
  // The first worker stops first, so no connection is assigned to a stopped one.
  for (ServerWorker& worker : state_->workers) {
    worker.loop->stop([this, &worker] {
      state_->accept_waiter.reset();
      state_->listener = File();
      worker.connections.clear();
    });
  }
}

uint16_t HttpServer::get_port() const { return state_->port; }

}  // namespace sparsefs::net
