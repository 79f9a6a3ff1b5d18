#pragma once

#include "base/procfs.h"

// Decides from the signal masks in /proc whether a signal ends a process. No I/O.

namespace sparsefs::vfs {

// Whether the thread ends as soon as it leaves the kernel, so that nothing waits for the result of its request. For a
// thread that is in its exit already, only a SIGKILL that was sent to its process counts.
bool has_pending_fatal_signal(const procfs::TaskStatus& thread);

// Whether SIGKILL is pending for the thread or its process. Unlike another signal, that also ends a stopped thread.
bool has_pending_kill_signal(const procfs::TaskStatus& thread);

// Whether a signal caused the exit of `thread`, for a mount that may not read its wait status. A signal that dumps core
// leaves no trace, and neither does one that found another signal pending.
bool shows_exit_by_signal(const procfs::TaskStatus& thread, const procfs::TaskStatus& main_thread);

}  // namespace sparsefs::vfs
