#pragma once

#include "vfs/process_inspector.h"

namespace sparsefs::vfs {

// Reads /proc. Most of its files need permission to trace the thread, which root has.
class ProcfsInspector final : public ProcessInspector {
 public:
  bool is_truncating_by_path(ThreadId thread_id) override;
  bool may_be_creating(ThreadId thread_id) override;
  std::vector<uint32_t> list_groups(ThreadId thread_id) override;
};

}  // namespace sparsefs::vfs
