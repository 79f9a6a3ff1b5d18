#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/state_codec.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

class FileHandle;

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

 private:
  friend StateCodec<PartialWriteTable>;

  Mutex mutex_;
  std::map<ThreadId, PartialWrite> writes_ GUARDED_BY(mutex_);
  std::atomic<size_t> write_count_ = 0;  // The size of writes_.
};

}  // namespace sparsefs::vfs
