#include <future>
#include <thread>

#include "base/metrics.h"
#include "net/blocking_stream.h"
#include "net/metrics_server.h"
#include "net/tls_context.h"

namespace sparsefs::net {
namespace {

class HttpServerProtocolTest : public HttpFixture {
 protected:
  HttpServerProtocolTest() { options_.tls.reset(); }

  // Returns everything that the server sends before it closes the connection.
  std::string exchange_text(std::string_view request) {
    BlockingStream stream(connect_socket(address_));
    stream.send_text(request);
    return stream.receive_text();
  }
};

TEST_F(HttpServerProtocolTest, RefusesMalformedRequests) {
  start_server([](std::unique_ptr<PendingRequest>) { ADD_FAILURE() << "a malformed request was dispatched"; });
  const std::pair<std::string, int> cases[] = {
      {"not HTTP at all\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\ncontent-length: -1\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\ncontent-length: 1\r\ncontent-length: 2\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n", 411},
      {"PUT / HTTP/1.1\r\ncontent-length: 9000000000000\r\n\r\n", 413},
      {"GET / HTTP/1.1\r\nname: " + std::string(100'000, 'a'), 431},
      {"GET /" + std::string(100'000, 'a'), 431}};
  for (const auto& [request, status] : cases) {
    EXPECT_EQ(exchange_text(request).substr(0, 12), std::format("HTTP/1.1 {}", status)) << request.substr(0, 80);
  }
}

TEST_F(HttpServerProtocolTest, ServesPipelinedRequestsInOrder) {
  start_server(echo_request);
  const std::string response = exchange_text(
      "PUT /1 HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst"
      "PUT /2 HTTP/1.1\r\nContent-Length: 6\r\nConnection: close\r\n\r\nsecond");
  EXPECT_TRUE(response.contains("\r\n\r\nfirstHTTP/1.1 200")) << response;
  EXPECT_TRUE(response.ends_with("\r\n\r\nsecond")) << response;
}

TEST_F(HttpServerProtocolTest, ClosesIdleConnection) {
  options_.idle_timeout = Duration(50);
  start_server(echo_request);
  EXPECT_EQ(exchange_text("GET / HT"), "");
}

TEST_F(HttpServerProtocolTest, ClosesConnectionWithStalledHandshake) {
  options_.tls = tls_;
  options_.handshake_timeout = Duration(50);
  start_server(echo_request);
  EXPECT_EQ(exchange_text(""), "");
}

TEST_F(HttpServerProtocolTest, ClosesConnectionWithStalledBody) {
  options_.stall_timeout = Duration(50);
  start_server(echo_request);
  EXPECT_EQ(exchange_text("PUT / HTTP/1.1\r\ncontent-length: 10\r\n\r\nabc"), "");
}

TEST_F(HttpServerProtocolTest, SlowBodyBelowTheLowWaterMarkIsNotAStall) {
  options_.stall_timeout = std::chrono::seconds(2);
  start_server(echo_request);
  BlockingStream stream(connect_socket(address_));
  stream.send_text("PUT / HTTP/1.1\r\ncontent-length: 500025\r\n\r\n");
  for (int count = 0; count < 25; ++count) {
    std::this_thread::sleep_for(Duration(100));
    stream.send_text("x");
  }
  stream.send_text(std::string(499'997, 'x') + "end");
  EXPECT_TRUE(stream.receive_text("end").starts_with("HTTP/1.1 200"));
}

// Copies both ways until either side closes, in paced pieces that split TLS records.
void relay_in_pieces(const File& first, const File& second) {
  std::array<pollfd, 2> entries = {{{first.descriptor(), POLLIN}, {second.descriptor(), POLLIN}}};
  for (std::array<uint8_t, 7001> bytes{}; poll(entries.data(), entries.size(), 60'000) > 0;) {
    const bool is_from_first = entries[0].revents != 0;
    const File& output = is_from_first ? second : first;
    const ssize_t count = recv((is_from_first ? first : second).descriptor(), bytes.data(), bytes.size(), 0);
    if (count <= 0) return;
    wait_for_socket(output, IoState::kNeedsWrite);
    ASSERT_EQ(send(output.descriptor(), bytes.data(), count, MSG_NOSIGNAL), count);
    std::this_thread::sleep_for(Duration(1));
  }
}

TEST_F(HttpServerProtocolTest, LowWaterMarkDelaysNeitherTheEndOfABodyNorTheNextRequest) {
  options_.tls = tls_;
  start_server([](std::unique_ptr<PendingRequest> pending) {
    pending->accept([](const HttpRequest&, HttpResponder respond) { respond({}); });
  });
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const std::jthread relay([&] { relay_in_pieces(File(descriptors[0]), connect_socket(address_)); });
  const TlsContext context = get_value(create_tls_context(tls_, TlsRole::kClient));
  BlockingStream stream{File(descriptors[1])};
  get_value(stream.start_client_tls(context.get(), "127.0.0.1"));
  stream.finish_handshake();
  for (const size_t size : {600'000, 10, 16'000, 40'000, 270'000, 0}) {
    stream.send_text(std::format("PUT / HTTP/1.1\r\ncontent-length: {}\r\n\r\n{}", size, std::string(size, 'x')));
    ASSERT_TRUE(stream.receive_text("\r\n\r\n").starts_with("HTTP/1.1 200")) << size;
  }
}

TEST_F(HttpServerProtocolTest, ReleasesHandlerOfStalledResponse) {
  options_.stall_timeout = Duration(50);
  std::promise<void> lifetime;  // Its destruction makes the future ready.
  const auto destruction = lifetime.get_future();
  start_server([&](std::unique_ptr<PendingRequest> pending) {
    pending->accept([lifetime = std::move(lifetime)](const HttpRequest&, HttpResponder respond) {
      respond({.body = HttpBody(256, make_random_buffer(kMiB))});
    });
  });
  BlockingStream stream(connect_socket(address_));
  stream.send_text("GET / HTTP/1.1\r\n\r\n");
  EXPECT_EQ(destruction.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  server_.reset();
}

TEST_F(HttpServerProtocolTest, ClosesConnectionsPastLimit) {
  options_.max_connection_count = 1;
  start_server(echo_request);
  BlockingStream first(connect_socket(address_));
  EXPECT_EQ(exchange_text(""), "");
  first.send_text("GET / HTTP/1.0\r\n\r\n");
  EXPECT_TRUE(first.receive_text().starts_with("HTTP/1.1 200"));
}

TEST_F(HttpServerProtocolTest, NamesAddressThatIsInUse) {
  start_server(echo_request);
  const auto result = HttpServer::start({.listen_address = address_}, echo_request);
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.contains(address_)) << result.error().message;
}

TEST_F(HttpServerProtocolTest, ServesMetrics) {
  get_gauge("test_value", "A test value.").Set(42);
  server_ = get_value(start_metrics_server("127.0.0.1:0"));
  address_ = std::format("127.0.0.1:{}", server_->get_port());
  EXPECT_TRUE(exchange_text("GET /metrics HTTP/1.0\r\n\r\n").contains("\nsparsefs_test_value 42\n"));
  EXPECT_TRUE(exchange_text("GET /other HTTP/1.0\r\n\r\n").starts_with("HTTP/1.1 404"));
  EXPECT_TRUE(exchange_text("POST /metrics HTTP/1.0\r\n\r\n").starts_with("HTTP/1.1 405"));
}

class HttpClientProtocolTest : public HttpFixture {
 protected:
  // Answers one request with `response`, in TLS records of `record_size` bytes, and closes the connection.
  Result<HttpResponse> receive_response(std::string_view response, size_t record_size = 16384) {
    const File listener = get_value(open_listener("127.0.0.1:0"));
    address_ = std::format("127.0.0.1:{}", get_value(get_local_port(listener)));
    auto result = std::async(std::launch::async, [this] { return send_request(); });
    wait_for_socket(listener, IoState::kNeedsRead);
    {
      BlockingStream stream(File(accept4(listener.descriptor(), nullptr, nullptr, SOCK_NONBLOCK)));
      stream.start_server_tls(get_value(create_tls_context(tls_, TlsRole::kServer)).get());
      stream.finish_handshake();
      stream.receive_text("\r\n\r\n");
      for (size_t offset = 0; offset < response.size(); offset += record_size) {
        stream.send_text(response.substr(offset, record_size));
      }
    }
    return result.get();
  }
};

TEST_F(HttpClientProtocolTest, ReadsChunkedResponseWithTrailerAtAnyRecordSize) {
  for (const size_t record_size : {1, 2, 7, 16384}) {
    const HttpResponse response = get_value(
        receive_response("HTTP/1.1 200 OK\r\nTrailer: Grpc-Trailer-Content-Type\r\nTransfer-Encoding: chunked\r\n\r\n"
                         "3\r\nabc\r\na\r\n0123456789\r\n0\r\nGrpc-Trailer-Content-Type: application/grpc\r\n\r\n",
                         record_size));
    EXPECT_EQ(get_body_text(response), "abc0123456789") << record_size;
    EXPECT_EQ(response.headers.at("transfer-encoding"), "chunked");
  }
}

TEST_F(HttpClientProtocolTest, NeverReturnsTruncatedOrMalformedResponse) {
  for (const char* response :
       {"", "HTTP/1.1 200 OK\r\n", "not HTTP at all\r\n\r\n", "HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\nabc",
        "HTTP/1.1 200 OK\r\n\r\nno close_notify",
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n3\r\nabc\r\n"}) {
    EXPECT_TRUE(has_error_code(receive_response(response), ErrorCode::kUnavailable)) << response;
  }
}

TEST_F(HttpClientProtocolTest, RefusesResponsePastLimit) {
  EXPECT_TRUE(has_error_code(receive_response("HTTP/1.1 200 OK\r\ncontent-length: 9000000000000\r\n\r\n"),
                             ErrorCode::kTooLarge));
}

TEST_F(HttpClientProtocolTest, RefusedConnectionIsUnavailable) {
  const File listener = get_value(open_listener("127.0.0.1:0"));
  address_ = std::format("127.0.0.1:{}", get_value(get_local_port(listener)));
  ASSERT_EQ(shutdown(listener.descriptor(), SHUT_RDWR), 0);
  EXPECT_TRUE(has_error_code(send_request(), ErrorCode::kUnavailable));
}

TEST_F(HttpClientProtocolTest, ConnectTimesOutBeforeDeadline) {
  // The kernel drops SYN packets while the accept queue is full.
  const File listener = get_value(open_listener("127.0.0.1:0"));
  ASSERT_EQ(listen(listener.descriptor(), 0), 0);
  address_ = std::format("127.0.0.1:{}", get_value(get_local_port(listener)));
  const File queued = connect_socket(address_);
  wait_for_socket(listener, IoState::kNeedsRead);
  const auto result = send_request();
  ASSERT_TRUE(has_error_code(result, ErrorCode::kUnavailable));
  EXPECT_EQ(result.error().message, address_ + ": connect timed out");
}

TEST(AddressTest, ParsesHostAndPort) {
  EXPECT_EQ(get_value(parse_address("[::1]:80")).host, "::1");
  EXPECT_EQ(get_value(parse_address("node-1:65535")).port, 65535);
  for (const char* address :
       {"", "host", "host:", ":80", "host:65536", "host:-1", "host:8x", "::1:80", "https://a:1"}) {
    EXPECT_TRUE(has_error_code(parse_address(address), ErrorCode::kInvalidArgument)) << address;
  }
}

}  // namespace
}  // namespace sparsefs::net
