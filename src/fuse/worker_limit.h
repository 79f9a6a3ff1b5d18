#pragma once

// Keeps surplus FUSE threads out of read() during a burst of small writes. A few busy threads find their next request
// without a wakeup, which costs more than such a write (journal/tiny-writes.md). A thread pauses only while small
// writes keep finishing, so requests that wait cannot deadlock the mount.

namespace sparsefs::fuse {

// Every FUSE thread calls these around each read of a request.
void begin_request_read();
void end_request_read(bool is_small_write);

}  // namespace sparsefs::fuse
