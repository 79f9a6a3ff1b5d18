#pragma once

#include <sys/types.h>

#include "base/buffer.h"

// Reads the payload of a large WRITE request into a pooled buffer that staging can keep, which saves copying it out of
// libfuse's buffer (journal/write-pipeline.md).
namespace sparsefs::fuse {

// As read(2) on the FUSE device, except that `buffer` may lack the payload of a WRITE. A cancellation point.
ssize_t receive_request(int descriptor, void* buffer, size_t capacity);

// Returns the payload that the calling thread's last request lacks, or an empty buffer if it is complete.
Buffer take_write_payload();

}  // namespace sparsefs::fuse
