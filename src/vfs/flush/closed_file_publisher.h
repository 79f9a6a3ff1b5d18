#pragma once

#include "metadata/history/unsynced_writes.h"
#include "vfs/flush/commit_router.h"
#include "vfs/flush/copy_fallback_guard.h"
#include "vfs/flush/file_committer.h"
#include "vfs/flush/first_save.h"

namespace sparsefs::vfs {

// Precedes each fsync, rename and link, so that none succeeds on a file that lacks acknowledged writes of its closed
// handles, on this host or another. It publishes a first save that its close has not, and otherwise gives kIo
// (docs/policies.md). The caller may hold the kernel's inode and directory locks. Thread-safe.
class ClosedFilePublisher {
 public:
  ClosedFilePublisher(const Environment& environment, InodeTable& inodes, FileCommitter& committer,
                      CommitRouter& commits, FileLocks& file_locks, CopyFallbackGuard& copy_guard);

  // Must precede publish_file() for a rename or a link of an open file. See FileCommitter::prepare_publication().
  Status prepare_open_file(KernelInode& node, FirstSaveAction action, const Caller& caller);
  // `kind` is that of the commit which publishes a draft.
  Status publish_file(const Inode& inode, metadata::CommitKind kind, const Caller& caller);
  // Does that for each file below the directory, with one error for all.
  Status publish_directory(InodeId directory_id, const Caller& caller);
  // Fails if `mtime` would go to the contents that an unsynced close has left in place of its own.
  Status check_explicit_mtime(KernelInode& node, Timestamp mtime);

 private:
  // Returns whether the last release had begun the commit of a first save. That commit has then ended.
  Result<bool> wait_for_first_save(KernelInode& node, const Caller& caller);
  // Waits for the first saves that are about to be published, confirms the heads, and returns the other keys.
  Result<std::vector<metadata::UnsyncedWrite>> confirm_files(const UnsyncedWriteLister& list_writes,
                                                             const Caller& caller);
  // Publishes the draft of this host, or reports its discard.
  Status publish_or_report_discard(const Inode& inode, metadata::CommitKind kind, const Caller& caller);
  // Whether this host's first save still belongs to the file, which it does not after a truncation to 0 on another
  // host. Fails if another host has unpublished writes beside it.
  Result<bool> is_only_save(const Inode& inode, const DiscardEntry& entry, const Caller& caller);
  // After a call on this host has reported its writes. The key of a first save stays for the other hosts.
  Status retire_own_key(const Inode& inode, const CallContext& context);
  // Fails with kStale if the draft is gone, or its base is no longer the head. The commit has the caller's locks.
  Status publish_draft(InodeId inode_id, const DiscardEntry& entry, metadata::CommitKind kind, const Caller& caller);
  // Moves this host's open file from the empty base to `head`, or else refuses its commits.
  void move_open_file(const metadata::PinnedInode& head);
  Status check_unsynced_writes(std::span<const metadata::UnsyncedWrite> writes, metadata::CommitKind kind,
                               const Caller& caller);
  // Returns `status`, the result of a check of `inode`, and logs and remembers a failure.
  Status record_result(const Inode& inode, metadata::CommitKind kind, const Caller& caller, Status status);
  void forget_overwritten_discard(InodeId inode_id);
  std::shared_ptr<overlay::OpenFile> find_open_file(InodeId inode_id);
  bool has_local_changes(InodeId inode_id);
  CallContext make_context(const Caller& caller) const {
    return environment_.contexts.make_caller_context(caller.stop_token, Priority::kCommit);
  }

  const Environment& environment_;
  const Services& services_;
  etcd::KeyValueStore& etcd_;
  InodeTable& inodes_;
  FileCommitter& committer_;
  CommitRouter& commits_;
  FileLocks& file_locks_;
  CopyFallbackGuard& copy_guard_;
  prometheus::Counter& published_counter_ =
      get_counter("published_drafts", "Unsynced closes whose changes a later rename or fsync has committed");
};

}  // namespace sparsefs::vfs
