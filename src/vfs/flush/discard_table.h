#pragma once

#include <map>

#include "vfs/environment.h"
#include "vfs/flush/discard_log.h"
#include "vfs/inode/cache_generation.h"

namespace sparsefs::vfs {

struct SavedDiscardTable;

// The files whose acknowledged changes this host has discarded, until an fsync, a rename or a link returns an error for
// that, or a truncation to 0 makes them irrelevant. An entry outlives the handles of its file, and the mount's process.
// Past max_discard_record_count, the oldest is removed. Thread-safe.
class DiscardTable {
 public:
  struct DirtyFile {
    InodeId directory_id = 0;
    size_t node_count = 0;
    bool is_journal = false;
    bool has_unsynced_key = false;            // As in DiscardEntry.
    std::set<KernelInodeId> mapped_node_ids;  // Each counts in `node_count`.
    std::optional<DiscardLog::Target> target;
  };

  struct UncheckedTarget {
    DiscardLog::Target target;
    // If so, a restarted job may have replaced the file while no process of this mount was running.
    bool is_from_log = false;
  };

  // Receives the sequence of a draft.
  using DraftCallback = std::function<void(etcd::Sequence)>;

  // The changes that were uncommitted when the previous process ended count as discarded now.
  explicit DiscardTable(const Environment& environment);

  // Adds `entry` to that of the file. Returns the function to call once the changes are a draft, or null if that draft
  // must never be published.
  DraftCallback record_discard(InodeId inode_id, DiscardEntry entry) EXCLUDES(mutex_);
  // Follows record_discard(). `closer` has closed the file without an fsync. Its descendants are not
  // its restart, nor is any process once it has exited with 0.
  void watch_closer(InodeId inode_id, std::shared_ptr<const ExitWatch> closer) EXCLUDES(mutex_);
  std::vector<std::shared_ptr<const ExitWatch>> copy_closers(InodeId inode_id) EXCLUDES(mutex_);
  // Stores the results of the closers that have ended, before the end of this process ends their watches.
  void store_closer_results() EXCLUDES(mutex_);
  // A later save has overwritten every change of the watched closers.
  void forget_closers(InodeId inode_id) EXCLUDES(mutex_);
  void record_failed_utime(InodeId inode_id) EXCLUDES(mutex_);
  // Follows record_discard(). Another host may have given the name of `target` to another file.
  void record_target(InodeId inode_id, DiscardLog::Target target) EXCLUDES(mutex_);
  // Checks that once for each such entry, and moves it to the replacement. Must precede this host's next use of
  // `name`. Without it, checks every entry.
  Status move_to_replacements(const std::optional<metadata::EntryName>& name, const CallContext& context)
      EXCLUDES(mutex_);
  // Follows an edit that has given the head of `inode_id` to a new inode in directory `directory_id`.
  void move_entry(InodeId inode_id, InodeId successor_id, InodeId directory_id) EXCLUDES(mutex_);
  // A crash between these two calls is a discard. The calls for one file may overlap. With `mapped_node_id`, the
  // only changes are possible stores to a mapping of that node.
  void add_dirty_file(InodeId inode_id, InodeId directory_id, bool is_journal,
                      std::optional<KernelInodeId> mapped_node_id, std::optional<DiscardLog::Target> target)
      EXCLUDES(mutex_);
  void remove_dirty_file(InodeId inode_id, std::optional<KernelInodeId> mapped_node_id = std::nullopt) EXCLUDES(mutex_);
  // Between those two calls, for a later change.
  void update_dirty_file(InodeId inode_id, std::optional<DiscardLog::Target> target) EXCLUDES(mutex_);
  // Must precede the first request, except after a handover. Removes the entries that the constructor has made only for
  // mappings of `clean_node_ids`, which had no dirty page when the previous process crashed.
  void resolve_crashed_mappings(const std::set<KernelInodeId>& clean_node_ids) EXCLUDES(mutex_);
  // Returns the files for which the constructor has made entries, once, each with the time of the log's last line.
  std::map<InodeId, Timestamp> take_crashed_files() EXCLUDES(mutex_);
  // See DiscardLog::set_failure_callback(). `on_failure` runs under the table's mutex.
  void set_log_failure_callback(std::function<void()> on_failure) EXCLUDES(mutex_);

  std::optional<DiscardEntry> find_entry(InodeId inode_id) EXCLUDES(mutex_);
  // The ID of each file that has an entry, with that of the directory that it was in.
  std::map<InodeId, InodeId> list_files() EXCLUDES(mutex_);
  void remove_entry(InodeId inode_id) EXCLUDES(mutex_);
  // Keeps an entry that a later discard has changed.
  void record_publication(InodeId inode_id, uint64_t close_number) EXCLUDES(mutex_);
  void record_move(InodeId inode_id, InodeId directory_id) EXCLUDES(mutex_);
  void record_write(InodeId inode_id, bool has_empty_base) EXCLUDES(mutex_);
  // For each process that opens the file for writing or changes it: a FLUSH cannot read its caller's start time.
  void record_writer(InodeId inode_id, ProcessId process_id) EXCLUDES(mutex_);
  // The thread opens the file for writing under exclusive locks, of which the first was granted at `grant_time`.
  void record_lock_holder(InodeId inode_id, ThreadId thread_id, ProcessTime grant_time) EXCLUDES(mutex_);

  // For an fsync, a rename or a link. Fails with kIo, and removes the entry, if must_report_discard() says so.
  Status take_error(InodeId inode_id, ThreadId thread_id) EXCLUDES(mutex_);
  // For a process that was passed to record_writer(). Does not read /proc, and keeps the entry, because many programs
  // never see the result of a close. Fails with kIo if must_fail_close() says so, which ends with the first failure of
  // a running process; with `is_repeated`, also after that.
  Status check_close(InodeId inode_id, ProcessId process_id, ProcessPhase phase, bool is_repeated) EXCLUDES(mutex_);
  // After the flush of an unlock. Fails with kIo, once, if a close has lost writes since `lock_time`, or if the holder
  // `has_written` to a file that lacks its first save. Keeps the entry, like check_close().
  Status check_unlock(InodeId inode_id, ThreadId thread_id, SteadyClock::time_point lock_time, bool has_written)
      EXCLUDES(mutex_);

  // For a handover.
  SavedDiscardTable export_state() EXCLUDES(mutex_);
  void import_state(const SavedDiscardTable& saved) EXCLUDES(mutex_);

 private:
  void add_entry(InodeId inode_id, DiscardEntry entry) REQUIRES(mutex_);
  void erase_entry(InodeId inode_id) REQUIRES(mutex_);
  std::vector<std::shared_ptr<const ExitWatch>> list_closers(InodeId inode_id) REQUIRES(mutex_);
  // Ends the watches of watch_closer(), if any, and stores their result in the entry.
  void classify_closers(InodeId inode_id) REQUIRES(mutex_);
  bool is_descendant_of_closer(InodeId inode_id, ThreadId thread_id) EXCLUDES(mutex_);
  bool has_entry(InodeId inode_id) EXCLUDES(mutex_);
  // Applies `update` to the file's entry, if any. It returns whether it has changed a stored member.
  void update_entry(InodeId inode_id, const std::function<bool(DiscardEntry&)>& update) EXCLUDES(mutex_);
  DiscardLog::Record make_record(InodeId inode_id) REQUIRES(mutex_);
  void store_record(InodeId inode_id) REQUIRES(mutex_);
  void store_all_records() REQUIRES(mutex_);

  const size_t max_entry_count_;
  ProcessInspector& processes_;
  metadata::Namespace& directory_tree_;
  Mutex mutex_;
  std::map<InodeId, DiscardEntry> entries_ GUARDED_BY(mutex_);
  uint64_t unsynced_close_count_ GUARDED_BY(mutex_) = 0;  // The last `close_number`.
  std::map<InodeId, DirtyFile> dirty_files_ GUARDED_BY(mutex_);
  // Each key of these two has an entry.
  std::multimap<InodeId, std::shared_ptr<const ExitWatch>> closers_ GUARDED_BY(mutex_);
  std::map<InodeId, UncheckedTarget> unchecked_names_ GUARDED_BY(mutex_);
  // The constructor's entries that may have lost nothing, with DiscardLog::Record::mapped_node_ids.
  std::map<InodeId, std::set<KernelInodeId>> crashed_mappings_ GUARDED_BY(mutex_);
  std::map<InodeId, Timestamp> crashed_files_ GUARDED_BY(mutex_);  // Not carried: a handover has no crash.
  DiscardLog log_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
