#pragma once

#include "overlay/open_file.h"

namespace sparsefs::fuse {

// What a request does not say about the system call that a thread is blocked in. Reading it needs permission to trace
// the thread, which root has; each function names its answer without that.

// Tells truncate(2) from the truncation in an open with O_TRUNC. False if unknown.
bool is_truncating_by_path(overlay::WriterId thread_id);
// Whether the thread's open has O_CREAT. True if unknown.
bool may_be_creating(overlay::WriterId thread_id);

}  // namespace sparsefs::fuse
