#pragma once

#include <deque>
#include <map>
#include <thread>

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"
#include "vfs/names/name_locks.h"

namespace sparsefs::vfs {

// Reads the rest of a path in the etcd request of its first lookup, which also pins the file of a read-only open. What
// was read answers only later requests of the same system call, each once. It was therefore read after that call began,
// like the answer to a lookup of its own. Thread-safe.
class PathPrefetcher {
 public:
  struct Entry {
    EntryName name;
    uint64_t name_version = 0;  // From NameLocks, before the read.
    SteadyClock::time_point fetch_time;
    std::optional<Inode> inode;  // Nothing if the name does not exist.
  };
  struct PinnedHead {
    metadata::PinnedInode head;
    uint64_t base_version = 0;  // From InodeTable, before the pin.
    SteadyClock::time_point fetch_time;
  };

  PathPrefetcher(const Environment& environment, InodeTable& inodes, NameLocks& name_locks);

  // For LOOKUP. Returns nothing if the caller must read the name by itself.
  Result<std::optional<Entry>> fetch_entry(ThreadId thread_id, const EntryName& name, const CallContext& context)
      EXCLUDES(mutex_);
  // For OPEN, which ends the walk. Returns nothing if the caller must pin the head by itself.
  std::optional<PinnedHead> take_head(ThreadId thread_id, InodeId inode_id) EXCLUDES(mutex_);

 private:
  struct Walk {
    CallId call_id = 0;
    std::deque<Entry> entries;  // Those that the kernel has yet to ask for.
    std::optional<PinnedHead> pinned_head;
    Deadline expiry;
  };

  Result<Walk> read_walk(CallId call_id, const EntryName& name, const PathArgument& argument,
                         const CallContext& context);
  Walk take_walk(ThreadId thread_id) EXCLUDES(mutex_);
  void store_walk(ThreadId thread_id, Walk walk) EXCLUDES(mutex_);
  void remove_expired_walks() EXCLUDES(mutex_);

  Clock& clock_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  Mutex mutex_;
  std::map<ThreadId, Walk> walks_ GUARDED_BY(mutex_);
  std::jthread expiry_thread_;
};

}  // namespace sparsefs::vfs
