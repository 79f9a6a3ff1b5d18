#pragma once

#include "vfs/control/control_names.h"
#include "vfs/control/snapshot_view.h"
#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// The read-only tree under each directory's kControlDirectoryName. Thread-safe.
class HistoryView {
 public:
  HistoryView(const Environment& environment, InodeTable& inodes, SnapshotView& snapshots);

  SnapshotView& get_snapshots() { return snapshots_; }

  // `parent` is virtual, or `name` is kControlDirectoryName.
  Result<InodeDescription> lookup_entry(KernelInode& parent, std::string_view name, const Caller& caller);
  // One entry for each retained revision of the regular file `inode`.
  Result<std::vector<metadata::DirectoryEntry>> list_revisions(const Inode& inode, const Caller& caller);

 private:
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  InodeTable& inodes_;
  SnapshotView& snapshots_;
};

}  // namespace sparsefs::vfs
