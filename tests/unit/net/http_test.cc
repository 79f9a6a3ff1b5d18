#include <future>
#include <latch>
#include <thread>

#include "net/http_fixture.h"

namespace sparsefs::net {
namespace {

using HttpTest = HttpFixture;

TEST_F(HttpTest, EchoesBodiesAtRecordAndBatchBoundaries) {
  start_server(echo_request);
  for (const size_t size : {0, 1, 4095, 4096, 16384, 16385, 262144, 1048577, 8388608}) {
    const Buffer body = make_random_buffer(size);
    const HttpBody parts = {body.slice(0, size / 3), Buffer(), body.slice(size / 3, size - size / 3)};
    const HttpResponse response = get_value(send_request({"PUT", "/a?b=c", {{"x-key", "value"}}, parts}));
    ASSERT_EQ(response.body.size(), 1);
    EXPECT_TRUE(get_body_text(response) == as_string_view(body.span())) << size;
    EXPECT_EQ(response.headers.at("x-request"), "PUT /a?b=c");
    EXPECT_EQ(response.headers.at("x-key"), "value");
    EXPECT_TRUE(size < 4096 || reinterpret_cast<uintptr_t>(response.body[0].data()) % 4096 == 0) << size;
  }
}

TEST_F(HttpTest, MatchesConcurrentResponsesToTheirRequests) {
  start_server(echo_request);
  constexpr int kCallCount = 200;
  const Buffer data = make_random_buffer(2 * kMiB);
  std::latch completions(kCallCount);
  for (size_t index = 0; index < kCallCount; ++index) {
    const Buffer body = data.slice(index, index * index * 37);
    client_->send_async(address_, {"POST", "/", {}, {body}}, make_test_context(),
                        [&, body](const Result<HttpResponse>& result) {
                          EXPECT_TRUE(result && get_body_text(*result) == as_string_view(body.span()));
                          completions.count_down();
                        });
  }
  completions.wait();
  client_.reset();
}

TEST_F(HttpTest, ResolvesHostNames) {
  start_server(echo_request);
  address_ = std::format("localhost:{}", server_->get_port());
  EXPECT_EQ(get_value(send_request()).status, 200);
}

TEST_F(HttpTest, OmitsBodyForHeadAndNoContent) {
  start_server([](std::unique_ptr<PendingRequest> pending) {
    pending->discard_body_and_respond(
        {pending->get_header().method == "DELETE" ? 204 : 200, {}, {make_random_buffer(10)}});
  });
  const HttpResponse response = get_value(send_request({"HEAD", "/"}));
  EXPECT_EQ(response.headers.at("content-length"), "10");
  EXPECT_EQ(get_body_text(response), "");
  EXPECT_EQ(get_body_text(get_value(send_request({"DELETE", "/"}))), "");
  EXPECT_EQ(get_body_text(get_value(send_request())).size(), 10);
}

TEST_F(HttpTest, RejectDiscardsBodyAndKeepsConnection) {
  options_.max_connection_count = 1;
  start_server([](std::unique_ptr<PendingRequest> pending) {
    EXPECT_EQ(pending->get_content_length(), 3 * kMiB);
    pending->discard_body_and_respond({503});
  });
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(get_value(send_request({"POST", "/", {}, {make_random_buffer(3 * kMiB)}})).status, 503);
  }
}

TEST_F(HttpTest, RefusesBodyPastLimit) {
  options_.max_body_size = 1000;
  start_server(echo_request);
  EXPECT_EQ(get_value(send_request({"PUT", "/", {}, {make_random_buffer(1001)}})).status, 413);
  EXPECT_EQ(get_value(send_request({"PUT", "/", {}, {make_random_buffer(16 * kMiB)}})).status, 413);
  EXPECT_EQ(get_value(send_request({"PUT", "/", {}, {make_random_buffer(1000)}})).status, 200);
}

TEST_F(HttpTest, RefusesInvalidRequestsBeforeSending) {
  start_server([](std::unique_ptr<PendingRequest>) { ADD_FAILURE() << "an invalid request reached the server"; });
  EXPECT_TRUE(has_error_code(send_request({"GET", "/a b"}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error_code(send_request({"GET", "/", {{"name", "a\r\nb: c"}}}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error_code(send_request({"GET", "/" + std::string(40000, 'a')}), ErrorCode::kTooLarge));
  address_ = "127.0.0.1";
  EXPECT_TRUE(has_error_code(send_request(), ErrorCode::kInvalidArgument));
}

TEST_F(HttpTest, ReconnectsAfterServerRestart) {
  start_server(echo_request);
  options_.listen_address = address_;
  EXPECT_EQ(get_value(send_request({"POST", "/"})).status, 200);
  server_.reset();
  start_server(echo_request);
  EXPECT_EQ(get_value(send_request({"POST", "/"})).status, 200);
}

TEST_F(HttpTest, RepeatsOnlyIdempotentRequestsOnPooledConnections) {
  std::atomic<int> dropped_count = 0;
  start_server([&](std::unique_ptr<PendingRequest> pending) {
    if (pending->get_header().target == "/") return echo_request(std::move(pending));
    ++dropped_count;
  });
  for (const auto& [method, expected_count] : {std::pair("POST", 1), std::pair("PUT", 2)}) {
    dropped_count = 0;
    get_value(send_request());
    EXPECT_TRUE(has_error_code(send_request({method, "/drop"}), ErrorCode::kUnavailable));
    EXPECT_EQ(dropped_count, expected_count) << method;
  }
}

TEST_F(HttpTest, DroppedResponderClosesConnection) {
  start_server(
      [](std::unique_ptr<PendingRequest> pending) { pending->accept([](const HttpRequest&, HttpResponder) {}); });
  const CallContext context = make_test_context();
  EXPECT_TRUE(has_error_code(client_->send(address_, {"GET", "/"}, context), ErrorCode::kUnavailable));
  EXPECT_FALSE(context.is_expired());
}

// Holds the first request unanswered.
class SuspendedHttpTest : public HttpFixture {
 protected:
  ~SuspendedHttpTest() override { server_.reset(); }

  std::unique_ptr<PendingRequest> start_call(const CallContext& context) {
    start_server([this](std::unique_ptr<PendingRequest> pending) { pending_.set_value(std::move(pending)); });
    client_->send_async(address_, {"GET", "/"}, context,
                        [this](Result<HttpResponse> result) { result_.set_value(std::move(result)); });
    return pending_.get_future().get();
  }

  Result<HttpResponse> wait_for_result() { return result_.get_future().get(); }

  std::promise<std::unique_ptr<PendingRequest>> pending_;
  std::promise<Result<HttpResponse>> result_;
};

TEST_F(SuspendedHttpTest, DeadlineExpiresAsUnavailable) {
  start_server([this](std::unique_ptr<PendingRequest> pending) { pending_.set_value(std::move(pending)); });
  const CallContext context{make_deadline(Duration(100))};
  EXPECT_TRUE(has_error_code(client_->send(address_, {"GET", "/"}, context), ErrorCode::kUnavailable));
  EXPECT_TRUE(context.is_expired());
}

TEST_F(SuspendedHttpTest, StopRequestCancelsCall) {
  std::stop_source stop_source;
  const auto pending = start_call({.deadline = Deadline::max(), .stop_token = stop_source.get_token()});
  stop_source.request_stop();
  EXPECT_TRUE(has_error_code(wait_for_result(), ErrorCode::kCancelled));
}

TEST_F(SuspendedHttpTest, ClientDestructorCancelsCall) {
  const auto pending = start_call(make_test_context());
  client_.reset();
  EXPECT_TRUE(has_error_code(wait_for_result(), ErrorCode::kCancelled));
}

TEST_F(SuspendedHttpTest, PendingRequestOutlivesServer) {
  const auto pending = start_call(make_test_context());
  server_.reset();
  EXPECT_TRUE(has_error_code(wait_for_result(), ErrorCode::kUnavailable));
  const auto capture = std::make_shared<int>();
  pending->accept([capture](const HttpRequest&, HttpResponder) { ADD_FAILURE() << "handler called after shutdown"; });
  EXPECT_EQ(capture.use_count(), 1);
}

TEST_F(SuspendedHttpTest, HandlerLivesUntilResponseIsSent) {
  std::promise<HttpResponder> responder;
  auto capture = std::make_shared<int>();
  const std::weak_ptr<int> observer = capture;
  start_call(make_test_context())->accept([&, capture = std::move(capture)](const HttpRequest&, HttpResponder respond) {
    responder.set_value(std::move(respond));
  });
  HttpResponder respond = responder.get_future().get();
  EXPECT_FALSE(observer.expired());
  respond({201});
  EXPECT_EQ(get_value(wait_for_result()).status, 201);
  for (const CallContext context = make_test_context(); !observer.expired();) {
    ASSERT_FALSE(context.is_expired());
    std::this_thread::sleep_for(Duration(1));
  }
}

}  // namespace
}  // namespace sparsefs::net
