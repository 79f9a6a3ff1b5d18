#pragma once

#include <memory>

#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// /proc shows how a process has ended until it is reaped, and from Linux 6.15 on, a pidfd that was opened earlier shows
// it afterwards. Returns null for a kernel thread.
std::shared_ptr<const ExitWatch> watch_process_exit(ProcessId process_id);

}  // namespace sparsefs::vfs
