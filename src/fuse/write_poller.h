#pragma once

// While one write is in flight at a time, the next follows the reply within the time that waking a thread takes.
// So the thread that has replied polls the device briefly before it sleeps. During a WriteSequence the other threads
// also stay out of read(), where each request would wake one (journal/serialized-writes.md). That is the case for one
// writing thread, for writes that extend a file or have a page-cache reader beside them, and with one mount.
// A thread also polls after a lookup, which rarely ends a series of requests (journal/small-operations.md).
namespace sparsefs::fuse {

enum class RequestKind { kWrite, kLookup, kOther };

// Must precede each read of `descriptor`. It ends within a few milliseconds of any request that does not continue the
// sequence, and of a write that blocks.
void wait_before_request(int descriptor);
// The calling thread has read a request from `descriptor`.
void record_request(int descriptor, RequestKind kind);
// The calling thread is about to answer its write. The next one can arrive before the reply's system call returns.
void record_write_reply();
// If so, only the thread that has read the last request may be reading the next.
bool is_write_sequence_active();

}  // namespace sparsefs::fuse
