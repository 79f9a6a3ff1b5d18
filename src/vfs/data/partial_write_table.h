#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

class FileHandle;
struct SavedPartialWrites;
struct ObjectTables;

// A write() of which only the first requests have been applied.
struct PartialWrite {
  const FileHandle* handle = nullptr;
  ByteRange remainder;
};

// The partial write of each thread in one file. An entry that outlives its thread is a write() that the kernel ended
// between two requests. Thread-safe; takes no lock while it is empty.
class PartialWriteTable {
 public:
  void add_write(ThreadId thread_id, PartialWrite write) EXCLUDES(mutex_);
  // Removes the entry. Returns nothing if there is none, or if its handle is revoked.
  std::optional<PartialWrite> take_write(ThreadId thread_id) EXCLUDES(mutex_);
  std::vector<ThreadId> list_threads() EXCLUDES(mutex_);
  // Must precede the destruction of `handle`.
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);

  // Records a request that may belong to a write() whose remainder is unknown. With `is_short`, only a writev(2) of
  // many buffers can continue it.
  void record_unknown_write(ByteRange request, bool is_short) {
    (is_short ? unknown_short_end_ : unknown_end_) = request.end();
  }
  // Whether the request of an append at `offset` may continue such a write(). The kernel runs no other write() between
  // the requests of an append.
  bool may_continue_unknown_write(uint64_t offset, bool has_many_buffers) const {
    return offset == unknown_end_ || (has_many_buffers && offset == unknown_short_end_);
  }

  // For a handover.
  SavedPartialWrites export_state(ObjectTables& tables) EXCLUDES(mutex_);
  void import_state(const SavedPartialWrites& saved, const ObjectTables& tables) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::map<ThreadId, PartialWrite> writes_ GUARDED_BY(mutex_);
  std::atomic<size_t> write_count_ = 0;  // The size of writes_.
  std::atomic<uint64_t> unknown_end_ = UINT64_MAX;
  std::atomic<uint64_t> unknown_short_end_ = UINT64_MAX;
};

}  // namespace sparsefs::vfs
