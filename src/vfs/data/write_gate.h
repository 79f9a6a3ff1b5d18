#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "base/mutex.h"
#include "base/result.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

// Lets a request of the backing mount exclude the direct writes to one file, as the outer inode's lock would.
//
// Its caller holds the backing inode's lock, for which a holder of the outer lock may wait. So it must not wait for
// that holder to finish, as a barrier does. It proceeds when any request that holds the outer lock exclusively arrives
// (journal/stacked-mounts.md). Thread-safe.
class WriteGate {
 public:
  // Opens the gate at its destruction.
  using Closure = std::unique_ptr<WriteGate, void (*)(WriteGate*)>;
  // Must make the kernel send a request for which record_inode_lock() is called, and wait until that has arrived or the
  // token is stopped.
  using PassBarrier = std::function<Status(const std::stop_token&)>;

  // Must precede each request of a direct write or a clone. Waits while the gate is closed.
  Status admit_write(const Caller& caller) EXCLUDES(mutex_);
  // Must begin a request that holds the outer inode's lock exclusively and is not such a write, if its handler or its
  // caller may then wait for the backing inode's lock.
  void record_inode_lock() EXCLUDES(mutex_);
  bool may_have_partial_write() EXCLUDES(mutex_);
  // Returns when no direct write is partly applied. The backing inode's lock permits one caller at a time.
  Result<Closure> close_between_writes(ThreadId thread_id, const PassBarrier& pass_barrier) EXCLUDES(mutex_);

  // For a handover.
  std::optional<ThreadId> export_state() EXCLUDES(mutex_);
  void import_state(std::optional<ThreadId> writer_id) EXCLUDES(mutex_);

 private:
  void open_gate() EXCLUDES(mutex_);

  Mutex mutex_;
  ConditionVariable opened_;
  // The thread of the writes since the last record_inode_lock(); kUnknownThread if there were several.
  std::optional<ThreadId> writer_id_ GUARDED_BY(mutex_);
  std::optional<std::stop_source> waiter_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs::vfs
