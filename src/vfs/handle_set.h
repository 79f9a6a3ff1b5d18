#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>

#include "base/mutex.h"
#include "overlay/open_file.h"

namespace sparsefs::vfs {

class FileHandle;

// The handles of one kernel inode, and the opens that are about to add one. Thread-safe.
class HandleSet {
 public:
  // Counts as an active handle from the start of an open until its FileHandle exists.
  class PendingOpen {
   public:
    explicit PendingOpen(HandleSet& handles);
    PendingOpen(PendingOpen&& other) noexcept : handles_(std::exchange(other.handles_, nullptr)) {}
    ~PendingOpen();

   private:
    HandleSet* handles_;
  };

  // False if no handle was used since its last close, so that every handle may be about to be released.
  bool has_active_handles() const { return active_count_ > 0; }
  // Grows with each open.
  uint64_t get_open_count() const { return open_count_; }
  // Revoked handles are left out. `predicate` must not block.
  bool has_handle(const std::function<bool(const FileHandle&)>& predicate) EXCLUDES(mutex_);

  // Calls `create_file`, and gives its result to every handle, as one step with respect to
  // FileHandle::mark_accessed(). Returns false, and does neither, if a handle has accessed the contents or an open is
  // pending; also if the result is null.
  bool try_replace_file(const std::function<std::shared_ptr<overlay::OpenFile>()>& create_file) EXCLUDES(mutex_);

 private:
  friend class FileHandle;

  std::atomic<size_t> active_count_ = 0;
  std::atomic<uint64_t> open_count_ = 0;
  Mutex mutex_;
  std::set<FileHandle*> handles_ GUARDED_BY(mutex_);
  size_t pending_open_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::vfs
