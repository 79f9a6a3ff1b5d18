#include "vfs/control/history_view.h"

#include "metadata/history/revision_list.h"

namespace sparsefs::vfs {

HistoryView::HistoryView(const Environment& environment, InodeTable& inodes, SnapshotView& snapshots)
    : contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      inodes_(inodes),
      snapshots_(snapshots) {}

Result<InodeDescription> HistoryView::lookup_entry(KernelInode& parent, std::string_view name, const Caller& caller) {
  const KernelInodeKind kind = parent.get_kind();
  const InodeState state = inodes_.get_state(parent);
  const Inode& inode = state.inode;
  if (kind == KernelInodeKind::kInode)
    return inodes_.lookup_virtual_node(KernelInodeKind::kControlDirectory, inode, state.fetch_time);
  if (kind == KernelInodeKind::kControlDirectory && name == kRevisionsDirectoryName) {
    return inodes_.lookup_virtual_node(KernelInodeKind::kRevisionsDirectory, inode, state.fetch_time);
  }
  if (kind == KernelInodeKind::kControlDirectory && name == kSnapshotsDirectoryName) {
    return inodes_.lookup_virtual_node(KernelInodeKind::kSnapshotsDirectory, inode, state.fetch_time);
  }
  if (kind == KernelInodeKind::kControlDirectory && name == kDetachedSnapshotsDirectoryName) {
    return inodes_.lookup_virtual_node(KernelInodeKind::kDetachedSnapshotsDirectory, inode, state.fetch_time);
  }
  if (is_snapshot_kind(kind)) {
    return inodes_.lookup_virtual_node(KernelInodeKind::kSnapshotEntry,
                                       TRY(snapshots_.lookup_entry(kind, inode, std::string(name), caller)));
  }
  if (kind == KernelInodeKind::kRevisionsDirectory) {
    const auto fetch_time = clock_.now();
    const Inode file =
        TRY(directory_tree_.lookup({inode.id, std::string(name)}, contexts_.make_caller_context(caller.stop_token)));
    if (S_ISREG(file.mode)) return inodes_.lookup_virtual_node(KernelInodeKind::kHistoryDirectory, file, fetch_time);
  }
  if (kind == KernelInodeKind::kHistoryDirectory) {
    for (const metadata::DirectoryEntry& entry : TRY(list_revisions(inode, caller))) {
      if (entry.name == name) return inodes_.lookup_virtual_node(KernelInodeKind::kRevisionFile, entry.inode);
    }
  }
  return make_error(ErrorCode::kNotFound, "no such entry");
}

Result<std::vector<metadata::DirectoryEntry>> HistoryView::list_revisions(const Inode& inode, const Caller& caller) {
  std::vector<metadata::DirectoryEntry> entries;
  for (const metadata::HistoryEntry& entry : TRY(metadata::list_file_revisions(
           directory_tree_, inode.id, contexts_.make_caller_context(caller.stop_token)))) {
    Inode& revision = entries.emplace_back(std::to_string(entry.head.sequence), inode).inode;
    revision.head = entry.head;
    revision.mtime = revision.ctime = entry.time;
    if (entry.permissions) {
      revision.mode = S_IFREG | entry.permissions->mode;
      revision.uid = entry.permissions->uid;
      revision.gid = entry.permissions->gid;
    }
  }
  return entries;
}

}  // namespace sparsefs::vfs
