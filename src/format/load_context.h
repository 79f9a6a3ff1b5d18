#pragma once

#include <functional>
#include <optional>

#include "base/call_context.h"

namespace sparsefs::format {

// Bounds the loads of tree nodes for one operation.
struct LoadContext {
  LoadContext(CallContext limit) : limit(std::move(limit)) {}  // NOLINT(google-explicit-constructor)

  CallContext limit;                     // Of the whole operation.
  std::optional<Duration> load_timeout;  // Of each node.
  std::function<void()> on_load;         // If set, several threads call it, once for each node that was not cached.
};

}  // namespace sparsefs::format
