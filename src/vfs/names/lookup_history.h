#pragma once

#include <map>
#include <optional>
#include <thread>

#include "vfs/environment.h"
#include "vfs/inode/handle_set.h"

namespace sparsefs::vfs {

class InodeTable;
struct ObjectTables;
struct SavedLookupHistory;

// What each thread last looked up. The kernel splits a system call into requests, and the later ones do not say by
// which name their inode was found, or whether they repeat one that failed with ESTALE.
//
// Threads with no ID share their records, which are then kept per file and only briefly. Thread-safe.
class LookupHistory {
 public:
  using Key = std::pair<ThreadId, uint64_t>;
  template <typename T>
  struct Expiring {
    T value;
    Deadline expiry;
  };

  struct Record {
    EntryName name;
    KernelInodeId node_id = 0;
    InodeId inode_id = 0;
    bool may_be_rename_source = false;
    bool is_removed = false;      // The name led to the node only because the node is open.
    bool is_name_unused = false;  // And nothing has the name in the metadata.
    InodeId replacement_id = 0;   // Otherwise, the file that has it.
    // Pinned by the lookup of a repeated open, which must succeed even if the file is removed before its OPEN.
    std::optional<metadata::PinnedInode> pinned_head;
    HandleSet::IdReservation id_reservation;  // Of that lookup too.
  };

  explicit LookupHistory(const Environment& environment);

  void add_record(ThreadId thread_id, Record record) EXCLUDES(mutex_);
  // Returns the thread's last lookup if it found `node_id`.
  std::optional<Record> take_record(ThreadId thread_id, KernelInodeId node_id, InodeId inode_id) EXCLUDES(mutex_);
  // Whether the thread may have just found `inode_id` by another name than `name`, as the source of a rename.
  bool is_rename_source(ThreadId thread_id, InodeId inode_id, const EntryName& name) EXCLUDES(mutex_);
  void record_rename(InodeId inode_id) EXCLUDES(mutex_);

  // The kernel repeats an open that failed with ESTALE once, from the start of its path.
  void add_retry(ThreadId thread_id, KernelInodeId node_id) EXCLUDES(mutex_);
  bool is_retrying(ThreadId thread_id) EXCLUDES(mutex_);
  // Ends the thread's retry. Returns true if its first attempt was on `node_id` too.
  bool finish_retry(ThreadId thread_id, KernelInodeId node_id) EXCLUDES(mutex_);

  // For a handover.
  SavedLookupHistory export_state(ObjectTables& tables) EXCLUDES(mutex_);
  void import_state(const SavedLookupHistory& saved, InodeTable& inodes, const ObjectTables& tables) EXCLUDES(mutex_);

 private:
  static Key make_key(ThreadId thread_id, uint64_t file_id);
  Deadline make_expiry(ThreadId thread_id) const;
  void remove_expired_entries() EXCLUDES(mutex_);

  const Options& options_;
  Clock& clock_;
  Mutex mutex_;
  std::map<Key, Expiring<Record>> records_ GUARDED_BY(mutex_);
  std::map<Key, Expiring<KernelInodeId>> retries_ GUARDED_BY(mutex_);
  std::jthread expiry_thread_;
};

}  // namespace sparsefs::vfs
