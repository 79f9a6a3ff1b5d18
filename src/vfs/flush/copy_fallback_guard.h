#pragma once

#include <deque>

#include "vfs/flush/file_committer.h"

namespace sparsefs::vfs {

// `shutil.move` answers any error of a rename by copying the source and removing it. If that error was for a file whose
// writes are missing, the copy would publish it all the same, so one of its opens fails too. Thread-safe.
class CopyFallbackGuard {
 public:
  CopyFallbackGuard(InodeTable& inodes, FileCommitter& committer) : inodes_(inodes), committer_(committer) {}

  // The thread's rename or link has failed for the file `inode`.
  void record_refusal(ThreadId thread_id, const Inode& inode) EXCLUDES(mutex_);
  // Must follow the refusals of a rename to `target`.
  void record_target(ThreadId thread_id, const EntryName& target) EXCLUDES(mutex_);
  // The thread begins another rename or link, so it has handled the errors of earlier ones.
  void clear_refusals(ThreadId thread_id) EXCLUDES(mutex_);

  // One of these three fails once for each refusal. The first is for a read-only open, and fails if `node` is empty.
  Status check_source(ThreadId thread_id, KernelInode& node) EXCLUDES(mutex_);
  // For a writable open or a creation. Fails if the thread has the refused revision open, and `name` is the target of
  // the rename, or that file's name in another directory.
  Status check_target(ThreadId thread_id, const EntryName& name) EXCLUDES(mutex_);
  // For a lookup that has found a symlink, and is not that of a stat or a rename. Fails like check_target() if `name`
  // is the target of the rename, because the copy would open whatever the symlink points to.
  Status check_symlink(ThreadId thread_id, const EntryName& name) EXCLUDES(mutex_);

 private:
  struct Refusal {
    ThreadId thread_id = kUnknownThread;
    InodeId inode_id = 0;
    etcd::Sequence head_sequence = 0;
    EntryName target;
  };

  // Returns the name of the refused revision if the thread has that open for reading.
  std::optional<EntryName> find_open_source(const Refusal& refusal);
  std::vector<Refusal> list_refusals(ThreadId thread_id) EXCLUDES(mutex_);
  Status take_error(ThreadId thread_id, InodeId inode_id) EXCLUDES(mutex_);

  InodeTable& inodes_;
  FileCommitter& committer_;
  Mutex mutex_;
  std::deque<Refusal> refusals_ GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace sparsefs::vfs
