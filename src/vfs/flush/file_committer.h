#pragma once

#include <map>

#include "vfs/data/torn_write_detector.h"
#include "vfs/flush/flush_controller.h"
#include "vfs/flush/periodic_committer.h"
#include "vfs/process/closer_status.h"

namespace sparsefs::vfs {

struct SavedFileCommitter;
struct ObjectTables;

// Handles the requests that can move the head of a file. It keeps one FlushController for each open kernel inode, and
// asks /proc about the process behind each close. Thread-safe.
class FileCommitter {
 public:
  FileCommitter(const Environment& environment, InodeTable& inodes);

  // Discards the changes that a killed writer or a failed close left, so that an open does not join them. Fails if that
  // outlasts `context`. Does nothing if the process of the thread `opener_id` has unsynced changes among them.
  // Without an opener, the caller may hold the inode lock, so a page invalidation that outlasts `context` is no error.
  Status discard_failed_changes(KernelInode& node, std::optional<ThreadId> opener_id, const CallContext& context)
      EXCLUDES(mutex_);
  // Waits, for draft_wait_timeout at most, until the discarded changes of `node` are in its history.
  void wait_for_drafts(KernelInode& node) { shared_.drafts.wait_for_file(shared_.inodes.get_inode(node).id); }
  // Fails if `node` has abandoned changes that a process which certainly holds the file could still sync.
  Status check_abandoned_changes(KernelInode& node, const Caller& caller) EXCLUDES(mutex_);
  // With `commit=fsync`, the next discard_failed_changes() discards the changes if only inheritors hold them. Fails if
  // that is unknown.
  Status detect_unsynced_close(KernelInode& node, FirstSaveAction action) EXCLUDES(mutex_);
  // Must precede a rename or a link of `node`. Fails with kIo if a holder could still sync its abandoned changes, and
  // otherwise discards the changes that no writer will flush. The caller may hold the kernel's inode and directory
  // locks, so it waits for resolution_timeout at most.
  Status prepare_publication(KernelInode& node, FirstSaveAction action, const Caller& caller) EXCLUDES(mutex_);
  // Waits, for resolution_timeout at most, for the discard that the last close of a file with `commit=fsync` begins.
  void wait_for_unsynced_discard(KernelInode& node) EXCLUDES(mutex_);
  // False if prepare_publication() would do nothing. Does not wait.
  bool may_need_discard(KernelInode& node) EXCLUDES(mutex_);
  // Whether the release of the last writable handle has begun the commit of a first save (first_save.h).
  bool is_publishing_first_save(KernelInode& node) EXCLUDES(mutex_);
  // See DraftSaver::wait_until_saved().
  Status wait_until_draft_is_saved(InodeId inode_id, const CallContext& context);
  // See vfs::mark_crashed_writes().
  void report_crashed_writes();
  DiscardTable& get_discards() { return shared_.discards; }
  // The file no longer depends on any change that was discarded.
  void record_truncation_to_zero(KernelInode& node, const Caller& caller) EXCLUDES(mutex_);
  // Whether the file has changes that a killed writer or a failed close left.
  bool has_failed_changes(FileHandle& handle) { return handle.get_flush_controller().has_failed_changes(); }
  bool has_failed_changes(KernelInode& node) EXCLUDES(mutex_);
  // Whether a change has ever been made through `handle`.
  static bool has_written(FileHandle& handle);
  // Must precede the first lock on the file, so that earlier stores to mappings do not count as made under that lock.
  static void write_back_unlocked_stores(FileHandle& handle, const Caller& caller);
  // Whether the caller has no part in the file's changes, which another process began outside any lock and may finish.
  bool has_only_foreign_edit(FileHandle& handle, const Caller& caller);
  // Takes over the caller's reference to the handle's node.
  void add_handle(const FileHandlePointer& handle) EXCLUDES(mutex_);
  // Must follow add_handle() in a writable open, while the opener has no descriptor of `handle`.
  void record_other_descriptors(FileHandle& handle);
  // RELEASE. Never waits: what the handle leaves dirty is committed or discarded in the background.
  void release_handle(FileHandle& handle);
  // The policy that a new handle would get. It is fixed while the file has a writable one. For a journal of SQLite it
  // is that of its database.
  metadata::CommitPolicy get_commit_policy_for_open(KernelInode& node);
  // The newest usable handle of `node` that `thread_id` opened, or null.
  FileHandlePointer find_opened_handle(KernelInode& node, ThreadId thread_id) EXCLUDES(mutex_);
  std::vector<FileHandlePointer> list_handles(KernelInode& node) EXCLUDES(mutex_);
  // See FlushEnvironment::on_first_change.
  void set_first_change_callback(std::function<void(const FileHandle&)> callback) {
    shared_.on_first_change = std::move(callback);
  }
  // The handle serves a control command, so its close must not commit the changes of other handles.
  void exempt_from_flush(FileHandle& handle);

  // FSYNC. The kernel holds the inode lock exclusively, so no write() is running, unless the handle's cache
  // generation is retired.
  Status sync_file(FileHandle& handle, const Caller& caller);
  // Like sync_file(), for a handle that is released next, so that a failure is that of a last close.
  Status sync_and_close(FileHandle& handle, const Caller& caller);
  // A flush that the caller asked for in a request that does not hold the inode lock. It includes the stores to
  // mappings. The caller must hold no lock.
  Status flush_file(FileHandle& handle, const Caller& caller);
  // As flush_file(), for a node of which the caller has no handle. Does nothing if `node` is not open.
  Status flush_node(KernelInode& node, const Caller& caller) EXCLUDES(mutex_);
  // The kernel inodes of file `id` that have a writable handle.
  std::vector<KernelInodePointer> list_writable_nodes(InodeId id) EXCLUDES(mutex_);
  // RENAME of `node` over another file, which includes the stores to mappings. The kernel holds the inode lock
  // exclusively, and those of both directories. The caller must hold no lock.
  Status flush_for_rename(KernelInode& node, const Caller& caller) EXCLUDES(mutex_);
  // FLUSH: every close of a descriptor, also by exec, exit and a fatal signal.
  Status close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status);
  // For a FLUSH of a process that is exiting or killed: does now what the closes of its remaining files would do.
  void close_remaining_files(const Caller& caller, CloserStatus& closer_status) EXCLUDES(mutex_);
  // Returns a function that tells whether any change to `node` before this call is neither committed nor discarded.
  std::function<bool()> watch_changes(KernelInode& node) EXCLUDES(mutex_);
  // Calls `callback` once the commits and discards that earlier closes and releases of `node` left to the background
  // have ended: at once if there are none, and otherwise on another thread, with no lock held.
  void run_after_pending_tasks(KernelInode& node, std::function<void()> callback) EXCLUDES(mutex_);
  // Calls `callback` once each open file that has started a background task since `min_start_time` has none running.
  void run_after_all_tasks(SteadyClock::time_point min_start_time, std::function<void()> callback) EXCLUDES(mutex_);

  // Refuses changes from now on, and treats every open file as if its writers had been killed. Does not wait.
  void stop_files(bool is_connected) EXCLUDES(mutex_);
  // Fails after stop_files(). A request that confirms or publishes data must check it first.
  Status check_not_stopped() const { return shared_.is_stopped ? make_refusal_error(Refusal::kStopped) : Status(); }
  // Whether no commit, discard or draft is running in the background.
  bool is_idle() EXCLUDES(mutex_);
  PeriodicCommitter& get_periodic_committer() { return periodic_commits_; }
  // Waits until no flush, discard or draft is running.
  void wait_until_idle(Deadline deadline) EXCLUDES(mutex_);
  // How often unsynced changes were neither committed nor saved as a draft.
  size_t get_lost_draft_count() { return shared_.drafts.get_lost_draft_count(); }

  // For a handover.
  Result<SavedFileCommitter> export_state(ObjectTables& tables) EXCLUDES(mutex_);
  void import_state(const SavedFileCommitter& saved, const ObjectTables& tables) EXCLUDES(mutex_);

 private:
  Status run_close(FileHandle& handle, const Caller& caller, CloserStatus& closer_status);
  bool has_own_duplicate(FileHandle& handle, const ClosingProcess& closer, const Caller& caller);
  // Also looks at the closer's descendants.
  bool has_duplicate(FileHandle& handle, const ClosingProcess& closer, const Caller& caller);
  std::vector<std::shared_ptr<FlushController>> list_controllers() EXCLUDES(mutex_);
  std::shared_ptr<FlushController> find_controller(KernelInode& node) EXCLUDES(mutex_);

  ProcessInspector& processes_;
  TornWriteDetector torn_writes_{processes_};
  Mutex mutex_;
  std::map<KernelInodeId, std::weak_ptr<FlushController>> controllers_ GUARDED_BY(mutex_);
  size_t cleanup_threshold_ GUARDED_BY(mutex_) = 0;
  FlushEnvironment shared_;
  PeriodicCommitter periodic_commits_{shared_.environment.options};
};

}  // namespace sparsefs::vfs
