#pragma once

#include "net/retry.h"

namespace sparsefs::etcd {

// Calls `attempt`, which reads at a revision that it has just obtained, again for as long as that revision is compacted
// in between (kConflict). A database that is nearly full keeps no old revision.
template <typename Attempt>
auto retry_while_compacted(const CallContext& context, Attempt attempt) -> decltype(attempt()) {
  for (net::Backoff backoff;;) {
    auto result = attempt();
    if (!has_error_code(result, ErrorCode::kConflict) || !backoff.wait(context)) return result;
  }
}

}  // namespace sparsefs::etcd
