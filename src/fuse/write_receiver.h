#pragma once

#include <linux/fuse.h>
#include <sys/types.h>

#include "base/buffer.h"
#include "base/units.h"
#include "overlay/staging_segment.h"

// Reads the payload of a large WRITE request into a pooled buffer that staging can keep, which saves copying it out of
// libfuse's buffer (journal/write-pipeline.md).
namespace sparsefs::fuse {

inline constexpr size_t kMaxWriteSize = overlay::StagingSegment::kCapacity;
inline constexpr size_t kMaxSmallWriteSize = 32 * kKiB;

// As read(2) on the FUSE device, except that `buffer` lacks the payload of a longer WRITE. The kernel stores the header
// in `header` too.
ssize_t receive_request(int descriptor, void* buffer, size_t capacity, fuse_in_header& header);

// Returns the payload that the calling thread's last request lacks, or an empty buffer if it is complete. A payload
// is the start of a block of 1 MiB.
Buffer take_write_payload();
// The same bytes, which stay with the thread.
ByteSpan peek_write_payload();

}  // namespace sparsefs::fuse
