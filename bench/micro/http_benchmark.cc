// Measurements for journal/http-transport.md. Client and server share the process, so CPU time covers both.
// Run: micro_benchmarks --gtest_filter='HttpBenchmark.*'

#include <malloc.h>
#include <sys/resource.h>

#include <print>
#include <thread>

#include "net/blocking_stream.h"
#include "net/tls_context.h"

namespace sparsefs::net {
namespace {

double get_seconds_since(SteadyClock::time_point start) {
  return std::chrono::duration<double>(SteadyClock::now() - start).count();
}

class HttpBenchmark : public HttpFixture {
 protected:
  HttpBenchmark() {
    start_server([](std::unique_ptr<PendingRequest> pending) {
      pending->accept([](const HttpRequest& request, HttpResponder respond) {
        respond({.headers = {{"x-size", std::to_string(request.body[0].size())}}});
      });
    });
  }

  void upload_body(const Buffer& body) {
    EXPECT_EQ(get_value(send_request({"PUT", "/", {}, {body}})).headers.at("x-size"), std::to_string(body.size()));
  }
};

TEST_F(HttpBenchmark, Throughput) {
  const Buffer data = make_random_buffer(256 * kMiB);
  for (const size_t thread_count : {1, 8}) {
    std::atomic<uint64_t> sent_bytes = 0;
    const auto start = SteadyClock::now();
    const std::clock_t cpu_start = std::clock();
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (size_t index = 0; index < thread_count; ++index) {
      threads.emplace_back([&] {
        for (uint64_t count = 0; get_seconds_since(start) < 1; ++count) {
          const size_t size = (count % 4 + 1) * kMiB;
          upload_body(data.slice(sent_bytes.fetch_add(size) % (data.size() - size), size));
        }
      });
    }
    threads.clear();
    const double sent_gib = static_cast<double>(sent_bytes) / kGiB;
    std::println("{} streams: {:.2f} GiB/s, {:.3f} CPU s/GiB", thread_count, sent_gib / get_seconds_since(start),
                 static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC / sent_gib);
  }
}

TEST_F(HttpBenchmark, Latency) {
  const Buffer body = make_random_buffer(100);
  std::vector<double> microseconds(10000);
  for (double& sample : microseconds) {
    const auto start = SteadyClock::now();
    upload_body(body);
    sample = get_seconds_since(start) * 1e6;
  }
  std::ranges::sort(microseconds);
  std::println("p50 {:.0f} us, p99 {:.0f} us", microseconds[5000], microseconds[9900]);
}

TEST_F(HttpBenchmark, IdleConnections) {
  constexpr size_t kConnectionCount = 4000;
  const rlimit limit{3 * kConnectionCount, 3 * kConnectionCount};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const TlsContext context = get_value(create_tls_context(tls_, TlsRole::kClient));
  std::vector<File> sockets;
  const int initial_heap_size = mallinfo().uordblks;
  const auto start = SteadyClock::now();
  while (sockets.size() < kConnectionCount) {
    BlockingStream stream(connect_socket(address_));
    get_value(stream.start_client_tls(context.get(), "127.0.0.1"));
    stream.finish_handshake();
    stream.send_text("GET / HTTP/1.1\r\n\r\n");
    ASSERT_TRUE(stream.receive_text("\r\n\r\n").starts_with("HTTP/1.1 200"));
    sockets.emplace_back(dup(stream.get_socket().descriptor()));  // Frees the client's state but stays connected.
  }
  std::println("{:.2f} ms to connect and request, {} heap bytes per idle server connection",
               get_seconds_since(start) * 1e3 / kConnectionCount,
               (mallinfo().uordblks - initial_heap_size) / kConnectionCount);
}

}  // namespace
}  // namespace sparsefs::net
