#pragma once

#include "base/metrics.h"
#include "fuse/inode_table.h"

namespace sparsefs::fuse {

// Flushes the OpenFile of a node, commits what its last writer leaves behind, and ends the file's life. Thread-safe.
class FileCommitter {
 public:
  FileCommitter(InodeTable& nodes, metadata::Session& session, Duration io_timeout, std::stop_token stop_token);

  overlay::CommitFunction make_commit_function(const KernelInodePointer& node);
  // OpenFile::flush() on behalf of an application. Failing to take the cut is a failed flush too.
  Status flush_file(KernelInode& node, overlay::OpenFile& file, Result<overlay::Cut> cut);

  // A writer is a handle that can change the file. A new one adopts the writes of a failed close.
  static void add_writer(InodeTable& nodes, KernelInode& node) REQUIRES(nodes.mutex);
  // Never blocks. After the last writer, what is dirty is committed in the background; after the last handle and that
  // commit, the node loses its file.
  void remove_handle(const KernelInodePointer& node, bool is_writer) EXCLUDES(nodes_.mutex);

 private:
  void advance_close(const KernelInodePointer& node) REQUIRES(nodes_.mutex);
  void commit_after_close(const KernelInodePointer& node, net::Backoff backoff);
  Status record_flush(KernelInode& node, Status status);
  Result<metadata::CommitResult> commit_node(const KernelInodePointer& node, metadata::CommitRequest& request,
                                             const CallContext& context);

  InodeTable& nodes_;
  metadata::Session& session_;
  const Duration io_timeout_;
  const std::stop_token stop_token_;
  prometheus::Counter& lost_close_count_;
  ThreadPool close_pool_;
};

}  // namespace sparsefs::fuse
