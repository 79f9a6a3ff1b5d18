#pragma once

#include <vector>

#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// The thread's process and up to 63 of its ancestors, as far as they can be inspected.
inline std::vector<ProcessId> list_process_and_ancestors(ProcessInspector& processes, ThreadId thread_id) {
  constexpr size_t kMaxProcessCount = 64;
  std::vector<ProcessId> ids;
  while (ids.size() < kMaxProcessCount && thread_id != kUnknownThread) {
    const ProcessStatus status = processes.get_process_status(thread_id);
    ids.push_back(status.id == kUnknownProcess ? thread_id : status.id);
    thread_id = status.parent_id;
  }
  return ids;
}

}  // namespace sparsefs::vfs
