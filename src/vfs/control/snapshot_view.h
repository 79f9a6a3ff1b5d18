#pragma once

#include "vfs/environment.h"
#include "vfs/inode/kernel_inode.h"
#include "vfs/process/caller.h"

namespace sparsefs::maintenance {
class SnapshotManager;
}  // namespace sparsefs::maintenance

namespace sparsefs::vfs {

// Presents snapshots as read-only trees. The inode of a kSnapshotEntry has its snapshot's ID as `head.sequence`, so a
// kernel inode needs no other state. A directory also has its view as `device`, which tells apart the paths that lead
// to one snapshot: the kernel gives a directory inode one dentry, and cannot move that during a rename. Thread-safe.
class SnapshotView {
 public:
  explicit SnapshotView(const Environment& environment);
  ~SnapshotView();

  // For both, is_snapshot_kind(kind) holds, and `directory` is the inode of that node.
  Result<Inode> lookup_entry(KernelInodeKind kind, const Inode& directory, const std::string& name,
                             const Caller& caller);
  // As Namespace::list_directory(), but each inode has only its type, and its st_ino as `id`.
  Result<std::vector<metadata::DirectoryEntry>> list_directory(KernelInodeKind kind, const Inode& directory,
                                                               const std::string& after, const Caller& caller);
  // The kernel checks the permissions that the entry `inode` has in its snapshot. This fails with kPermissionDenied if
  // the file, or the one that has replaced it, has others now that refuse `access_bits`. Its owner at that time passes.
  Status check_present_access(const Inode& inode, uint32_t access_bits, const Caller& caller);
  // Fails with kNotFound if the snapshot of the regular file `inode` has been deleted.
  Result<metadata::PinnedInode> pin_file(const Inode& inode, const CallContext& context);

  maintenance::SnapshotManager& get_manager() { return *manager_; }
  ContextFactory make_contexts(const std::stop_token& caller_token) const;

 private:
  const Options& options_;
  const ContextFactory& contexts_;
  metadata::Session& session_;
  metadata::Namespace& directory_tree_;
  ProcessInspector& processes_;
  const std::unique_ptr<maintenance::SnapshotManager> manager_;
};

}  // namespace sparsefs::vfs
