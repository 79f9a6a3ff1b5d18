#pragma once

#include <map>
#include <set>

#include "base/state_codec.h"
#include "vfs/environment.h"
#include "vfs/flush/death_rules.h"

namespace sparsefs::vfs {

// The files whose changes on this host were discarded with no error to their writer, until a call returns that error.
// An entry outlives the handles of its file. Past max_discard_record_count, the oldest is removed. Thread-safe.
class DiscardTable {
 public:
  explicit DiscardTable(const Environment& environment)
      : max_entry_count_(environment.options.max_discard_record_count), processes_(environment.services.processes) {}

  void record_discard(InodeId inode_id, ProcessTime death_time) EXCLUDES(mutex_);
  // For ClosePhase::kUnsynced. Returns the function to call once the changes are the newest draft of the file, or
  // null if that draft must never be published.
  std::function<void()> record_unsynced_close(InodeId inode_id, InodeId directory_id, const overlay::FileState& file,
                                              ProcessTime time) EXCLUDES(mutex_);
  bool has_unsynced_close(InodeId inode_id) EXCLUDES(mutex_);
  // The inode IDs, by the ID of the directory that each file was in.
  std::map<InodeId, std::vector<InodeId>> list_unsynced_closes() EXCLUDES(mutex_);
  // Returns the mtime of the discarded changes if is_draft_publishable().
  std::optional<Timestamp> find_publishable_draft(InodeId inode_id) EXCLUDES(mutex_);
  void remove_entry(InodeId inode_id) EXCLUDES(mutex_);
  void record_write(InodeId inode_id, bool has_empty_base) EXCLUDES(mutex_);
  void record_truncation_to_zero(InodeId inode_id) EXCLUDES(mutex_);
  // For each process that opens the file for writing or changes it: a FLUSH cannot read its caller's start time.
  void record_writer(InodeId inode_id, ProcessId process_id) EXCLUDES(mutex_);

  // These fail with kIo, and remove the entry, if must_report_discard() says so.
  // For an fsync or a rename.
  Status take_error(InodeId inode_id, ThreadId thread_id) EXCLUDES(mutex_);
  // For a process that was passed to record_writer(). Does not read /proc. An exit sees no error, so it leaves the
  // entry.
  Status take_writer_error(InodeId inode_id, ProcessId process_id, ProcessPhase phase = ProcessPhase::kRunning)
      EXCLUDES(mutex_);

 private:
  friend StateCodec<DiscardTable>;

  struct Entry {
    ProcessTime death_time;
    DiscardFacts facts;  // Without those of the caller.
    Timestamp mtime;
    uint64_t close_number = 0;      // Tells the unsynced closes of one file apart.
    std::set<ProcessId> survivors;  // The writers that started before `death_time`, or at an unknown time.
    InodeId directory_id = 0;       // Only for an unsynced close.
  };

  void add_entry(InodeId inode_id, Entry entry) REQUIRES(mutex_);
  bool was_left_empty(InodeId inode_id) REQUIRES(mutex_);
  bool has_entry(InodeId inode_id) EXCLUDES(mutex_);

  const size_t max_entry_count_;
  ProcessInspector& processes_;
  Mutex mutex_;
  std::map<InodeId, Entry> entries_ GUARDED_BY(mutex_);
  uint64_t unsynced_close_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::vfs
