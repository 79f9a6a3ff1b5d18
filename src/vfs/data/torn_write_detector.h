#pragma once

#include "vfs/inode/handle.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// An exit or an exec ends the other threads of its process with SIGKILL, and the kernel then drops the remaining
// requests of their write() calls. No request shows that, so this compares the requests of each call with the length
// that /proc gives for it (journal/mappings-and-exits.md). Thread-safe.
class TornWriteDetector {
 public:
  // A direct request ends its call unless it has 256 pages, and each page holds a byte at least.
  static constexpr uint64_t kMinInspectedLength = 256;

  explicit TornWriteDetector(ProcessInspector& processes) : processes_(processes) {}

  // Must precede the reply to each request of a write(). `result` is that of the request. Returns false if the call
  // may have further requests although PartialWriteTable has no entry for it.
  bool record_request(FileHandle& handle, ByteRange range, const Caller& caller, const Status& result);
  // For a FLUSH by `closer`. Returns true, once, if a write() to `node` was ended together with its thread.
  bool take_torn_write(KernelInode& node, const Caller& closer);
  // For an FSYNC, beside which no write() runs. Forgets every partial write. Returns true if the request was sent on
  // behalf of an O_DSYNC write() that is incomplete.
  static bool take_torn_synchronous_write(FileHandle& handle, const Caller& caller);

 private:
  // The range of the call that has sent `request`, which continues no known partial write. Nothing if unknown.
  std::optional<ByteRange> find_call_range(FileHandle& handle, ByteRange request, ThreadId thread_id);

  ProcessInspector& processes_;
};

}  // namespace sparsefs::vfs
