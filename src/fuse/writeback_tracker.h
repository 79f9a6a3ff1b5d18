#pragma once

#include <functional>

#include "base/buffer.h"
#include "base/call_context.h"
#include "base/result.h"
#include "vfs/inode/cache_generation.h"

namespace sparsefs::fuse {

// Before Linux 6.16 the kernel ends the writeback of a page when it has queued the request, and only a holder of the
// inode lock can wait for the reply. These functions let the handler of an FSYNC, whose caller has that lock, wait for
// it inside the mount. They are thread-safe.

// Each FUSE thread calls these directly before and after its read of the device, and after its reply. `request` is
// empty if the read has failed, and may end after the fixed-size arguments.
void begin_device_read();
void end_device_read(ByteSpan request);
void end_device_request();

// Returns once each writeback of `node_id` that the kernel has queued before this call is answered. `send_request` must
// make the kernel send any request, and wait for the reply.
Status wait_for_queued_writebacks(vfs::KernelInodeId node_id, const std::function<Status()>& send_request,
                                  const CallContext& context);

}  // namespace sparsefs::fuse
