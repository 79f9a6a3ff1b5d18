#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/state_codec.h"
#include "vfs/flush/close_rules.h"
#include "vfs/flush/death_rules.h"
#include "vfs/inode/handle.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// As much as is known of the process behind a request. Either member may be 0.
struct ProcessIdentity {
  ProcessId id = kUnknownProcess;
  uint64_t lock_owner = 0;
};

enum class ChangeKind {
  kWrite,  // Also fallocate and clone.
  // Does not make the process a writer of a handle that a failed writer shares: the shell of `sh -c 'cmd > file'` has
  // truncated the file, but cannot finish the save.
  kTruncation,
};

// The reads of /proc that must precede the reply to a page read.
struct MappingCheck {
  std::map<FileHandle*, ProcessId> openers;  // Of O_RDWR handles. None has had a usable mapping so far.
  uint64_t mapped_handle_count = 0;
  // Set once for the file's first mapped handle, if handles of other processes were opened before that mapping.
  FileHandle* first_mapped_handle = nullptr;
  ProcessId first_mapper_id = kUnknownProcess;
};

// The writable handles of one file, and the processes that opened them or changed the file through them.
//
// The kernel sends FLUSH for every descriptor that goes away, so a process that has closed none since its open or its
// last change still holds the file. No I/O and no lock.
class WriterTable {
 public:
  // Past `max_process_count` processes on one handle, those that have closed it and have no pending change are
  // forgotten.
  WriterTable(const CloseState& state, size_t max_process_count)
      : state_(state), max_process_count_(max_process_count) {}

  size_t get_handle_count() const { return handles_.size(); }
  bool has_handle(FileHandle& handle) const { return handles_.contains(&handle); }
  void add_handle(FileHandle& handle, ProcessIdentity opener);
  void remove_handle(FileHandle& handle) { handles_.erase(&handle); }

  void record_change(FileHandle& handle, ProcessIdentity process, ChangeKind kind);
  void record_writeback(FileHandle& handle);
  // With `skips_repetitions`, leaves out the openers that were checked since the last handle was found to be mapped.
  MappingCheck begin_mapping_check(bool skips_repetitions);
  // In these two, the handles of `check` may have been released since.
  void record_mapping_check(const MappingCheck& check, FileHandle* handle, std::optional<bool> has_mapping);
  // No process but `check.first_mapper_id` had a shared writable mapping.
  void record_only_mapper(const MappingCheck& check);
  // The writable descriptors of the file that the opener of `handle` had before that open.
  void add_other_descriptors(FileHandle& handle, size_t count) {
    handles_.at(&handle).other_descriptor_count += static_cast<int64_t>(count);
  }
  // The process closes a descriptor of `closed_handle`, which may be revoked.
  void remove_other_descriptor(const FileHandle& closed_handle, ProcessId process_id);
  void begin_close(FileHandle& handle, ProcessIdentity process);
  // `epoch` is that of the start of the close. A process that has changed the file since then holds a duplicate.
  void record_close(FileHandle& handle, ProcessIdentity process, bool is_exiting, FlushGeneration epoch);
  // Must precede record_close() if the process was not killed.
  void record_living_closer(ProcessIdentity process);
  // The process still has a descriptor of `handle` after its close.
  void record_duplicate(FileHandle& handle, ProcessIdentity process);
  // The close of a duplicate left a truncation uncommitted.
  void record_deferred_close(FileHandle& handle);
  // A close of `handle` has failed for an earlier discard. It may be that of a duplicate, whose result is often
  // ignored.
  void record_discard_error(FileHandle& handle) { handles_.at(&handle).has_discard_error = true; }
  void record_ignored_close(FileHandle& handle, bool is_killed);
  // Marks `handle` as shared with a writer that died or whose close failed; with `is_ending`, all handles of `process`.
  void record_failed_writer(FileHandle& handle, ProcessIdentity process, bool is_ending);
  // Marks every handle that can be mapped for writing in the same way. Returns false if there is none.
  bool record_failed_writeback();

  // An unidentified process counts as a writer unless it certainly is none.
  // With `closed_handle`, the opener of another handle is an inheritor: a worker may open its parent's file to read it.
  ProcessRole get_role(ProcessIdentity process, const FileHandle* closed_handle = nullptr) const;
  CloseFacts get_close_facts(FileHandle& handle, ProcessIdentity process, ProcessPhase phase) const;
  // `may_miss_close`: a page writeback has failed.
  ReleaseFacts get_release_facts(FileHandle& handle, bool has_failure, bool may_miss_close) const;
  std::vector<FileHandle*> list_handles() const;
  // Of the oldest O_RDWR handle. See OpenerFacts.
  uint64_t get_first_open_tick_count() const;
  std::set<ProcessId> list_active_writers() const;
  // Whether a writer with a pending change certainly still holds the file; with `process_id`, whether that one does.
  bool has_active_writer(std::optional<ProcessId> process_id = {}) const;
  // Describes `handle` and the other handles of `process`.
  std::vector<HandleFacts> describe_handles(FileHandle& handle, ProcessIdentity process) const;
  bool has_written(FileHandle& handle) const { return has_handle(handle) && handles_.at(&handle).change_epoch != 0; }
  // The handles but `handle` that `process` certainly still has a descriptor of.
  size_t count_other_open_handles(FileHandle& handle, ProcessIdentity process) const;
  // A handle that the process certainly still holds or may have mapped, or null.
  // A mapping counts if the file has pending stores, or with `includes_unseen_stores`, cached pages.
  FileHandle* find_held_handle(ProcessId process_id, bool includes_unseen_stores = false) const;
  // The processes of `handle` that may have made a pending change through it, or stores that are not written back.
  std::set<ProcessId> list_possible_writers(FileHandle& handle) const;
  // The opener of `handle`, if that is the only handle and has no other known process, and the opener has closed it.
  // Beside another one, it may only have read its mapping.
  std::optional<ProcessId> find_closed_mapper(FileHandle& handle) const;
  // Each O_RDWR handle, with its opener if that has not exited.
  std::map<FileHandle*, ProcessId> list_mappable_openers() const;
  bool may_have_seen_mapping(FileHandle& handle) const { return handles_.at(&handle).opener_may_have_mapping; }
  // Whether a handle that no failed writer shares has pending stores or a deferred close. Its close or its RELEASE will
  // commit them.
  bool has_unfinished_edit() const;
  bool has_unclosed_process(FileHandle& handle) const;
  // The openers and writers that have not ended, with kUnknownProcess for any that is unidentified. Nothing if one of
  // them certainly still holds the file.
  std::optional<std::set<ProcessId>> list_possible_holders() const;
  bool has_discard_error(FileHandle& handle) const {
    return has_handle(handle) && handles_.at(&handle).has_discard_error;
  }
  bool has_pending_change(FileHandle& handle) const;
  // Whether such a process has left a pending change.
  bool has_closed_change() const { return state_.is_pending(closed_change_epoch_); }
  bool has_pending_writeback() const { return state_.is_pending(writeback_epoch_); }
  // Whether a write through a handle without O_APPEND is pending.
  bool has_positioned_write() const { return state_.is_pending(positioned_write_epoch_); }
  // Whether the pending changes began while the file had no write lock, their writer still holds it, and none can be
  // from `handle`, from its opener or from `process`.
  bool has_only_foreign_edit(FileHandle& handle, ProcessIdentity process) const;
  // The handles that have a part in the pending changes, or in their failure.
  std::vector<FileHandle*> list_affected_handles() const;
  // Of any handle, released ones included.
  FlushGeneration get_last_change_epoch() const { return last_change_epoch_; }
  FlushGeneration get_last_writeback_epoch() const { return writeback_epoch_; }
  bool is_pending(FlushGeneration epoch) const { return state_.is_pending(epoch); }

 private:
  friend StateCodec<WriterTable>;

  struct ProcessRecord {
    ProcessIdentity process;
    bool is_opener = false;
    bool has_written = false;
    bool has_truncated = false;
    bool has_closed = false;
    bool may_have_closed = false;  // A close has begun. record_duplicate() can be mistaken, and leaves it set.
    FlushGeneration change_epoch = 0;
  };

  // Each epoch is that of the last such event.
  struct HandleRecord {
    std::vector<ProcessRecord> processes;
    FlushGeneration change_epoch = 0;
    FlushGeneration failure_epoch = 0;
    FlushGeneration killed_holder_epoch = 0;
    FlushGeneration deferred_close_epoch = 0;
    FlushGeneration killed_command_epoch = 0;
    bool has_discard_error = false;
    FlushGeneration positioned_write_epoch = 0;
    int64_t other_descriptor_count = 0;  // Less those that the opener has closed since.
    bool opener_may_have_mapping = false;
    // Writeback names the handle whose first mapping is the newest. So a handle is not mapped while writeback names one
    // that was mapped before its open.
    uint64_t open_number = 0;
    uint64_t first_open_after_mapping = 0;  // The `open_number` of a later handle, or 0.
    FlushGeneration possible_store_epoch = 0;
    uint64_t mapping_number = 0;          // Its index, from 1, among the handles that were found to be mapped, or 0.
    uint64_t checked_mapping_number = 0;  // The highest one at the last check of its opener.
    bool has_skipped_check = false;
    bool was_only_mapping = false;  // See record_only_mapper().
    bool has_seen_mapping = false;  // In an opener that had no other O_RDWR handle.
  };

  // Writeback does not say whose mapping the stores came from.
  bool may_have_pending_stores(FileHandle& handle) const;
  // Also counts stores that have not arrived: before Linux 6.16, munmap and exit only queue their writeback.
  bool may_have_stores(FileHandle& handle) const;
  static bool may_opener_have_mapping(const FileHandle& handle, const HandleRecord& record);
  // Nothing once the opener has exited.
  static std::optional<ProcessId> find_opener(const HandleRecord& record);
  bool are_stores_foreign(FileHandle& handle, ProcessIdentity process) const;
  bool is_writer(const HandleRecord& handle, const ProcessRecord& process) const;
  // A process with a pending change may still hold a duplicate, whose close must be a flush.
  bool can_forget(const ProcessRecord& process) const;

  const CloseState& state_;
  const size_t max_process_count_;
  std::map<FileHandle*, HandleRecord> handles_;
  FlushGeneration last_change_epoch_ = 0;
  FlushGeneration writeback_epoch_ = 0;
  FlushGeneration positioned_write_epoch_ = 0;
  FlushGeneration unlocked_change_epoch_ = 0;
  FlushGeneration closed_change_epoch_ = 0;
  uint64_t open_count_ = 0;
  uint64_t mapped_handle_count_ = 0;
};

}  // namespace sparsefs::vfs
