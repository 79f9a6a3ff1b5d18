#pragma once

#include "base/procfs.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

// Stores `bytes` at `address` of the thread's shared mapping, as the thread itself would. Waits for its mmap lock, and
// for page reads and writeback, so the caller must hold no lock.
Status store_to_mapping(ThreadId thread_id, uint64_t address, ByteSpan bytes);

}  // namespace sparsefs::vfs
