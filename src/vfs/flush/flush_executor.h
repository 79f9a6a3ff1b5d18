#pragma once

#include "vfs/flush/discard_recorder.h"
#include "vfs/flush/draft_saver.h"
#include "vfs/flush/file_tasks.h"
#include "vfs/flush/flush_io.h"
#include "vfs/flush/flush_queries.h"
#include "vfs/flush/missing_key_writer.h"
#include "vfs/flush/unsynced_write_marker.h"
#include "vfs/inode/handle_list.h"
#include "vfs/process/process_registry.h"

namespace sparsefs::vfs {

struct ObjectTables;
struct SavedFlushExecutor;

// What the flushes of all files of a mount share.
struct FlushEnvironment {
  const Environment& environment;
  InodeTable& inodes;
  ProcessRegistry process_registry{environment};
  DiscardTable discards{environment};
  DraftSaver drafts{environment};
  MissingKeyWriter missing_keys{environment, discards};
  ThreadPool pool{"close", environment.options.close_thread_count};
  std::atomic<size_t> revoked_handle_count = 0;  // Of those that are not released.
  // Set before any file is stopped. A file that is opened later is stopped from the start.
  std::atomic<bool> is_stopped = false;
  // Precedes a change of a clean file, or through a handle that is not active. Set, if at all, before the first
  // request.
  std::function<void(const FileHandle&)> on_first_change;
};

// One flush, from events::FlushRequested to its end.
struct Flush {
  FlushNumber number = 0;
  metadata::CommitKind kind = metadata::CommitKind::kClose;
  std::shared_ptr<overlay::OpenFile> file;
  std::optional<overlay::Cut> cut;
};

std::unexpected<Error> make_refusal_error(Refusal refusal);
// Fails if `actions` has an actions::Refuse.
Status check_refusal(const FlushActions& actions);

// Holds the FlushState of one kernel inode under a mutex, passes events to apply_event(), and carries out the resulting
// actions, with the commits and discards that they start in the background. It decides nothing by itself.
//
// The mutex is never held across I/O, a read of /proc or a call to the kernel. Thread-safe.
class FlushExecutor {
 public:
  using ExitWatches = std::map<ProcessId, std::shared_ptr<const ExitWatch>>;

  // Each background task holds the result of `get_owner`, which must keep this object and `node` alive.
  FlushExecutor(FlushEnvironment& shared, KernelInode& node, std::function<std::shared_ptr<void>()> get_owner);

  // Observes the file first if `event` needs that. Returns the actions, of which those for the sender remain to be
  // done.
  template <typename Event>
  FlushActions send_event(Event event) REQUIRES(mutex) {
    if constexpr (std::derived_from<Event, events::NeedsObservation>) observe_state();
    return run_transition(std::move(event));
  }
  template <typename Event>
  FlushActions lock_and_send_event(Event event) EXCLUDES(mutex) {
    MutexLock lock(mutex);
    return send_event(std::move(event));
  }
  // The observations in the result may be outdated.
  const FlushState& get_state() const REQUIRES(mutex) { return state_; }
  const FlushState& observe_state() REQUIRES(mutex);
  void observe_handles() REQUIRES(mutex);
  // These return query(get_state()) and query(observe_state()).
  auto query_state(const auto& query) EXCLUDES(mutex) {
    MutexLock lock(mutex);
    return query(get_state());
  }
  auto query_observed_state(const auto& query) EXCLUDES(mutex) {
    MutexLock lock(mutex);
    return query(observe_state());
  }
  // Returns after actions::WakeWaiters, and otherwise false at `deadline`.
  bool wait_for_change(Deadline deadline) REQUIRES(mutex) { return state_changed_.wait_until(mutex, deadline); }
  // With `commit=fsync`, only RELEASE shows that a close was the last, and it may arrive after the closer's next call.
  void wait_for_last_release() EXCLUDES(mutex);

  HandleId track_handle(FileHandle& handle, ProcessIdentity opener) REQUIRES(mutex);
  // Returns kUntrackedHandle unless `handle` is tracked.
  HandleId find_handle_id(FileHandle& handle) const REQUIRES(mutex);
  // Returns null for kUntrackedHandle.
  FileHandle* find_handle(HandleId handle_id) const REQUIRES(mutex);

  // Takes the cut, unless `flush` has one, and commits it.
  Status run_flush(Flush& flush, const Caller& caller, CutMode mode) EXCLUDES(mutex);
  // Takes the cut, and stores the changes before it as a draft.
  Status save_draft(Flush& flush, const Caller& caller) EXCLUDES(mutex);
  // Runs `flush`, which has a cut, in the background.
  void start_background_commit(Flush flush) REQUIRES(mutex);
  // The caller holds a reference to the file.
  void start_task(std::move_only_function<void()> task, FileTasks::Kind kind = FileTasks::Kind::kCommit) {
    tasks.start_task(get_owner_(), kind, std::move(task));
  }

  // For a handover.
  Result<SavedFlushExecutor> export_state(ObjectTables& tables) EXCLUDES(mutex);
  void import_state(const SavedFlushExecutor& saved, const ObjectTables& tables) EXCLUDES(mutex);

  InodeId get_inode_id() const { return shared.inodes.get_inode(node).id; }

  FlushEnvironment& shared;
  KernelInode& node;
  const FlushIo io;
  UnsyncedWriteMarker marker;
  FileTasks tasks;
  HandleList handles;  // Read-only ones too.
  Mutex mutex;
  DiscardRecorder discards GUARDED_BY(mutex);
  ExitWatches exit_watches GUARDED_BY(mutex);  // Of the writers, any of which may use an io_uring ring.
  // Cancels the running periodic commit once has_living_writer() is false after a death or a RELEASE.
  std::stop_source periodic_stop_source GUARDED_BY(mutex){std::nostopstate};

 private:
  FlushActions run_transition(const events::Event& event) REQUIRES(mutex);
  void run_action(const actions::Action& action) REQUIRES(mutex);

  Status take_cut(Flush& flush, const Caller& caller, CutMode mode) EXCLUDES(mutex);
  // For a barrier: records a death for each partial write() that has ended with its thread.
  void record_torn_writes() EXCLUDES(mutex);
  // Waits until the deaths before the cut are decided, and fails if the cut must not be committed.
  Status check_cut(const Flush& flush, const std::stop_token& stop_token) EXCLUDES(mutex);
  // Must lie between a commit, which deletes the keys of unsynced writes, and its end, which permits a discard.
  void restore_key_of_late_stores(const Caller& caller) EXCLUDES(mutex);
  void start_commit(const actions::StartCommit& action) REQUIRES(mutex);
  void start_classification(const actions::ClassifyDeath& action) REQUIRES(mutex);
  void cancel_orphaned_periodic_flush() EXCLUDES(mutex);
  void resolve_failure() EXCLUDES(mutex);
  void discard_changes(const actions::DiscardChanges& action) REQUIRES(mutex);

  ProcessInspector& processes_;
  const std::function<std::shared_ptr<void>()> get_owner_;
  ConditionVariable state_changed_;
  FlushState state_ GUARDED_BY(mutex);
  std::map<FileHandle*, HandleId> handle_ids_ GUARDED_BY(mutex);
  Deadline release_deadline_ GUARDED_BY(mutex);
};

}  // namespace sparsefs::vfs
