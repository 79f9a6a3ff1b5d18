#include "vfs/process/process_registry.h"

namespace sparsefs::vfs {

Deadline ProcessRegistry::get_exit_deadline(ProcessId process_id) {
  const Deadline deadline = make_deadline(options_.resolution_timeout);
  MutexLock lock(mutex_);
  // Past its deadline, an exit closes its remaining files without waiting, so its entry is soon unused.
  std::erase_if(exit_deadlines_,
                [&](const auto& entry) { return entry.second + 3 * options_.resolution_timeout < deadline; });
  return exit_deadlines_.try_emplace(process_id, deadline).first->second;
}

}  // namespace sparsefs::vfs
