#pragma once

#include "vfs/locks/lock_changer.h"

namespace sparsefs::vfs {

// Ends locks at the FLUSH and the RELEASE of their handles, after the commits that they protect. Thread-safe.
class LockReleaser {
 public:
  LockReleaser(const Environment& environment, LockedFileTable& table, LockChanger& changer, FileCommitter& committer);

  // Implement the methods of FileLocks with these names.
  Status close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status, Status close_status)
      EXCLUDES(table_.mutex);
  void release_handle(FileHandle& handle) EXCLUDES(table_.mutex);

 private:
  // For the FLUSH of a `handle` that holds a lock. `close` has the facts of this FLUSH alone.
  void record_close(LockedFile& file, FileHandle& handle, const Caller& caller, const ProcessStatus& process,
                    const ClosedHandle& close) EXCLUDES(table_.mutex);
  // Call once `handle` has no lock: until then, a conflicting request must see that it is closed.
  void forget_closed_handle(LockedFile& file, const FileHandle& handle) EXCLUDES(table_.mutex);
  // Whether the process behind a FLUSH of `handle` may keep it open by a mapping.
  bool may_keep_mapping(FileHandle& handle, const Caller& caller, const ProcessStatus& process);
  // For a close that releases a writer's lock on a SQLite database. An exec closes that before its log or journal.
  Status flush_database_log(KernelInode& database, const std::string& suffix, const Caller& caller);
  // Gives the selected locks to an owner that no caller has, because the kernel reuses owners at once. Returns the
  // function that releases them.
  std::function<void()> detach_locks(LockedFilePointer file, FileHandle& handle,
                                     const std::function<bool(const FileLock&)>& is_selected, CloseOutcome outcome)
      EXCLUDES(table_.mutex);

  const ContextFactory& contexts_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  LockedFileTable& table_;
  LockChanger& changer_;
  FileCommitter& committer_;
};

}  // namespace sparsefs::vfs
