#pragma once

#include "vfs/flush/flush_executor.h"

namespace sparsefs::vfs {

// Tells the other hosts of the writes that a crash of the previous process has lost, as a discard does. Call it before
// the first request, unless this process has taken over from a running one.
void mark_crashed_writes(FlushEnvironment& shared);

}  // namespace sparsefs::vfs
