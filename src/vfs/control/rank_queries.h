#pragma once

#include <nlohmann/json_fwd.hpp>

#include "vfs/flush/file_committer.h"

// The queries by which the ranks of an edit get one outcome (docs/transactions.md).
namespace sparsefs::vfs {

// {"command": "vote", "edit": ID, "ballot": NAME, "value": STRING} returns the first "value" of that ballot.
// `inode_id` is that of the handle, which must be the lease of the edit.
Result<nlohmann::json> answer_vote(etcd::KeyValueStore& etcd, InodeId inode_id, const nlohmann::json& query,
                                   const Caller& caller, const CallContext& context);

// {"command": "refresh"}.
// If another host has committed to the open file `node` or has replaced it, makes this host's next open get that
// revision, as after an edit on this host. Readers keep theirs, and a writer or a lock holds the host at its base.
Status refresh_file(const Environment& environment, InodeTable& inodes, FileCommitter& committer, KernelInode& node,
                    const CallContext& context);

}  // namespace sparsefs::vfs
