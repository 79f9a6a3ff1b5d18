#pragma once

#include <map>
#include <span>

#include "metadata/inode.h"

// A record in a file of a working copy that fails the publication of its edit. Unlike an UnsyncedWrite it outlasts
// later commits, and unlike a draft it needs no chunk store.
namespace sparsefs::metadata {

// Stores it in each of the inodes `ids` that is such a file. Must precede the deletion of the host's pins on them.
// A clone gets one that fails its merge until its next commit, unless it has had one since its `pin_sequences`.
Status record_lost_writes(etcd::KeyValueStore& etcd, std::span<const InodeId> ids, const std::string& host_name,
                          const CallContext& context, const std::map<InodeId, etcd::Sequence>& pin_sequences = {});
// Fails with kIo if `inode` has it.
Status check_no_lost_write(const Inode& inode);
// The same for a clone. `description` names it in the error.
Status check_no_lost_clone_write(const Inode& clone, std::string_view description);

}  // namespace sparsefs::metadata
