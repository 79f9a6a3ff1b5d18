#pragma once

#include "maintenance/audit/fsck.h"

namespace sparsefs::maintenance {

// A file or directory, with everything below it.
struct FsckScope {
  metadata::InodeId inode_id = metadata::kRootInodeId;
  // The snapshot that the inode is in. If 0, the scope includes histories, and the snapshots at and below the inode.
  etcd::Sequence snapshot_id = 0;
};

// Runs check_roots() on what `scope` retains, and fills the paths. The whole filesystem includes its backups. A root of
// a snapshot or backup has the kind kImage, and the ID of that as its sequence.
Result<FsckReport> check_filesystem(etcd::KeyValueStore& etcd, store::StoreBackend& store, const FsckScope& scope,
                                    const ContextFactory& contexts, const FsckProgress& progress);

}  // namespace sparsefs::maintenance
