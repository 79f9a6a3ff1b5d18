#include "net/http_client.h"

#include <atomic>
#include <future>
#include <unordered_set>

#include "base/thread_pool.h"
#include "net/connection_pool.h"
#include "net/event_loop.h"
#include "net/http_codec.h"
#include "net/send_window.h"
#include "net/tls_context.h"

namespace sparsefs::net {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(2);
constexpr Duration kPoolSweepInterval = std::chrono::seconds(10);
constexpr uint64_t kMaxResponseSize = 256 * kMiB;
constexpr size_t kResolverThreadCount = 8;
// More than the puts and gets that a mount has in flight. Each loop holds three descriptors.
constexpr size_t kMaxCallerLoopCount = 512;
// A smaller upload is bound by latency and adds little load, so it bypasses the send window.
constexpr uint64_t kMinWindowedSize = 32 * kKiB;

using ResponseCallback = std::move_only_function<void(Result<HttpResponse>)>;

}  // namespace

class Call;

struct ClientWorker {
  std::shared_ptr<EventLoop> loop;
  std::atomic<size_t> call_count = 0;
  // Accessed only on the loop's thread.
  std::unordered_set<std::shared_ptr<Call>> calls;
  std::optional<Waiter> pool_sweep_waiter;
  std::optional<Waiter> window_poll_waiter;
};

struct ClientResources {
  TlsContext tls_context;
  ConnectionPool pool;
  std::optional<SendWindow> send_window;
  ThreadPool resolver{"http-resolver", kResolverThreadCount};
  Mutex mutex;
  std::vector<std::unique_ptr<ClientWorker>> idle_caller_workers GUARDED_BY(mutex);
  size_t caller_worker_count GUARDED_BY(mutex) = 0;
  prometheus::Gauge& idle_loop_gauge = get_gauge("http_idle_event_loops", "Event loops that are kept for reuse.");
};

// One request and its response. After construction it runs on the thread of its worker.
class Call : public std::enable_shared_from_this<Call> {
 public:
  Call(ClientResources& resources, ClientWorker& worker, std::string address, CallContext context,
       ResponseCallback callback, std::shared_ptr<UploadTrace> upload, std::optional<HttpStream> http_stream)
      : resources_(resources),
        worker_(worker),
        address_(std::move(address)),
        context_(std::move(context)),
        callback_(std::move(callback)),
        upload_(std::move(upload)),
        http_stream_(std::move(http_stream)) {
    ++worker_.call_count;
  }

  void start(HttpRequest request) {
    worker_.calls.insert(shared_from_this());
    waiter_.emplace(*worker_.loop);
    stop_callback_.emplace(context_.stop_token, [loop = worker_.loop, weak_self = weak_from_this()] {
      loop->post([weak_self] {
        if (const auto self = weak_self.lock()) self->cancel();
      });
    });
    if (const Status status = prepare_request(std::move(request)); !status) return fail(status.error());
    if (fail_if_expired()) return;
    enter_send_window();
  }

  void cancel() { fail({ErrorCode::kCancelled, "request cancelled"}); }

  // Completes a call that never reached its worker.
  void cancel_unstarted() { callback_(make_error(ErrorCode::kCancelled, "{}: the HTTP client is stopping", address_)); }

 private:
  enum class Phase { kHandshake, kSendRequest, kReadHeader, kReadBody, kFinished, kExchangeHttp2 };

  Status prepare_request(HttpRequest request) {
    host_port_ = TRY(parse_address(address_));
    const std::string& method = request.method;
    is_idempotent_ = method == "GET" || method == "HEAD" || method == "PUT" || method == "DELETE";
    reader_.emplace(method == "HEAD" ? MessageKind::kResponseToHead : MessageKind::kResponse);
    const auto content_type = request.headers.find("content-type");
    if (content_type != request.headers.end() && content_type->second == "application/grpc") http2_request_ = request;
    writer_ = TRY(MessageWriter::create_for_request(std::move(request), address_));
    return {};
  }

  // A connection is taken only after the first grant, so that waiting uploads need none.
  void enter_send_window() {
    granted_bytes_ = writer_->get_size();
    if (upload_ && granted_bytes_ >= kMinWindowedSize) {
      auto on_grant = [loop = worker_.loop, weak_self = weak_from_this()](uint64_t size) {
        loop->post([weak_self, size] {
          if (const auto self = weak_self.lock(); self && self->callback_) self->use_grant(size);
        });
      };
      sender_ = resources_.send_window->add_sender(upload_->order, std::exchange(granted_bytes_, 0), on_grant,
                                                   &upload_->has_slow_server);
      if (!request_grant()) return;
    }
    acquire_stream();
  }

  // Returns false if the call must wait for use_grant().
  bool request_grant() {
    const uint64_t size = resources_.send_window->request_grant(*sender_);
    granted_bytes_ += size;
    if (size > 0 || granted_bytes_ == writer_->get_size()) return true;
    waiter_->wait_until(context_.deadline, [this](bool) { fail_with_timeout(); });
    return false;
  }

  void use_grant(uint64_t size) {
    granted_bytes_ += size;
    stream_ ? advance() : acquire_stream();
  }

  // Must precede the end of `stream_`, whose socket the window reads.
  void leave_send_window() {
    if (sender_) upload_->retransmitted_bytes += resources_.send_window->remove_sender(*std::exchange(sender_, {}));
  }

  void acquire_stream() {
    if (std::exchange(has_started_, true)) return resolve_host();
    if (upload_) upload_->send_time = SteadyClock::now();
    ClientConnection connection = resources_.pool.take_connection(get_pool_key());
    if (!connection.stream) return resolve_host();
    stream_ = std::move(connection.stream);
    http2_ = std::move(connection.http2);
    is_reused_ = true;
    begin_request();
    advance();
  }

  std::string get_pool_key() const { return http2_request_ ? address_ + "/h2" : address_; }

  void begin_request() {
    phase_ = Phase::kSendRequest;
    if (http2_request_ && stream_->is_http2()) {
      if (!http2_) http2_ = std::make_unique<Http2Session>();
      http2_->start_request(*http2_request_, address_, http_stream_ ? &*http_stream_ : nullptr);
      phase_ = Phase::kExchangeHttp2;
    }
    if (upload_ && !is_reused_) upload_->connect_duration = SteadyClock::now() - upload_->send_time.load();
    if (sender_) resources_.send_window->attach_socket(*sender_, stream_->get_socket().descriptor());
  }

  // Returns false if the call must wait for use_grant().
  bool finish_phase() {
    if (phase_ == Phase::kHandshake) {
      begin_request();
      return true;
    }
    if (phase_ == Phase::kExchangeHttp2) {
      phase_ = Phase::kFinished;
      return true;
    }
    const bool uses_grants = phase_ == Phase::kSendRequest && sender_ && !has_send_failed_;
    if (!uses_grants || granted_bytes_ == writer_->get_size()) {
      phase_ = static_cast<Phase>(std::to_underlying(phase_) + 1);
    }
    return !uses_grants || request_grant();
  }

  void resolve_host() {
    if (is_ip_address(host_port_.host)) return connect_to_any(resolve_address(host_port_));
    waiter_->wait_until(context_.deadline, [this](bool) { fail({ErrorCode::kUnavailable, "name lookup timed out"}); });
    resources_.resolver.submit([loop = worker_.loop, weak_self = weak_from_this(), host_port = host_port_] {
      if (weak_self.expired()) return;
      loop->post([weak_self, addresses = resolve_address(host_port)]() mutable {
        if (const auto self = weak_self.lock(); self && self->callback_) self->connect_to_any(std::move(addresses));
      });
    });
  }

  void connect_to_any(Result<std::vector<SocketAddress>> addresses) {
    if (!addresses) return fail(addresses.error());
    remaining_addresses_ = std::move(*addresses);
    connect_to_next({ErrorCode::kUnavailable, "the host has no address"});
  }

  void connect_to_next(const Error& previous_error) {
    close_stream();
    if (remaining_addresses_.empty()) return fail(previous_error);
    if (fail_if_expired()) return;
    Result<File> socket = start_connect(remaining_addresses_.front());
    remaining_addresses_.erase(remaining_addresses_.begin());
    if (!socket) return connect_to_next(socket.error());
    stream_ = std::make_unique<Stream>(std::move(*socket));
    waiter_->wait_for_socket(stream_->get_socket().descriptor(), IoState::kNeedsWrite,
                             context_.with_timeout(kConnectTimeout).deadline,
                             [this](bool is_ready) { start_handshake(is_ready); });
  }

  void start_handshake(bool is_connect_done) {
    if (!is_connect_done) return connect_to_next({ErrorCode::kUnavailable, "connect timed out"});
    if (const Status status = check_connected(stream_->get_socket()); !status) return connect_to_next(status.error());
    const Status status = stream_->start_client_tls(resources_.tls_context.get(), host_port_.host);
    if (!status) return fail(status.error());
    if (http2_request_) stream_->offer_http2();
    phase_ = Phase::kHandshake;
    advance();
  }

  Result<IoState> advance_phase() {
    switch (phase_) {
      case Phase::kHandshake:
        return stream_->advance_handshake();
      case Phase::kSendRequest: {
        Result<IoState> state = writer_->advance(*stream_, granted_bytes_);
        // The peer may have sent a response or a TLS alert before it closed, and that explains the failure better.
        has_send_failed_ = !state;
        return state.value_or(IoState::kDone);
      }
      case Phase::kExchangeHttp2:
        return http2_->advance(*stream_);
      case Phase::kReadHeader:
        return reader_->advance_header(*stream_);
      default:
        return reader_->advance_body(*stream_, kMaxResponseSize);
    }
  }

  void advance() {
    if (fail_if_expired()) return;
    while (phase_ != Phase::kFinished) {
      const Result<IoState> state = advance_phase();
      if (!state) return handle_transport_error(state.error());
      if (*state != IoState::kDone) {
        return wait_for_stream(*state);
      }
      if (!finish_phase()) return;
    }
    leave_send_window();
    waiter_->detach_socket();
    if (http2_) return finish_with_response(http2_->take_response(), /*is_keep_alive=*/true);
    MessageHeader header = std::move(reader_->get_header());
    HttpResponse response{header.status, std::move(header.fields), {reader_->finish_message()}};
    finish_with_response(std::move(response),
                         header.is_keep_alive && header.status >= 200 && !has_send_failed_ && !reader_->has_input());
  }

  // A stream may have no deadline, so its peer has the time of a keepalive for each step of the handshake too.
  void wait_for_stream(IoState state) {
    const bool sends_keepalives = http_stream_ && http2_;
    Deadline deadline = context_.deadline;
    if (sends_keepalives) {
      deadline = std::min(deadline, http2_->get_keepalive_time());
    } else if (http_stream_) {
      deadline = context_.with_timeout(3 * http_stream_->keepalive_interval).deadline;
    }
    waiter_->wait_for_socket(stream_->get_socket().descriptor(), state, deadline, [=, this](bool is_ready) {
      is_ready || sends_keepalives ? advance() : fail_with_timeout();
    });
  }

  void finish_with_response(HttpResponse response, bool is_keep_alive) {
    if (is_keep_alive) {
      stream_->release_buffers();
      resources_.pool.return_connection(get_pool_key(), {std::move(stream_), std::move(http2_)});
    }
    finish(std::move(response));
  }

  void handle_transport_error(Error error) {
    // A pooled connection can be dead without a FIN, as after a reboot of the server. The server may also have
    // executed the request, so only an idempotent one is repeated.
    if (std::exchange(is_reused_, false) && is_idempotent_ && !reader_->has_input()) {
      leave_send_window();
      close_stream();
      writer_->rewind();
      return enter_send_window();
    }
    if (error.code == ErrorCode::kInvalidArgument) error.code = ErrorCode::kUnavailable;  // A malformed response.
    fail(error);
  }

  void close_stream() {
    waiter_->detach_socket();
    stream_.reset();
    http2_.reset();
  }

  bool fail_if_expired() {
    if (!context_.is_expired()) return false;
    context_.stop_token.stop_requested() ? cancel() : fail_with_timeout();
    return true;
  }

  void fail_with_timeout() { fail({ErrorCode::kUnavailable, "request timed out"}); }
  void fail(const Error& error) { finish(make_error(error.code, "{}: {}", address_, error.message)); }

  // May destroy this object.
  void finish(Result<HttpResponse> result) {
    if (!callback_) return;
    const auto self = shared_from_this();
    stop_callback_.reset();
    waiter_.reset();
    leave_send_window();
    // The kernel would still deliver an abandoned request, and the server would spend its link and disk on it.
    if (stream_ && !result) discard_output_on_close(stream_->get_socket());
    stream_.reset();
    writer_.reset();
    worker_.calls.erase(self);
    --worker_.call_count;
    std::exchange(callback_, nullptr)(std::move(result));
  }

  ClientResources& resources_;
  ClientWorker& worker_;
  const std::string address_;
  const CallContext context_;
  ResponseCallback callback_;                  // Null once the call has finished.
  const std::shared_ptr<UploadTrace> upload_;  // May be null.
  const std::optional<HttpStream> http_stream_;
  std::optional<SendWindow::SenderId> sender_;
  uint64_t granted_bytes_ = 0;
  HostPort host_port_;
  std::vector<SocketAddress> remaining_addresses_;
  Phase phase_ = Phase::kHandshake;
  bool is_idempotent_ = false;
  bool has_started_ = false;  // A repetition does not use the pool.
  bool is_reused_ = false;
  bool has_send_failed_ = false;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Http2Session> http2_;       // Of `stream_`, if that uses HTTP/2.
  std::optional<HttpRequest> http2_request_;  // Set if the call offers HTTP/2.
  std::optional<MessageWriter> writer_;
  std::optional<MessageReader> reader_;
  std::optional<Waiter> waiter_;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback_;
};

namespace {

void close_idle_caller_workers(ClientResources& resources) {
  std::vector<std::unique_ptr<ClientWorker>> workers;  // Destroyed after the lock is released.
  const MutexLock lock(resources.mutex);
  workers.swap(resources.idle_caller_workers);
  resources.caller_worker_count -= workers.size();
  resources.idle_loop_gauge.Set(0);
}

void schedule_window_poll(Waiter& waiter, SendWindow& window, Duration delay) {
  waiter.wait_until(make_deadline(delay), [&waiter, &window](bool) {
    if (const auto next_delay = window.poll_sockets()) schedule_window_poll(waiter, window, *next_delay);
  });
}

void schedule_pool_sweep(Waiter& waiter, ClientResources& resources) {
  waiter.wait_until(make_deadline(kPoolSweepInterval), [&waiter, &resources](bool) {
    resources.pool.close_expired_streams();
    close_idle_caller_workers(resources);
    schedule_pool_sweep(waiter, resources);
  });
}

}  // namespace

CallerLoop::CallerLoop(ClientResources& resources, std::unique_ptr<ClientWorker> worker)
    : resources_(resources), worker_(std::move(worker)) {}

CallerLoop::~CallerLoop() {
  if (worker_->call_count > 0) run_events(Deadline());  // Registers the calls that have not started.
  while (!worker_->calls.empty()) (*worker_->calls.begin())->cancel();
  const MutexLock lock(resources_.mutex);
  resources_.idle_caller_workers.push_back(std::move(worker_));
  resources_.idle_loop_gauge.Set(static_cast<double>(resources_.idle_caller_workers.size()));
}

void CallerLoop::run_events(Deadline deadline) { worker_->loop->run_events(deadline); }

void CallerLoop::interrupt_wait() {
  worker_->loop->post([] {});
}

struct HttpClient::State {
  ClientResources resources;
  std::vector<ClientWorker> workers{get_io_thread_count()};
  std::once_flag pool_sweep_flag;
};

HttpClient::HttpClient(std::unique_ptr<State> state) : state_(std::move(state)) {}

Result<std::unique_ptr<HttpClient>> HttpClient::create(const TlsOptions& options) {
  auto state = std::make_unique<State>();
  state->resources.tls_context = TRY(create_tls_context(options, TlsRole::kClient));
  for (ClientWorker& worker : state->workers) worker.loop = TRY(EventLoop::create("http-client"));
  std::optional<SendWindow>& window = state->resources.send_window;
  window.emplace(get_system_clock(), read_send_queue, [&window, &worker = state->workers.front()] {
    worker.loop->post([&] {
      if (!worker.window_poll_waiter) worker.window_poll_waiter.emplace(*worker.loop);
      schedule_window_poll(*worker.window_poll_waiter, *window, Duration::zero());
    });
  });
  return std::unique_ptr<HttpClient>(new HttpClient(std::move(state)));
}

HttpClient::~HttpClient() {
  for (ClientWorker& worker : state_->workers) {
    worker.loop->stop([&worker] {
      worker.pool_sweep_waiter.reset();
      worker.window_poll_waiter.reset();
      while (!worker.calls.empty()) (*worker.calls.begin())->cancel();
    });
  }
}

Result<HttpResponse> HttpClient::send(const std::string& address, HttpRequest request, const CallContext& context,
                                      std::optional<HttpStream> stream) {
  std::promise<Result<HttpResponse>> promise;
  auto future = promise.get_future();
  send_async(
      address, std::move(request), context,
      [promise = std::move(promise)](Result<HttpResponse> result) mutable { promise.set_value(std::move(result)); },
      nullptr, nullptr, std::move(stream));
  return future.get();
}

void HttpClient::send_async(const std::string& address, HttpRequest request, const CallContext& context,
                            ResponseCallback callback, CallerLoop* caller_loop, std::shared_ptr<UploadTrace> upload,
                            std::optional<HttpStream> stream) {
  std::call_once(state_->pool_sweep_flag, [this] {
    ClientWorker& worker = state_->workers.front();
    worker.loop->post([&worker, &resources = state_->resources] {
      schedule_pool_sweep(worker.pool_sweep_waiter.emplace(*worker.loop), resources);
    });
  });
  // Ties go to the lowest index, so a lightly loaded process starts few threads.
  const auto get_call_count = [](const ClientWorker& other) { return other.call_count.load(); };
  ClientWorker& worker =
      caller_loop != nullptr ? *caller_loop->worker_ : *std::ranges::min_element(state_->workers, {}, get_call_count);
  const auto call = std::make_shared<Call>(state_->resources, worker, address, context, std::move(callback),
                                           std::move(upload), std::move(stream));
  if (!worker.loop->post([call, request = std::move(request)]() mutable { call->start(std::move(request)); })) {
    call->cancel_unstarted();
  }
}

std::unique_ptr<CallerLoop> HttpClient::try_acquire_caller_loop() {
  ClientResources& resources = state_->resources;
  const MutexLock lock(resources.mutex);
  if (resources.idle_caller_workers.empty()) {
    if (resources.caller_worker_count >= kMaxCallerLoopCount) return nullptr;
    auto loop = EventLoop::create_without_thread();
    if (!loop) return nullptr;
    resources.idle_caller_workers.push_back(std::make_unique<ClientWorker>(*std::move(loop)));
    ++resources.caller_worker_count;
  }
  auto caller_loop = std::make_unique<CallerLoop>(resources, std::move(resources.idle_caller_workers.back()));
  resources.idle_caller_workers.pop_back();
  resources.idle_loop_gauge.Set(static_cast<double>(resources.idle_caller_workers.size()));
  return caller_loop;
}

}  // namespace sparsefs::net
