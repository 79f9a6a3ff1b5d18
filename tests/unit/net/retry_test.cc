#include "net/retry.h"

#include <gtest/gtest.h>

namespace sparsefs::net {
namespace {

TEST(RetryTest, RetriesOnlyUnavailable) {
  int attempt_count = 0;
  const Status status = retry_while_unavailable({Deadline::max()}, [&]() -> Status {
    return make_error(++attempt_count < 3 ? ErrorCode::kUnavailable : ErrorCode::kCorrupt, "failure");
  });
  EXPECT_TRUE(has_error_code(status, ErrorCode::kCorrupt));
  EXPECT_EQ(attempt_count, 3);
}

TEST(RetryTest, StopsAtDeadline) {
  const CallContext context{make_deadline(Duration(30))};
  const Status status =
      retry_while_unavailable(context, []() -> Status { return make_error(ErrorCode::kUnavailable, "failure"); });
  EXPECT_TRUE(has_error_code(status, ErrorCode::kUnavailable));
  EXPECT_TRUE(context.is_expired());
}

TEST(RetryTest, StopRequestEndsBackoff) {
  std::stop_source stop_source;
  const CallContext context{.deadline = Deadline::max(), .stop_token = stop_source.get_token()};
  Backoff backoff;
  EXPECT_TRUE(backoff.wait(context));
  stop_source.request_stop();
  EXPECT_FALSE(backoff.wait(context));
}

}  // namespace
}  // namespace sparsefs::net
