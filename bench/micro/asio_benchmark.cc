// Compares HttpClient and HttpServer with Asio's ssl::stream and Beast, for journal/http-transport.md. Both get the
// same TLS settings, event loop count and pooled body buffers. CPU time is the sum of client and server. Run:
// micro_benchmarks --gtest_filter='TransportComparison.*'

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <print>
#include <thread>

#include "net/event_loop.h"
#include "net/http_fixture.h"
#include "net/tls_context.h"

namespace sparsefs::net {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using TlsStream = asio::ssl::stream<Tcp::socket>;

constexpr size_t kFragmentSize = kMiB + 2 * kKiB;
constexpr size_t kRoundCount = 5;
constexpr Duration kRunDuration = std::chrono::seconds(1);

struct AsioLoop {
  ~AsioLoop() { context.stop(); }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  std::jthread thread{[this] { context.run(); }};
};

asio::awaitable<void> start_tls(TlsStream& stream, TlsStream::handshake_type role) {
  stream.next_layer().set_option(Tcp::no_delay(true));
  SSL_clear_mode(stream.native_handle(), SSL_MODE_RELEASE_BUFFERS);
  co_await stream.async_handshake(role);
}

// The body bypasses Beast's parser, which would copy it once more. A closed connection ends this by an exception.
asio::awaitable<void> serve_connection(Tcp::socket socket, asio::ssl::context& tls) {
  TlsStream stream(std::move(socket), tls);
  co_await start_tls(stream, TlsStream::server);
  boost::beast::flat_buffer input;
  while (true) {
    http::request_parser<http::empty_body> parser;
    parser.body_limit(boost::none);
    co_await http::async_read_header(stream, input, parser);
    const Buffer body = Buffer::allocate(parser.content_length().value_or(0));
    const asio::mutable_buffer output(body.data(), body.size());
    const size_t buffered_size = asio::buffer_copy(output, input.data());
    input.consume(buffered_size);
    const size_t read_size = co_await asio::async_read(stream, output + buffered_size);
    http::response<http::empty_body> response(http::status::ok, 11);
    response.set("x-size", std::to_string(buffered_size + read_size));
    response.content_length(0);
    co_await http::async_write(stream, response);
  }
}

asio::awaitable<std::string> put_body(TlsStream& stream, Buffer body) {
  http::request<http::span_body<const uint8_t>> request(http::verb::put, "/", 11);
  request.body() = {body.data(), body.size()};
  request.prepare_payload();
  co_await http::async_write(stream, request);
  boost::beast::flat_buffer input;
  http::response<http::empty_body> response;
  co_await http::async_read(stream, input, response);
  co_return response["x-size"];
}

// Keeps one connection per caller. It has no pool, timeouts or cancellation, which favors it.
class AsioTransport {
 public:
  AsioTransport(const TlsOptions& tls, size_t stream_count)
      : server_tls_(get_value(create_tls_context(tls, TlsRole::kServer)).release()),
        client_tls_(get_value(create_tls_context(tls, TlsRole::kClient)).release()) {
    Tcp::acceptor acceptor(server_loops_[0].context, {asio::ip::address_v4::loopback(), 0});
    for (size_t index = 0; index < stream_count; ++index) {
      TlsStream& stream = streams_.emplace_back(client_loops_[index % client_loops_.size()].context, client_tls_);
      stream.next_layer().connect(acceptor.local_endpoint());
      asio::io_context& context = server_loops_[index % server_loops_.size()].context;
      asio::co_spawn(context, serve_connection(acceptor.accept(context), server_tls_), asio::detached);
      asio::co_spawn(stream.get_executor(), start_tls(stream, TlsStream::client), asio::use_future).get();
    }
  }

  std::string upload_body(size_t stream_index, const Buffer& body) {
    TlsStream& stream = streams_[stream_index];
    return asio::co_spawn(stream.get_executor(), put_body(stream, body), asio::use_future).get();
  }

 private:
  asio::ssl::context server_tls_;
  asio::ssl::context client_tls_;
  std::vector<AsioLoop> server_loops_{get_io_thread_count()};
  std::vector<AsioLoop> client_loops_{get_io_thread_count()};
  std::deque<TlsStream> streams_;
};

struct Samples {
  std::vector<double> gib_per_second;
  std::vector<double> cpu_seconds_per_gib;
};

std::string format_samples(std::vector<double> values) {
  std::ranges::sort(values);
  return std::format("{:.2f} ({:.2f}-{:.2f})", values[values.size() / 2], values.front(), values.back());
}

// `upload_body` returns the size that the server received.
void measure_uploads(size_t stream_count, const Buffer& data,
                     const std::function<std::string(size_t, const Buffer&)>& upload_body, Samples& samples) {
  std::atomic<uint64_t> sent_bytes = 0;
  const auto start = SteadyClock::now();
  const std::clock_t cpu_start = std::clock();
  std::vector<std::jthread> threads;
  threads.reserve(stream_count);
  for (size_t index = 0; index < stream_count; ++index) {
    threads.emplace_back([&, index] {
      while (SteadyClock::now() < start + kRunDuration) {
        const size_t offset = sent_bytes.fetch_add(kFragmentSize) % (data.size() - kFragmentSize);
        EXPECT_EQ(upload_body(index, data.slice(offset, kFragmentSize)), std::to_string(kFragmentSize));
      }
    });
  }
  threads.clear();
  const double sent_gib = static_cast<double>(sent_bytes) / kGiB;
  samples.gib_per_second.push_back(sent_gib / std::chrono::duration<double>(SteadyClock::now() - start).count());
  samples.cpu_seconds_per_gib.push_back(static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC / sent_gib);
}

using TransportComparison = HttpFixture;

TEST_F(TransportComparison, Fragments) {
  start_server([](std::unique_ptr<PendingRequest> pending) {
    pending->accept([](const HttpRequest& request, HttpResponder respond) {
      respond({.headers = {{"x-size", std::to_string(request.body[0].size())}}});
    });
  });
  const Buffer data = make_random_buffer(256 * kMiB);
  for (const size_t stream_count : {1, 8, 64}) {
    AsioTransport asio_transport(tls_, stream_count);
    const auto upload_with_asio = std::bind_front(&AsioTransport::upload_body, &asio_transport);
    const auto upload_with_stream = [this](size_t, const Buffer& body) {
      return get_value(send_request({"PUT", "/", {}, {body}})).headers.at("x-size");
    };
    std::map<std::string, Samples> samples;
    for (size_t round = 0; round < kRoundCount; ++round) {
      measure_uploads(stream_count, data, upload_with_asio, samples["Asio and Beast"]);
      measure_uploads(stream_count, data, upload_with_stream, samples["net::Stream"]);
    }
    for (const auto& [name, values] : samples) {
      std::println("{} streams, {}: {} GiB/s, {} CPU s/GiB", stream_count, name, format_samples(values.gib_per_second),
                   format_samples(values.cpu_seconds_per_gib));
    }
  }
}

}  // namespace
}  // namespace sparsefs::net
