// Http2Session against literal frames. The tests of EtcdClient run it against a real server.

#include "net/http2_session.h"

#include "net/blocking_stream.h"

namespace sparsefs::net {
namespace {

enum FrameType : uint8_t { kData = 0, kHeaders = 1, kResetStream = 3, kSettings = 4, kPing = 6, kGoAway = 7 };
constexpr uint8_t kEndStream = 1;
constexpr uint8_t kEndHeaders = 4;
constexpr std::string_view kStatus200 = "\x88";  // An index into HPACK's static table.

std::string make_frame(FrameType type, uint8_t flags, uint8_t stream_id, std::string_view payload = "") {
  const std::array<uint8_t, 9> header{
      0,        static_cast<uint8_t>(payload.size() >> 8), static_cast<uint8_t>(payload.size()), type, flags, 0, 0, 0,
      stream_id};
  return std::string(as_string_view(header)).append(payload);
}

class Http2SessionTest : public testing::Test {
 protected:
  Http2SessionTest() {
    std::array<int, 2> descriptors{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    client_.emplace(File(descriptors[0]));
    server_.emplace(File(descriptors[1]));
    session_.start_request({"POST", "/"}, "host:1");
    CHECK(deliver_frames(make_frame(kSettings, 0, 0) + make_frame(kHeaders, kEndHeaders, 1, kStatus200) +
                         make_frame(kData, 0, 1, "body")) == IoState::kNeedsRead);
  }

  Result<IoState> deliver_frames(const std::string& frames) {
    server_->send_text(frames);
    return session_.advance(*client_);
  }

  std::optional<Stream> client_;
  std::optional<BlockingStream> server_;
  Http2Session session_;
};

TEST_F(Http2SessionTest, ReturnsTrailersAndIsReusableAfterAPing) {
  const std::string trailer("\0\1k\1v", 5);
  ASSERT_TRUE(deliver_frames(make_frame(kHeaders, kEndHeaders | kEndStream, 1, trailer)) == IoState::kDone);
  const HttpResponse response = session_.take_response();
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(response.headers, (HttpHeaders{{"k", "v"}}));
  EXPECT_EQ(get_body_text(response), "body");

  server_->send_text(make_frame(kPing, 0, 0, "12345678"));
  ASSERT_TRUE(session_.try_prepare_reuse(*client_));
  session_.start_request({"POST", "/"}, "host:1");
  ASSERT_TRUE(deliver_frames(make_frame(kHeaders, kEndHeaders | kEndStream, 3, kStatus200)) == IoState::kDone);
  const HttpResponse second_response = session_.take_response();
  EXPECT_TRUE(second_response.headers.empty());
  EXPECT_EQ(get_body_text(second_response), "");
}

TEST_F(Http2SessionTest, IsNotReusableAfterGoAway) {
  ASSERT_TRUE(deliver_frames(make_frame(kData, kEndStream, 1)) == IoState::kDone);
  session_.take_response();
  server_->send_text(make_frame(kGoAway, 0, 0, std::string("\0\0\0\1\0\0\0\0", 8)));
  EXPECT_FALSE(session_.try_prepare_reuse(*client_));
}

TEST_F(Http2SessionTest, ResetWithoutAnErrorCodeDoesNotCompleteAResponse) {
  EXPECT_TRUE(
      has_error_code(deliver_frames(make_frame(kResetStream, 0, 1, std::string(4, 0))), ErrorCode::kUnavailable));
}

TEST_F(Http2SessionTest, ClosedConnectionDoesNotCompleteAResponse) {
  server_.reset();
  EXPECT_TRUE(has_error_code(session_.advance(*client_), ErrorCode::kUnavailable));
}

TEST_F(Http2SessionTest, ProtocolViolationFailsWithoutATimeout) {
  EXPECT_TRUE(has_error_code(deliver_frames(make_frame(kData, kEndStream, 0)), ErrorCode::kUnavailable));
}

TEST_F(Http2SessionTest, BodySizeIsLimited) {
  const std::string payload(16 * kKiB, 'x');
  for (size_t index = 1; index < kMaxHttp2BodySize / payload.size(); ++index) {
    ASSERT_TRUE(deliver_frames(make_frame(kData, 0, 1, payload)) == IoState::kNeedsRead);
  }
  Result<IoState> state = deliver_frames(make_frame(kData, kEndStream, 1, payload));
  while (state == IoState::kNeedsRead) state = session_.advance(*client_);  // A stream yields after each MiB.
  EXPECT_TRUE(has_error_code(state, ErrorCode::kTooLarge));
}

}  // namespace
}  // namespace sparsefs::net
