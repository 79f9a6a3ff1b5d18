#pragma once

#include "fuse/barrier_protocol.h"

namespace sparsefs::fuse {

// Makes the system calls of `request` in the barrier helper, and calls `send_reply` once, with an error number or 0.
void run_barrier_operation(const BarrierRequest& request, int backing_root,
                           void (&send_reply)(const BarrierRequest&, int));

}  // namespace sparsefs::fuse
