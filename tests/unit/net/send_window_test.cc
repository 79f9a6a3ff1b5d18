#include "net/send_window.h"

#include <deque>
#include <latch>

#include "net/http_fixture.h"
#include "support/manual_clock.h"

namespace sparsefs::net {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kGrantSize = SendLimitPolicy::kMinGrantSize;
constexpr uint64_t kInitialLimit = SendLimitPolicy::kInitialLimit;

// A path that has one bottleneck, and a sender that always fills its limit.
struct Path {
  double bytes_per_second = 0;
  double queue_seconds = 0;
  double base_delay_seconds = 0;
  double random_loss_rate = 0;
};

struct PathOutcome {
  double utilization = 0;
  double loss_rate = 0;
};

PathOutcome simulate_path(SendLimitPolicy& policy, const Path& path) {
  constexpr int kRoundCount = 500;
  PathOutcome outcome;
  for (int round = -kRoundCount; round < kRoundCount; ++round) {
    const uint64_t limit = policy.get_limit();
    const auto sent = static_cast<double>(limit);
    const double accepted = std::min(sent, path.bytes_per_second * (path.base_delay_seconds + path.queue_seconds));
    const double lost = sent - accepted * (1 - path.random_loss_rate);
    const double delay = std::max(path.base_delay_seconds, accepted / path.bytes_per_second);
    for (size_t index = 0; index < SendLimitPolicy::kConnectionCount; ++index) {
      policy.record_delay(std::chrono::duration_cast<SteadyClock::duration>(std::chrono::duration<double>(delay)));
    }
    if (lost > 0) policy.record_retransmission(static_cast<uint64_t>(lost), limit, true);
    policy.record_delivery(limit, true);
    if (round < 0) continue;
    outcome.utilization += accepted / delay / path.bytes_per_second / kRoundCount;
    outcome.loss_rate += lost / sent / kRoundCount;
  }
  return outcome;
}

TEST(SendLimitPolicyTest, FillsEveryPathWithLittleLossAlsoAfterAnotherPath) {
  const std::vector<Path> paths = {{25e6, 0.05, 0.002},      {12e9, 0.001, 0.001}, {2.5e6, 0.1, 0.002},
                                   {1e9, 0.02, 0.08, 0.005}, {25e6, 0.05, 0.06},   {3e9, 0.01, 0.001, 0.05}};
  SendLimitPolicy policy;
  for (const Path& path : paths) {
    SCOPED_TRACE(path.bytes_per_second);
    const PathOutcome outcome = simulate_path(policy, path);
    EXPECT_GT(outcome.utilization, 0.95);
    // TCP alone handles a queue that is too short to be measured.
    if (path.queue_seconds >= 0.02) {
      EXPECT_LT(outcome.loss_rate, 0.02);
    }
  }
}

TEST(SendLimitPolicyTest, OnlyALossTakesTheLimitBelowItsInitialValue) {
  SendLimitPolicy policy;
  policy.record_delivery(kInitialLimit, true);
  policy.record_delay(1s);
  policy.record_retransmission(kGiB, kInitialLimit, false);
  EXPECT_EQ(policy.get_limit(), kInitialLimit);
  policy.record_retransmission(kGiB, kInitialLimit, true);
  EXPECT_EQ(policy.get_limit(), SendLimitPolicy::kMinLimit);
}

class SendWindowTest : public testing::Test {
 protected:
  struct Upload {
    SendWindow::SenderId id;
    uint64_t granted_bytes = 0;
    SendQueueState socket;
    std::atomic<bool> has_slow_server = false;
  };

  // The descriptor of an upload is its index.
  Upload& add_upload(uint64_t size, Duration age = {}) {
    Upload& upload = uploads_.emplace_back();
    upload.id = window_.add_sender(
        clock_.now() - age, size, [&](uint64_t grant) { upload.granted_bytes += grant; }, &upload.has_slow_server);
    upload.granted_bytes += window_.request_grant(upload.id);
    if (upload.granted_bytes == 0) return upload;
    window_.attach_socket(upload.id, static_cast<int>(uploads_.size() - 1));
    upload.socket.queued_bytes = upload.granted_bytes;
    EXPECT_EQ(window_.request_grant(upload.id), 0);
    return upload;
  }

  ManualClock clock_;
  std::deque<Upload> uploads_;
  int poll_request_count_ = 0;
  SendWindow window_{clock_, [this](int descriptor) { return uploads_[descriptor].socket; },
                     [this] { ++poll_request_count_; }};
};

TEST_F(SendWindowTest, GrantsAcknowledgedBytesToTheEarliestUpload) {
  Upload& running = add_upload(kInitialLimit);
  const Upload& later = add_upload(kGrantSize);
  const Upload& earlier = add_upload(kGrantSize, 1s);
  EXPECT_EQ(poll_request_count_, 1);
  EXPECT_TRUE(window_.poll_sockets());
  EXPECT_EQ(earlier.granted_bytes, 0);

  running.socket.queued_bytes -= kGrantSize / 2;
  EXPECT_TRUE(window_.poll_sockets());
  EXPECT_EQ(earlier.granted_bytes, kGrantSize);
  EXPECT_EQ(later.granted_bytes, 0);

  window_.remove_sender(running.id);
  EXPECT_EQ(later.granted_bytes, kGrantSize);
  EXPECT_FALSE(window_.poll_sockets());
}

TEST_F(SendWindowTest, UploadToASlowServerNeitherHoldsNorShrinksTheWindow) {
  Upload& slow = add_upload(4 * kMiB);
  const Upload& next = add_upload(kGrantSize);
  for (int count = 0; count < 10; ++count) {
    slow.has_slow_server = count > 4;
    slow.socket = {.retransmitted_bytes = slow.has_slow_server ? count * kGiB : 0, .is_recovering = true};
    clock_.advance(90ms);
    const uint64_t limit = window_.get_limit();
    window_.poll_sockets();
    window_.request_grant(slow.id);
    EXPECT_GE(window_.get_limit(), limit);
  }
  EXPECT_EQ(next.granted_bytes, kGrantSize);
}

TEST_F(SendWindowTest, StalledUploadDelaysOthersOnlyForTheAgeLimitAndGetsNoGrant) {
  Upload& stalled = add_upload(4 * kMiB);
  const Upload& next = add_upload(kGrantSize);
  clock_.advance(SendLimitPolicy().get_max_grant_age() - 1ms);
  window_.poll_sockets();
  EXPECT_EQ(next.granted_bytes, 0);
  clock_.advance(1ms);
  window_.poll_sockets();
  EXPECT_EQ(next.granted_bytes, kGrantSize);
  EXPECT_EQ(stalled.granted_bytes, kInitialLimit);

  stalled.socket = {.retransmitted_bytes = 2000};
  window_.poll_sockets();
  EXPECT_GT(stalled.granted_bytes, kInitialLimit);
  EXPECT_EQ(window_.remove_sender(stalled.id), 2000);
}

TEST_F(SendWindowTest, BytesThatWaitForTheReceiverDoNotCount) {
  add_upload(4 * kMiB).socket.is_receiver_full = true;
  const Upload& next = add_upload(kGrantSize);
  window_.poll_sockets();
  EXPECT_EQ(next.granted_bytes, kGrantSize);
}

using WindowedUploadTest = HttpFixture;

TEST_F(WindowedUploadTest, DeliversEveryByteBesideUploadsToAFrozenServer) {
  start_server(echo_request);
  const File listener = get_value(open_listener("127.0.0.1:0"));
  const std::string frozen_address = std::format("127.0.0.1:{}", get_value(get_local_port(listener)));
  const Buffer bytes = make_random_buffer(4 * kMiB);
  constexpr int kUploadCount = 40;
  std::latch delivered(kUploadCount);
  std::latch cancelled(kUploadCount);
  const std::stop_source stop;
  const CallContext stoppable_context{Deadline::max(), Priority::kCommit, stop.get_token()};
  for (size_t index = 0; index < kUploadCount; ++index) {
    const auto on_cancellation = [&](const Result<HttpResponse>& result) {
      EXPECT_TRUE(has_error_code(result, ErrorCode::kCancelled));
      cancelled.count_down();
    };
    client_->send_async(frozen_address, {"PUT", "/", {}, {bytes}}, stoppable_context, on_cancellation, nullptr,
                        std::make_shared<UploadTrace>());
    const size_t size = 1 + index * index * 2503;
    const auto on_response = [&, size](const Result<HttpResponse>& result) {
      EXPECT_TRUE(result && get_body_text(*result) == as_string_view(bytes.span().first(size)));
      delivered.count_down();
    };
    const HttpBody body = {bytes.slice(0, size / 3), bytes.slice(size / 3, size - size / 3)};
    client_->send_async(address_, {"PUT", "/", {}, body}, make_test_context(), on_response, nullptr,
                        std::make_shared<UploadTrace>());
  }
  delivered.wait();
  std::stop_source(stop).request_stop();
  cancelled.wait();
  client_.reset();
}

}  // namespace
}  // namespace sparsefs::net
