#pragma once

#include "vfs/flush/writer_inspector.h"
#include "vfs/inode/running_change.h"

namespace sparsefs::vfs {

// Turns the requests for one kernel inode into events of the flush rules (flush_rules.h), and makes each request wait
// as long as the resulting state demands. FileCommitter documents the flushes.
//
// Each handle that is neither released nor revoked, and each background task, holds a reference in InodeTable. No
// caller may hold the executor's mutex. Thread-safe.
class FlushController : public std::enable_shared_from_this<FlushController> {
 public:
  using CommitKind = metadata::CommitKind;

  FlushController(FlushEnvironment& shared, KernelInodePointer node);

  const KernelInodePointer& get_node() const { return node_; }
  FlushExecutor& get_executor() { return executor_; }
  WriterInspector& get_inspector() { return inspector_; }

  void add_handle(const FileHandlePointer& handle);
  void release_handle(FileHandle& handle);
  // Stops tracking `handle` as if it were released, unless it has a pending change.
  void exempt_from_flush(FileHandle& handle);
  size_t count_writable_handles() {
    return executor_.query_state([](const auto& state) { return state.writers.handles.size(); });
  }
  // Returns query(const FlushState&, HandleId) for `handle`, which may be untracked. Makes no observation.
  auto query_handle(FileHandle& handle, const auto& query) {
    MutexLock lock(executor_.mutex);
    return query(executor_.get_state(), executor_.find_handle_id(handle));
  }
  // See vfs::find_held_handle(). Unless the result is null, the caller gets a reference to the file.
  FileHandlePointer reference_held_handle(ProcessId process_id, bool includes_unseen_stores);
  // See vfs::has_only_foreign_edit().
  bool has_only_foreign_edit(FileHandle& handle, ProcessIdentity process);

  // Must precede the waits of each write, fallocate and clone by a process.
  Status begin_change(FileHandle& handle, const Caller& caller);
  // The result of these two must live until the change has been applied or has failed. The first must follow those
  // waits, during which the handle may have been revoked or its changes committed.
  Result<RunningChange> begin_application(FileHandle& handle, const Caller& caller,
                                          ChangeKind kind = ChangeKind::kWrite);
  Result<RunningChange> begin_writeback(FileHandle& handle);
  bool has_pending_writeback() { return executor_.query_state(std::mem_fn(&FlushState::has_pending_writeback)); }
  // See events::WritebackFailed.
  void record_failed_writeback();
  // Must precede the reply to each request that caches pages of a file that can be mapped for writing.
  void record_mapping();
  // See WriterInspector.
  void detect_mappings() { inspector_.detect_mappings(); }
  void detect_killed_mapper(FileHandle& handle) { inspector_.detect_killed_mapper(handle); }
  // See events::ThreadKilled.
  void record_killed_thread(FileHandle& handle, ProcessIdentity process, ProcessTime time);
  // The key of a first save precedes the first change, which may then be refused. Must precede a check of the keys, and
  // the reply to a close.
  void remove_key_of_refused_change(const Caller& caller);

  void write_back_pages(const std::stop_token& stop_token) { executor_.io.write_back_pages(stop_token); }
  // `handle` is null for a rename, whose caller holds a reference to the file.
  Status flush_file(const FileHandle* handle, const Caller& caller, CutMode mode, CommitKind kind);
  // Flushes a file with `commit=always`. As after a failed fsync, the changes stay dirty if that fails.
  void run_periodic_commit();
  // Whether the file is open, has at most one page, and has no committed byte.
  bool is_small_and_uncommitted();
  Status sync_and_close(FileHandle& handle, const Caller& caller);

  // The steps of a FLUSH: the first, and then one of the next two.
  CloseFacts begin_close(FileHandle& handle, const ClosingProcess& closer, const Caller& caller);
  Status close_without_flush(FileHandle& handle, const ClosingProcess& closer, CloseAction action);
  Status commit_close(FileHandle& handle, const ClosingProcess& closer, const Caller& caller, CutMode mode);
  // After a failure of commit_close(): has the changes discarded and waits for that, unless the handle `is_still_held`.
  void discard_after_failed_close(FileHandle& handle, ProcessIdentity process, const Caller& caller,
                                  bool is_still_held);
  // Must precede the reply to a close that leaves the changes of a file with `commit=fsync` uncommitted. Stores
  // their draft unless the closer was killed, and tells the other hosts.
  Status save_unsynced_close(FileHandle& handle, const ClosingProcess& closer, const Caller& caller);

  // See FileCommitter for these four.
  Status discard_failed_changes(std::optional<ThreadId> opener_id, const CallContext& context);
  void wait_for_unsynced_discard();
  Status check_abandoned_changes(const Caller& caller);
  bool has_failed_changes() { return executor_.query_state(std::mem_fn(&FlushState::has_failure)); }

  void stop_file(bool is_connected);
  // Waits until no flush and no background task is running.
  void wait_until_idle(Deadline deadline);

 private:
  // Returns the process of `caller`.
  Result<ProcessIdentity> record_change(FileHandle& handle, const Caller& caller, ChangeKind kind);
  ProcessIdentity identify_writer(const Caller& caller);
  void record_author(const FileHandle& handle) REQUIRES(executor_.mutex);
  Change describe_change(FileHandle& handle, ProcessIdentity process, ChangeKind kind) REQUIRES(executor_.mutex);
  Writeback describe_writeback(FileHandle& handle) REQUIRES(executor_.mutex);

  Result<Flush> begin_flush(const FileHandle* handle, CommitKind kind, const Caller& caller);
  void flush_periodically();
  void record_failed_flush(const Caller& caller);
  // Fails if the close of `handle` must report an earlier discard.
  Status save_draft(FileHandle& handle, const Caller& caller);
  Status check_discards(FileHandle& handle, const ClosingProcess& closer);
  Status wait_for_classification(const std::stop_token& stop_token) REQUIRES(executor_.mutex);
  // Waits for the background tasks of a file that no process uses, unless its base is the head.
  Status wait_for_outdated_commits(const CallContext& context);

  FlushEnvironment& shared_;
  const Options& options_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  const KernelInodePointer node_;
  FlushExecutor executor_;
  WriterInspector inspector_{executor_};
  std::shared_ptr<const metadata::Author> last_author_ GUARDED_BY(executor_.mutex);  // Saves a copy for each write.
};

}  // namespace sparsefs::vfs
