#pragma once

#include "vfs/flush/close_state.h"
#include "vfs/flush/discard_table.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

struct SavedDiscardRecorder;

// Collects what happens to the uncommitted changes of one open file, and turns it into the DiscardEntry of their
// discard. Its owner serializes the calls.
class DiscardRecorder {
 public:
  struct Changes {
    InodeId inode_id = 0;  // As passed to DiscardTable::add_dirty_file(), or 0 while the file is clean.
    std::optional<ProcessTime> close_time;
    bool may_be_continued = false;
    std::set<ProcessId> informed_processes;
    uint64_t change_count = 0;
    bool is_unacknowledged = false;
    bool is_journal = false;
    bool has_conflict = false;
    Timestamp logged_time;  // Of the last change that DiscardTable has stored.
  };

  DiscardRecorder(DiscardTable& table, InodeTable& inodes, KernelInode& node)
      : table_(table), inodes_(inodes), node_(node) {}

  // Must precede each change.
  void record_change();
  // A close has left the changes uncommitted. With `may_be_continued`, it has failed, and a process that starts later
  // may depend on them.
  void record_close(ProcessTime time, bool may_be_continued = false);
  // With `commit=fsync`, for the close of a writer.
  void record_closer(std::shared_ptr<const ExitWatch> closer) { last_closer_ = std::move(closer); }
  // The process has received the error of a flush other than a close.
  void record_failed_flush(ProcessId process_id);
  void record_successful_flush();
  // A close has failed with kStale.
  void record_conflict() { changes_.has_conflict = true; }
  bool has_conflict() const { return changes_.has_conflict; }
  // The last change was a truncate(2), which has failed with its commit.
  void record_failed_truncation() { changes_.is_unacknowledged = changes_.change_count == 1; }
  // Whether the only change is such a truncation, so that its discard loses nothing.
  bool is_unacknowledged() const { return changes_.is_unacknowledged; }
  // Stores to a mapping are unknown until their writeback, so a crash may lose some at any time while there is one.
  void set_mapped(bool is_mapped);
  // No change is uncommitted.
  void record_clean_file();
  // Must precede OpenFile::discard_changes(). `death_time` is present if no call of the writer has failed.
  // With `is_caused_by_stop`, as after a crash of the mount, no close reports the discard.
  DiscardTable::DraftCallback record_discard(ClosePhase phase, std::optional<ProcessTime> death_time,
                                             ProcessTime current_time, bool is_caused_by_stop);

  // For a handover.
  SavedDiscardRecorder export_state() const;
  void import_state(const SavedDiscardRecorder& saved);

 private:
  InodeId add_dirty_file(std::optional<KernelInodeId> mapped_node_id,
                         std::optional<DiscardLog::Target> target = std::nullopt);
  // Returns nothing if a file that replaces this one has no relation to the changes.
  std::optional<DiscardLog::Target> find_target() const;
  // Whether the file belongs to a database, which recovers from its loss by itself.
  bool is_database_journal() const;

  DiscardTable& table_;
  InodeTable& inodes_;
  KernelInode& node_;
  Changes changes_;
  std::shared_ptr<const ExitWatch> last_closer_;
  InodeId mapped_inode_id_ = 0;  // As `Changes::inode_id`.
  bool has_flushed_ = false;     // Since the last discard.
};

}  // namespace sparsefs::vfs
