#include <thread>

#include "net/http_fixture.h"
#include "net/socket.h"

namespace sparsefs::net {
namespace {

class CallerLoopTest : public HttpFixture {
 protected:
  void start_call(CallerLoop* loop, const Buffer& body = {}, const CallContext& context = make_test_context()) {
    client_->send_async(
        address_, {"PUT", "/", {}, {body}}, context,
        [this, thread_id = std::this_thread::get_id()](Result<HttpResponse> result) {
          EXPECT_EQ(std::this_thread::get_id(), thread_id);
          results_.push_back(std::move(result));
        },
        loop);
  }

  void wait_for_results(CallerLoop& loop, size_t count) {
    while (results_.size() < count) loop.run_events(make_test_context().deadline);
  }

  // The kernel accepts connections to the listener, and nothing reads them.
  File open_unresponsive_listener() {
    File listener = get_value(open_listener("127.0.0.1:0"));
    address_ = std::format("127.0.0.1:{}", get_value(get_local_port(listener)));
    return listener;
  }

  std::vector<Result<HttpResponse>> results_;
};

TEST_F(CallerLoopTest, RunsCallsOnTheCallingThreadAndSharesConnectionsWithIoThreads) {
  start_server(echo_request);
  const Buffer body = make_random_buffer(3 * kMiB + 1);
  for (size_t round = 1; round <= 3; ++round) {
    const auto loop = client_->try_acquire_caller_loop();
    for (int index = 0; index < 15; ++index) start_call(loop.get(), body);
    wait_for_results(*loop, 15 * round);
    EXPECT_EQ(get_value(send_request()).status, 200);
  }
  for (const auto& result : results_) EXPECT_TRUE(get_body_text(get_value(result)) == as_string_view(body.span()));
}

TEST_F(CallerLoopTest, DestructionCancelsStartedAndUnstartedCalls) {
  const File listener = open_unresponsive_listener();
  auto loop = client_->try_acquire_caller_loop();
  start_call(loop.get());
  loop->run_events(Deadline());
  start_call(loop.get());
  loop.reset();
  ASSERT_EQ(results_.size(), 2);
  for (const auto& result : results_) EXPECT_TRUE(has_error_code(result, ErrorCode::kCancelled));

  start_server(echo_request);
  loop = client_->try_acquire_caller_loop();
  start_call(loop.get());
  wait_for_results(*loop, 3);
  EXPECT_EQ(get_value(results_[2]).status, 200);
}

TEST_F(CallerLoopTest, HonorsTheDeadlineAndAStopFromAnotherThread) {
  const File listener = open_unresponsive_listener();
  const auto loop = client_->try_acquire_caller_loop();
  start_call(loop.get(), {}, {make_deadline(std::chrono::milliseconds(20))});
  wait_for_results(*loop, 1);
  EXPECT_TRUE(has_error_code(results_[0], ErrorCode::kUnavailable));

  const std::stop_source stop_source;
  CallContext context = make_test_context();
  context.stop_token = stop_source.get_token();
  start_call(loop.get(), {}, context);
  loop->run_events(Deadline());
  const std::jthread stopper([&] { stop_source.request_stop(); });
  wait_for_results(*loop, 2);
  EXPECT_TRUE(has_error_code(results_[1], ErrorCode::kCancelled));
}

TEST_F(CallerLoopTest, InterruptEndsAWaitWithoutCalls) {
  const auto loop = client_->try_acquire_caller_loop();
  const Deadline deadline = make_test_context().deadline;
  const std::jthread interrupter([&] { loop->interrupt_wait(); });
  loop->run_events(deadline);
  EXPECT_LT(SteadyClock::now(), deadline);
}

TEST_F(CallerLoopTest, BoundsTheLoopCountAndReusesReleasedLoops) {
  std::vector<std::unique_ptr<CallerLoop>> loops;
  while (auto loop = client_->try_acquire_caller_loop()) {
    loops.push_back(std::move(loop));
    ASSERT_LE(loops.size(), 512);
  }
  EXPECT_GE(loops.size(), 256);  // A limit of 1,024 descriptors is reached before the bound.
  loops.pop_back();
  EXPECT_NE(client_->try_acquire_caller_loop(), nullptr);
}

}  // namespace
}  // namespace sparsefs::net
