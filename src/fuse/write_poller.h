#pragma once

// While one large write is in flight at a time, the next follows the reply within the time that waking a thread takes.
// So the thread that has replied polls the device briefly before it sleeps (journal/serialized-writes.md). That is the
// case for one writing thread, for writes that extend a file, and for all writes to a file before Linux 6.9.
namespace sparsefs::fuse {

// The calling thread has read a large write, and serves it until its next poll_after_large_write().
void begin_large_write();
// Returns at once unless the calling thread has just served the only large write. Otherwise it returns when
// `descriptor` is readable, or after 150 microseconds. At most one thread polls. A cancellation point.
void poll_after_large_write(int descriptor);

}  // namespace sparsefs::fuse
