#pragma once

#include <cstdint>
#include <stop_token>

#include "overlay/open_file.h"

namespace sparsefs::vfs {

// In the PID namespace of the mount. Threads outside that namespace and its descendants all have kUnknownThread.
using ThreadId = overlay::WriterId;
inline constexpr ThreadId kUnknownThread = overlay::kUnknownWriter;

// The origin of a request.
struct Caller {
  ThreadId thread_id = kUnknownThread;
  uint32_t uid = 0;
  uint32_t gid = 0;
  // Identifies the caller's descriptor table in a close, a direct read and a direct write, and is 0 in other requests.
  // A later process may have the same value.
  uint64_t lock_owner = 0;
  std::stop_token stop_token;  // Stopped when the caller no longer waits for the reply.
};

// What the mount found out about the opener of a handle, at its open.
struct OpenerFacts {
  bool is_traceable = true;
  // A close commits, so a writer whose death the mount cannot see must not use the handle.
  bool needs_visible_writers = false;
  uint64_t open_tick_count = 0;  // See procfs::get_tick_count().
};

}  // namespace sparsefs::vfs
