#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <span>

#include "base/call_context.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

using CpuTime = std::chrono::nanoseconds;
// The CPU time that a thread has used, as of its last scheduler tick. Nothing unless it runs or waits for a CPU.
using ReadCpuTime = std::function<std::optional<CpuTime>(ThreadId)>;

// For threads that may be in a section of the kernel that is short and does not sleep. Returns once each has slept or
// has used more CPU time than such a section takes, or when `context` expires.
void wait_for_preempted_threads(std::span<const ThreadId> thread_ids, const ReadCpuTime& read_cpu_time,
                                const CallContext& context);

}  // namespace sparsefs::vfs
