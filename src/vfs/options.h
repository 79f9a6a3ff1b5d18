#pragma once

#include "base/call_context.h"

namespace sparsefs::vfs {

// Every timeout and limit of this module.
struct Options {
  Duration io_timeout = std::chrono::minutes(5);
  Duration shutdown_timeout = std::chrono::seconds(30);

  // The longest that a name or an attribute is cached, in the kernel and here together.
  Duration cache_timeout{1000};
  // How long the kernel has to repeat an open that failed with ESTALE.
  Duration open_retry_timeout{2000};

  // How long an open waits for the RELEASE of handles that were closed before it.
  Duration release_timeout{250};
  size_t close_thread_count = 32;
};

// Makes the contexts of calls to the cluster, and cancels them all at shutdown. Thread-safe.
class ContextFactory {
 public:
  explicit ContextFactory(Duration io_timeout) : io_timeout_(io_timeout) {}

  CallContext make_context(Priority priority = Priority::kDemandRead) const {
    return {make_deadline(io_timeout_), priority, stop_source_.get_token()};
  }
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  void cancel_calls() { stop_source_.request_stop(); }

 private:
  const Duration io_timeout_;
  std::stop_source stop_source_;
};

}  // namespace sparsefs::vfs
