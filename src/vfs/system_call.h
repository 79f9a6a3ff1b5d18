#pragma once

#include <array>
#include <optional>

#include "vfs/caller.h"

namespace sparsefs::vfs {

struct SystemCall {
  static constexpr long kNone = -1;  // The thread is blocked outside a system call, as in a page fault.

  long number = kNone;
  std::array<uint64_t, 6> arguments{};
};

// Returns the call that a thread is blocked in. A thread goes to sleep only after it has queued its request, so this
// waits up to `timeout` for it. Returns nothing if it still runs then, or without the permission to trace it.
std::optional<SystemCall> read_system_call(ThreadId thread_id, SteadyClock::duration timeout);

}  // namespace sparsefs::vfs
