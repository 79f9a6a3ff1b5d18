#pragma once

#include <map>
#include <thread>

#include "vfs/environment.h"
#include "vfs/inode_table.h"

namespace sparsefs::vfs {

// The opens that failed with ESTALE, and that the kernel is about to repeat.
//
// The kernel repeats the lookup and the open only once. The second attempt must succeed however fast other hosts
// commit, so that thread's lookup opens the file on its behalf: it holds a reservation, which is a reference in
// InodeTable until the open takes it over. Thread-safe.
class OpenRetryTable {
 public:
  struct Reservation {
    KernelInodePointer node;  // Null if the retry made no lookup.
    EntryName name;
  };

  OpenRetryTable(const Environment& environment, InodeTable& inodes);

  void add_retry(ThreadId thread_id, const EntryName& name) EXCLUDES(mutex_);
  bool has_retry(ThreadId thread_id, const EntryName& name) EXCLUDES(mutex_);
  // Takes over a reference to `node`. A null `node` ends the retry.
  void reserve_node(ThreadId thread_id, const EntryName& name, KernelInodePointer node) EXCLUDES(mutex_);
  // Ends the caller's retry, if it has one. The reserved node comes with a reference.
  std::optional<Reservation> take_retry(ThreadId thread_id, const EntryName& name) EXCLUDES(mutex_);
  bool is_reserved(const KernelInode& node) EXCLUDES(mutex_);

 private:
  // Callers outside the daemon's PID namespace all have thread ID 0, and are told apart by the name that they open.
  using RetryKey = std::pair<ThreadId, EntryName>;
  struct Retry {
    Deadline expiry;
    size_t caller_count = 0;
    Reservation reservation;
  };

  static RetryKey make_key(ThreadId thread_id, const EntryName& name);
  void remove_expired_retries() EXCLUDES(mutex_);

  const Duration timeout_;
  Clock& clock_;
  InodeTable& inodes_;
  Mutex mutex_;
  std::map<RetryKey, Retry> retries_ GUARDED_BY(mutex_);
  std::jthread expiry_thread_;
};

}  // namespace sparsefs::vfs
