#pragma once

#include <atomic>
#include <functional>
#include <list>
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
  // Counts a write request as running until its destruction.
  using Admission = std::unique_ptr<WriteGate, void (*)(WriteGate*)>;
  // Must make the kernel send a request for which record_inode_lock() is called, and wait until that has arrived or the
  // token is stopped.
  using PassBarrier = std::function<Status(const std::stop_token&)>;

  // Must precede each request of a direct write or a clone. Waits while the gate is closed, so the caller must hold no
  // staging space: the writeback of an msync may need it.
  Result<Admission> admit_write(const Caller& caller) EXCLUDES(mutex_);
  // For a running request whose call may have further requests, unknown to PartialWriteTable.
  void record_untracked_write() EXCLUDES(mutex_);
  // Must begin a request that holds the outer inode's lock exclusively and is not such a write, if its handler or its
  // caller may then wait for the backing inode's lock.
  void record_inode_lock() EXCLUDES(mutex_);
  bool may_have_partial_write() EXCLUDES(mutex_);
  // Returns when no direct write is partly applied. Each cache generation can have one caller at a time.
  Result<Closure> close_between_writes(ThreadId thread_id, const PassBarrier& pass_barrier) EXCLUDES(mutex_);
  // The number of admitted requests, or nothing while one is running.
  std::optional<uint64_t> count_writes_if_idle() EXCLUDES(mutex_);
  // Does what record_inode_lock() does, unless a request was admitted since `write_count` or an untracked one since the
  // last inode lock. The caller must have found no partial write after that count.
  bool try_close_idle_gate(uint64_t write_count) EXCLUDES(mutex_);

  // For a handover.
  std::optional<ThreadId> export_state() EXCLUDES(mutex_);
  void import_state(std::optional<ThreadId> writer_id) EXCLUDES(mutex_);

 private:
  void close_for_waiters() REQUIRES(mutex_);
  void open_gate() EXCLUDES(mutex_);

  Mutex mutex_;
  ConditionVariable opened_;
  // The thread of the writes since the last record_inode_lock(); kUnknownThread if there were several.
  std::optional<ThreadId> writer_id_ GUARDED_BY(mutex_);
  bool has_untracked_write_ GUARDED_BY(mutex_) = false;  // Since the last record_inode_lock().
  uint64_t write_count_ GUARDED_BY(mutex_) = 0;
  std::atomic<uint64_t> finished_write_count_ = 0;
  std::list<std::stop_source> waiters_ GUARDED_BY(mutex_);  // A stopped one counts in `closure_count_`.
  size_t closure_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::vfs
