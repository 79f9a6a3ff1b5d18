#pragma once

#include "vfs/control/snapshot_view.h"
#include "vfs/flush/commit_router.h"
#include "vfs/names/lookup_history.h"
#include "vfs/names/path_prefetcher.h"

namespace sparsefs::vfs {

// A node with a reference in InodeTable, which the holder owns. Keep it until the handle has been added.
struct OpenedNode {
  KernelInodePointer node;
  HandleSet::PendingOpen pending_open{node->get_handles()};
};

// Chooses the revision that a kernel inode has while it is open, and brings the kernel's pages and size to it.
// Thread-safe.
class FileOpener {
 public:
  FileOpener(const Environment& environment, InodeTable& inodes, LookupHistory& lookups, PathPrefetcher& prefetcher,
             CommitRouter& commits, SnapshotView& snapshots);

  // OPEN. Fails with kStale to make the kernel resolve the path again, which it does once. `generation` is that of
  // the request's node ID.
  Result<OpenedNode> open_node(const KernelInodePointer& node, CacheGeneration generation, int open_flags,
                               const Caller& caller);
  // For truncate(2), which holds the kernel's inode lock and whose reply sets the size.
  Result<OpenedNode> open_for_truncation(const KernelInodePointer& node, CacheGeneration generation,
                                         const Caller& caller);
  // For CREATE, whose reply sets the size. Fails with kStale if the file was removed since `name` was resolved.
  // `created` is the file as this call has created it; its pin may be null.
  Result<OpenedNode> open_created_node(const KernelInodePointer& node, const EntryName& name, int open_flags,
                                       const metadata::PinnedInode& created, const Caller& caller);
  // Must follow open_created_node(). The caller must hold no lock.
  void drop_stale_pages(KernelInode& node);

  // Moves an open node and its handles to the head, as if they had been opened now. Returns false if `keeps_revision`
  // holds for a handle or an open is pending.
  Result<bool> try_move_to_head(const KernelInodePointer& node, const HandlePredicate& keeps_revision,
                                const Caller& caller);

 private:
  CallContext make_context(const Caller& caller) const {
    return contexts_.make_caller_context(caller.stop_token, Priority::kCommit);
  }
  Result<OpenedNode> open_by_path(const KernelInodePointer& node, CacheGeneration generation, int open_flags,
                                  const Caller& caller);
  // Each of these adds a reference.
  Status open_head(const KernelInodePointer& node, const CallContext& context);
  Status open_revision(const KernelInodePointer& node, const CallContext& context);
  Status open_replaced_file(const KernelInodePointer& node, const Caller& caller, const CallContext& context);

  void record_writer(KernelInode& node, const Caller& caller, bool is_after_removal);

  void wait_for_pending_release(KernelInode& node, const CallContext& context);
  Status refresh_kernel_cache(KernelInode& node, bool is_for_writing, const CallContext& context);
  void wait_for_truncations(KernelInode& node, const Caller& caller);
  // Fails with kStale if the helper has failed and the kernel has not got the size from a lookup either.
  Status replace_pages_and_size(KernelInode& node, bool is_for_writing, const CallContext& context);

  const Environment& environment_;
  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  KernelCache& kernel_cache_;
  WriteBarrier& barrier_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  LookupHistory& lookups_;
  PathPrefetcher& prefetcher_;
  SnapshotView& snapshots_;
  const InodeTable::FileFactory create_file_;
};

}  // namespace sparsefs::vfs
