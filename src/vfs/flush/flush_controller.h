#pragma once

#include "base/state_codec.h"
#include "vfs/flush/close_rules.h"
#include "vfs/flush/death_table.h"
#include "vfs/flush/discard_recorder.h"
#include "vfs/flush/draft_saver.h"
#include "vfs/flush/file_tasks.h"
#include "vfs/flush/flush_io.h"
#include "vfs/flush/unsynced_write_marker.h"
#include "vfs/flush/writer_table.h"
#include "vfs/inode/handle_list.h"
#include "vfs/inode/running_change.h"
#include "vfs/process/inspection_budget.h"
#include "vfs/process/process_registry.h"

namespace sparsefs::vfs {

// What a call does with the first save of a file with `commit=fsync` that only inheritors still hold.
enum class FirstSaveAction {
  kKeep,     // The call flushes or joins it.
  kDiscard,  // The call can only publish a draft.
};

// Applies the flush rules of docs/semantics.md to one kernel inode: it feeds each request to a CloseState and a
// WriterTable, and carries out what close_rules.h and death_rules.h decide. FileCommitter documents the flushes.
//
// Each handle that is neither released nor revoked, and each background task, holds a reference in InodeTable. The
// mutex is never held across I/O, a read of /proc or a call to the kernel. Thread-safe.
class FlushController : public std::enable_shared_from_this<FlushController> {
 public:
  // What the controllers of a mount share.
  struct Shared {
    const Environment& environment;
    InodeTable& inodes;
    ProcessRegistry process_registry{environment};
    DiscardTable discards{environment};
    DraftSaver drafts{environment};
    ThreadPool pool{"close", environment.options.close_thread_count};
    std::atomic<size_t> revoked_handle_count = 0;  // Of those that are not released.
    std::atomic<bool> is_stopped =
        false;  // Set before any controller is stopped. Later ones are stopped from the start.
  };

  using CommitKind = metadata::CommitKind;

  // How a flush gets a cut between whole writes.
  enum class CutMode { kInodeIsLocked, kUseBarrier };

  // The process behind a FLUSH.
  struct Closer {
    ProcessIdentity process;
    ProcessPhase phase = ProcessPhase::kRunning;
    Caller caller;
    ProcessTime end_time;   // Of a running one, that of its close, and only with `commit=fsync`.
    int signal_number = 0;  // See ProcessStatus.
  };

  FlushController(Shared& shared, KernelInodePointer node);

  static std::unexpected<Error> make_stopped_error();

  const KernelInodePointer& get_node() const { return node_; }
  void add_handle(const FileHandlePointer& handle) EXCLUDES(mutex_);
  void release_handle(FileHandle& handle) EXCLUDES(mutex_);
  FileHandlePointer find_opened_handle(ThreadId thread_id) { return handles_.find_opened_handle(thread_id); }
  bool has_revoked_handles() { return handles_.count_revoked_handles() > 0; }
  void record_other_descriptors(FileHandle& handle) EXCLUDES(mutex_);
  // See WriterTable. `handle` may belong to another kernel inode of the file.
  void remove_other_descriptor(FileHandle& handle, ProcessId process_id) EXCLUDES(mutex_);
  void exempt_from_flush(FileHandle& handle) EXCLUDES(mutex_);

  // Must precede the waits of each write, fallocate and clone by a process.
  Status begin_change(FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  // The result of these two must live until the change has been applied or has failed. The first must follow those
  // waits, during which the handle may have been revoked or its changes committed.
  Result<RunningChange> begin_application(FileHandle& handle, const Caller& caller,
                                          ChangeKind kind = ChangeKind::kWrite) EXCLUDES(mutex_);
  Result<RunningChange> begin_writeback(FileHandle& handle) EXCLUDES(mutex_);
  // Must lie between the application of a page writeback and its reply. An exit writes its mappings back, but sends no
  // FLUSH for one whose descriptor was closed.
  void detect_killed_mapper(FileHandle& handle) EXCLUDES(mutex_);
  bool has_pending_writeback() EXCLUDES(mutex_);
  // Must precede the reply to the first page fault on a handle that can be mapped for writing.
  void record_mapping() EXCLUDES(mutex_);
  // Must precede the reply to each page read. An mmap() of a direct handle drops the cached pages, so a process can
  // store only to pages that were read while /proc showed its mapping.
  void detect_mappings() EXCLUDES(mutex_);
  // The kernel has marked the pages clean, so every flush of the file fails until its changes are discarded.
  void record_failed_writeback() EXCLUDES(mutex_);
  // A thread was ended in a write(). That is a death, but its process is still a writer.
  void record_killed_thread(FileHandle& handle, ProcessIdentity process, ProcessTime time) EXCLUDES(mutex_);

  void write_back_pages(const std::stop_token& stop_token) { io_.write_back_pages(stop_token); }
  Status sync_and_close(FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  // `handle` is null for a rename, whose caller holds a reference to the file.
  Status flush_file(const FileHandle* handle, const Caller& caller, CutMode mode, CommitKind kind) EXCLUDES(mutex_);

  // Flushes a file with `commit=always`. As after a failed fsync, the changes stay dirty if that fails.
  void run_periodic_commit() EXCLUDES(mutex_);

  // The steps of a FLUSH.
  CloseFacts get_close_facts(FileHandle& handle, const Closer& closer) EXCLUDES(mutex_);
  Status close_without_flush(FileHandle& handle, const Closer& closer, CloseAction action) EXCLUDES(mutex_);
  Status commit_close(FileHandle& handle, const Closer& closer, CutMode mode) EXCLUDES(mutex_);
  void settle_failed_close(FileHandle& handle, const Closer& closer, bool is_still_held) EXCLUDES(mutex_);

  // See WriterTable::find_held_handle(). Unless the result is null, the caller gets a reference to the file.
  FileHandlePointer reference_held_handle(ProcessId process_id, bool includes_unseen_stores) EXCLUDES(mutex_);
  // Returns query(const WriterTable&).
  auto query_writers(const auto& query) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    return query(std::as_const(writers_));
  }
  Status settle_failed_changes(std::optional<ThreadId> opener_id, const CallContext& context) EXCLUDES(mutex_);
  // With `commit=fsync`, records an unsynced close if only inheritors hold the changes. Fails if that is unknown.
  Status detect_unsynced_close(FirstSaveAction action) EXCLUDES(mutex_);
  // Waits, for resolution_timeout at most, for the discard that the last close of a file with `commit=fsync` begins.
  void settle_unsynced_close() EXCLUDES(mutex_);
  // Must follow each truncation to 0, under the kernel's inode lock.
  void record_truncation_to_zero(const Caller& caller) EXCLUDES(mutex_) { marker_.remove_first_save(caller); }
  // The key of a first save precedes the first change, which may then be refused. Must precede a check of the keys, and
  // the reply to a close.
  void remove_key_of_refused_change(const Caller& caller) EXCLUDES(mutex_);
  // Must precede the reply to a close that leaves the changes of a file with `commit=fsync` uncommitted.
  Status announce_unsynced_close(const Closer& closer) EXCLUDES(mutex_);
  Status check_abandoned_changes(const Caller& caller) EXCLUDES(mutex_);
  bool has_failed_changes() EXCLUDES(mutex_);
  // Whether a writer whose changes may be abandoned was killed, and has yet to close the file. Does not wait.
  bool has_dying_writer() EXCLUDES(mutex_) { return !wait_for_dying_writers(/*includes_logs=*/false, {Deadline()}); }
  void run_after_pending_tasks(std::function<void()> callback) { tasks_.run_when_idle(std::move(callback)); }
  void stop_file(bool is_connected) EXCLUDES(mutex_);
  SteadyClock::time_point get_last_task_time() const { return tasks_.get_last_start_time(); }
  // After a handover. Release 0.3.0 does not record what a crash would lose.
  void record_loaded_changes() EXCLUDES(mutex_);
  bool has_running_tasks() { return !tasks_.is_idle(); }
  void wait_until_idle(Deadline deadline) EXCLUDES(mutex_);

 private:
  friend StateCodec<FlushController>;

  using ExitWatches = std::map<ProcessId, std::shared_ptr<const ExitWatch>>;

  struct DeathDetails {
    bool is_active_writer;
    bool precedes_writeback;  // See Death.
    // Set if the process may instead have called exit, which only its end will show.
    std::shared_ptr<const ExitWatch> exit_watch;
  };

  // From begin_flush() to end_flush().
  struct Flush {
    FlushGeneration epoch = 0;
    CommitKind kind = CommitKind::kClose;
    std::shared_ptr<overlay::OpenFile> file;
    std::optional<overlay::Cut> cut;
  };

  static std::unexpected<Error> make_failed_writer_error();

  void release_writable_handle(FileHandle& handle) REQUIRES(mutex_);
  // Returns the process of `caller`.
  Result<ProcessIdentity> record_change(FileHandle& handle, const Caller& caller, ChangeKind kind) EXCLUDES(mutex_);
  Result<RunningChange> record_writeback(FileHandle& handle) EXCLUDES(mutex_);
  void record_first_write(FileHandle& handle) REQUIRES(mutex_);
  void end_running_change() REQUIRES(mutex_);
  // Tells `discards_` if no change is left that a crash could lose.
  void update_dirty_state() REQUIRES(mutex_);
  void update_mapped_state() REQUIRES(mutex_);
  // Fails if the close of `handle` must report an earlier discard.
  Status check_discards(FileHandle& handle, const Closer& closer) EXCLUDES(mutex_);
  void record_failed_flush(const Caller& caller) EXCLUDES(mutex_);
  void record_author(const FileHandle& handle) REQUIRES(mutex_);

  // With `covers_all_handles`, the later closes of an exit are those of an inheritor.
  void record_close(FileHandle& handle, const Closer& closer, FlushGeneration epoch, bool covers_all_handles)
      REQUIRES(mutex_);

  // Of `handle` and the other handles of `process`.
  DeathPolicy get_death_policy(FileHandle& handle, ProcessIdentity process = {}) REQUIRES(mutex_);
  // Whether a process that has not closed the file has uncommitted writes, or a mapping that may be writable.
  bool has_living_writer() REQUIRES(mutex_);
  // A periodic flush replaces another host's commit only for a living writer. After the last one's death it is
  // cancelled, and the commits that follow apply only to their base.
  void flush_periodically() EXCLUDES(mutex_);
  void cancel_orphaned_periodic_flush() EXCLUDES(mutex_);
  // Commits or abandons the changes as they are now. That runs in the background, because it may read the base.
  void record_death(DeathPolicy policy, const DeathDetails& details = {}) REQUIRES(mutex_);
  bool has_lock_holder() REQUIRES(mutex_);
  // A ring drops a registered file with no FLUSH, so the death of such a writer must be looked up.
  void record_ring_deaths(const FileHandle* released_handle = nullptr) EXCLUDES(mutex_);
  std::set<ProcessId> list_dying_writers(bool includes_logs) EXCLUDES(mutex_);
  // A death is recorded at its FLUSH, which follows the kill by as long as the kernel takes to free the process's
  // memory. With `includes_logs`, also waits for those whose changes will certainly be committed.
  Status wait_for_dying_writers(bool includes_logs, const CallContext& context, ProcessId excluded_id = kUnknownProcess)
      EXCLUDES(mutex_);
  // Before a flush by `caller`: waits for those deaths, or records them ahead of their FLUSH.
  void settle_dying_writers(const Caller& caller) EXCLUDES(mutex_);
  // Waits for the background tasks of a file that no process uses, unless its base is the head.
  Status wait_for_outdated_commits(const CallContext& context);
  void decide_deaths() REQUIRES(mutex_);
  void commit_at_barrier(const Death& death) EXCLUDES(mutex_);
  // Returns false if a commit is due, and its cut needs a barrier.
  bool try_commit_after_death(const Death& death, CutMode mode) REQUIRES(mutex_);
  // With `commit=fsync`, only RELEASE shows that a close was the last, and it may arrive after the closer's next call.
  void wait_for_last_release() EXCLUDES(mutex_);
  Status wait_for_classification(const std::stop_token& stop_token) REQUIRES(mutex_);

  Result<Flush> begin_flush(const FileHandle* handle, CommitKind kind, const Caller& caller) EXCLUDES(mutex_);
  void end_flush(Flush& flush, const Status& status) REQUIRES(mutex_);
  static std::optional<overlay::Cut> try_take_cut(overlay::OpenFile& file, ThreadId thread_id, CutMode mode);
  // `cut` was taken under the present hold of the mutex, which orders it against deaths.
  void assign_cut(Flush& flush, overlay::Cut cut) REQUIRES(mutex_);
  Status take_cut(Flush& flush, const Caller& caller, CutMode mode) EXCLUDES(mutex_);
  // For a barrier: records a death for each partial write() that has ended with its thread.
  void record_torn_writes() EXCLUDES(mutex_);
  // Waits until the deaths before the cut are decided, and fails if the cut must not be committed.
  Status check_cut(const Flush& flush, const std::stop_token& stop_token) EXCLUDES(mutex_);
  // Takes the cut first, unless `flush` has one.
  Status run_flush(Flush& flush, const Caller& caller, CutMode mode) EXCLUDES(mutex_);
  // Must lie between a commit, which deletes the keys of unsynced writes, and its end_flush(), which permits a discard.
  void restore_key_of_late_stores(const Caller& caller) EXCLUDES(mutex_);
  // These two commit in the background. See assign_cut() for `cut`.
  void start_commit(overlay::Cut cut) REQUIRES(mutex_);
  void continue_flush(Flush flush) REQUIRES(mutex_);

  // Does nothing in ClosePhase::kNormal, and during a flush, whose end calls it again.
  void start_resolution() REQUIRES(mutex_);
  void resolve_failure() EXCLUDES(mutex_);
  // The next resolution does not wait for RELEASE.
  void request_discard() REQUIRES(mutex_);
  void record_stop(bool may_have_torn_write) EXCLUDES(mutex_);
  bool has_failure() const REQUIRES(mutex_) {
    return state_.get_phase() != ClosePhase::kNormal || deaths_.has_unclassified_death();
  }
  void record_unreported_failure(ProcessTime time, FlushGeneration epoch) REQUIRES(mutex_) {
    unreported_failure_epoch_ = std::max(unreported_failure_epoch_, epoch);
    unreported_failure_time_ = std::min(time, unreported_failure_time_.value_or(time));
  }

  void start_task(std::move_only_function<void()> task, FileTasks::Kind kind = FileTasks::Kind::kCommit) {
    tasks_.start_task(shared_from_this(), kind, std::move(task));
  }
  ProcessIdentity identify_writer(const Caller& caller) EXCLUDES(mutex_);
  InodeId get_inode_id() { return inodes_.get_inode(*node_).id; }

  Shared& shared_;
  const Options& options_;
  const Services& services_;
  InodeTable& inodes_;
  const KernelInodePointer node_;
  const FlushIo io_;
  UnsyncedWriteMarker marker_;
  FileTasks tasks_;
  HandleList handles_;  // Read-only ones too.

  Mutex mutex_;
  ConditionVariable state_changed_;
  CloseState state_ GUARDED_BY(mutex_);
  WriterTable writers_ GUARDED_BY(mutex_);
  DeathTable deaths_ GUARDED_BY(mutex_){state_};
  DiscardRecorder discards_ GUARDED_BY(mutex_){shared_.discards, inodes_, *node_};
  // By thread ID and lock owner. Saves a read of /proc for each write.
  std::map<std::pair<ThreadId, uint64_t>, ProcessId> process_by_thread_ GUARDED_BY(mutex_);
  std::shared_ptr<const metadata::Author> last_author_ GUARDED_BY(mutex_);  // Saves a copy for each write.
  ExitWatches exit_watches_ GUARDED_BY(mutex_);                             // Any writer may use a ring.
  std::set<ProcessId> ring_writers_ GUARDED_BY(mutex_);  // The keys of `exit_watches_` at the last handover.
  InspectionBudget mapping_check_budget_ GUARDED_BY(mutex_);
  // Saves a classification for each further writeback of one death.
  std::tuple<std::optional<ProcessId>, FlushGeneration, bool> last_mapper_death_ GUARDED_BY(mutex_);
  ProcessTime last_kill_time_ GUARDED_BY(mutex_);
  Deadline release_deadline_ GUARDED_BY(mutex_);  // For wait_for_last_release().
  // Of the first pending failure whose writer got no error.
  std::optional<ProcessTime> unreported_failure_time_ GUARDED_BY(mutex_);
  FlushGeneration unreported_failure_epoch_ GUARDED_BY(mutex_) = 0;  // Of the last such failure.
  bool is_discard_requested_ GUARDED_BY(mutex_) = false;
  size_t running_change_count_ GUARDED_BY(mutex_) = 0;
  bool is_resolution_postponed_ GUARDED_BY(mutex_) = false;  // Until no RunningChange is left.
  bool may_miss_close_ GUARDED_BY(mutex_) = false;
  bool is_stopped_ GUARDED_BY(mutex_) = shared_.is_stopped;
  bool is_discard_caused_by_stop_ GUARDED_BY(mutex_) = false;  // And not by an earlier kill.
  FlushGeneration last_death_epoch_ GUARDED_BY(mutex_) = 0;
  std::stop_source periodic_stop_source_ GUARDED_BY(mutex_){std::nostopstate};
};

}  // namespace sparsefs::vfs
