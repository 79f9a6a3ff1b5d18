#pragma once

#include "base/call_context.h"

namespace sparsefs::etcd {

// Gives each request of a job the whole timeout of the job's context. A job whose length grows with the filesystem,
// such as a scan, would otherwise fail every time once the filesystem is large enough.
class RequestTimeout {
 public:
  explicit RequestTimeout(CallContext context) : context_(std::move(context)) {}

  CallContext make_context() const {
    const SteadyClock::duration extension =
        std::min(SteadyClock::now() - start_time_, Deadline::max() - context_.deadline);
    return {context_.deadline + extension, context_.priority, context_.stop_token};
  }

 private:
  const CallContext context_;
  const SteadyClock::time_point start_time_ = SteadyClock::now();
};

}  // namespace sparsefs::etcd
