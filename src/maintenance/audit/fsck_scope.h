#pragma once

#include "maintenance/audit/fsck.h"

namespace sparsefs::maintenance {

// A file or directory, with everything below it.
struct FsckScope {
  metadata::InodeId inode_id = metadata::kRootInodeId;
  // The snapshot that the inode is in. If 0, the scope includes histories, and the snapshots at and below the inode.
  etcd::Sequence snapshot_id = 0;
};

// Runs check_roots() on what `scope` retains, and fills the paths. A root of a snapshot has the kind kImage, and the
// snapshot's ID as its sequence.
Result<FsckReport> check_filesystem(etcd::KeyValueStore& etcd, store::StoreBackend& store, const FsckScope& scope,
                                    const ContextFactory& contexts, const FsckProgress& progress);

}  // namespace sparsefs::maintenance
