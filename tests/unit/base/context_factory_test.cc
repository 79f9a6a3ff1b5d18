#include "base/context_factory.h"

#include <gtest/gtest.h>

namespace sparsefs {
namespace {

using namespace std::chrono_literals;

TEST(ContextFactoryTest, RenewsTheTimeoutOfAJobForEachRequest) {
  const std::stop_source stop_source;
  const CallContext job{make_deadline(1h), Priority::kCommit, stop_source.get_token()};
  const ContextFactory contexts(job);
  const SteadyClock::time_point request_time = SteadyClock::now();
  const CallContext request = contexts.make_context();
  EXPECT_GE(request.deadline, std::max(job.deadline, request_time + contexts.get_timeout()));
  EXPECT_LE(request.deadline, make_deadline(1h));
  EXPECT_EQ(request.priority, job.priority);
  EXPECT_EQ(request.stop_token, job.stop_token);
}

TEST(ContextFactoryTest, UnlimitedDeadlineDoesNotOverflow) {
  EXPECT_EQ(ContextFactory(CallContext{Deadline::max()}).make_context().deadline, Deadline::max());
}

TEST(ContextFactoryTest, EmptyCallerTokenDoesNotReplaceTheStopToken) {
  const std::stop_source shutdown;
  const std::stop_source caller;
  const ContextFactory contexts(1h, Priority::kDemandRead, shutdown.get_token());
  EXPECT_EQ(contexts.make_caller_context({}).stop_token, shutdown.get_token());
  EXPECT_EQ(contexts.make_caller_context(caller.get_token()).stop_token, caller.get_token());
}

}  // namespace
}  // namespace sparsefs
