#pragma once

#include "base/call_context.h"

namespace sparsefs {

// Gives each request of a process or a job its own deadline, and the same priority and stop token. Thread-safe.
class ContextFactory {
 public:
  ContextFactory(SteadyClock::duration timeout, Priority priority, std::stop_token stop_token = {})
      : timeout_(timeout), priority_(priority), stop_token_(std::move(stop_token)) {}
  // Gives each request the whole time that `job_context` has left now. A job whose length grows with the filesystem,
  // such as a scan, would otherwise fail every time once the filesystem is large enough.
  explicit ContextFactory(const CallContext& job_context)
      : ContextFactory(job_context.deadline - SteadyClock::now(), job_context.priority, job_context.stop_token) {}

  CallContext make_context() const { return make_context(priority_); }
  CallContext make_context(Priority priority) const {
    const SteadyClock::time_point now = SteadyClock::now();
    return {now + std::min(timeout_, Deadline::max() - now), priority, stop_token_};
  }
  // `caller_token` replaces the factory's stop token, unless it is empty.
  CallContext make_caller_context(const std::stop_token& caller_token) const {
    return make_caller_context(caller_token, priority_);
  }
  CallContext make_caller_context(const std::stop_token& caller_token, Priority priority) const {
    return {make_context().deadline, priority, caller_token.stop_possible() ? caller_token : stop_token_};
  }
  // For one call that covers the whole store or a whole tree, and bounds its own requests.
  CallContext make_pass_context() const { return {make_deadline(std::chrono::hours(6)), priority_, stop_token_}; }

  Duration get_timeout() const { return std::chrono::floor<Duration>(timeout_); }
  const std::stop_token& get_stop_token() const { return stop_token_; }

 private:
  SteadyClock::duration timeout_;
  Priority priority_;
  std::stop_token stop_token_;
};

}  // namespace sparsefs
