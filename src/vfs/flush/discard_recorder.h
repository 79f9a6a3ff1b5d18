#pragma once

#include "base/state_codec.h"
#include "vfs/flush/close_state.h"
#include "vfs/flush/discard_table.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Collects what happens to the uncommitted changes of one open file, and turns it into the DiscardEntry of their
// discard. Its owner serializes the calls.
class DiscardRecorder {
 public:
  DiscardRecorder(DiscardTable& table, InodeTable& inodes, KernelInode& node)
      : table_(table), inodes_(inodes), node_(node) {}

  // Must precede each change.
  void record_change();
  // A close has left the changes uncommitted. With `may_be_continued`, it has failed, and a process that starts later
  // may depend on them.
  void record_close(ProcessTime time, bool may_be_continued = false);
  // The process has received the error of a flush other than a close.
  void record_failed_flush(ProcessId process_id);
  void record_successful_flush();
  // No change is uncommitted.
  void record_clean_file();
  // Must precede OpenFile::discard_changes(). `death_time` is present if no call of the writer has failed.
  DiscardTable::DraftCallback record_discard(ClosePhase phase, std::optional<ProcessTime> death_time,
                                             ProcessTime current_time);

 private:
  friend StateCodec<DiscardRecorder>;

  struct Changes {
    InodeId inode_id = 0;  // As passed to DiscardTable::add_dirty_file(), or 0 while the file is clean.
    std::optional<ProcessTime> close_time;
    bool may_be_continued = false;
    std::set<ProcessId> informed_processes;
  };

  DiscardTable& table_;
  InodeTable& inodes_;
  KernelInode& node_;
  Changes changes_;
};

}  // namespace sparsefs::vfs
