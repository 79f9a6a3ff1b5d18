#pragma once

#include "vfs/commit_router.h"
#include "vfs/open_retry_table.h"

namespace sparsefs::vfs {

// Chooses the revision that an open gets, and gives a kernel inode its OpenFile at the first open. Each success adds a
// reference in InodeTable, which the caller owns. Thread-safe.
class FileOpener {
 public:
  FileOpener(const Environment& environment, InodeTable& inodes, OpenRetryTable& retries, CommitRouter& commits);

  // Fails with kStale if `node` is not the newest revision of what its name refers to; the kernel then repeats the
  // lookup and the open.
  Status open_node(const KernelInodePointer& node, const Caller& caller, int open_flags);
  // Opens whatever `name` refers to, and returns null if that is not a regular file. `known` saves a lookup if it is
  // still current. The caller holds the name's mutex.
  Result<KernelInodePointer> open_name(const EntryName& name, std::optional<Inode> known);

 private:
  CallContext make_context() const { return contexts_.make_context(Priority::kCommit); }
  Status try_open_node(const KernelInodePointer& node);
  Status open_revision(const KernelInodePointer& node);
  void wait_for_pending_release(KernelInode& node);
  // A commit may have to go to the name that was opened, but OPEN does not say which one that is.
  Status check_name_is_known(KernelInode& node, bool is_for_writing);
  Status check_listed_names(KernelInode& node);
  void displace_if_removed(KernelInode& node, ThreadId thread_id);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  OpenRetryTable& retries_;
  const InodeTable::FileFactory create_file_;
};

}  // namespace sparsefs::vfs
