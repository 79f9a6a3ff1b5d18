#pragma once

#include "metadata/inode.h"
#include "metadata/session/update_applier.h"

namespace sparsefs::metadata {

// The regular files that lose a name in a namespace update, as its plan read them at `revision`.
struct OrderedFiles {
  std::vector<InodeId> ids;
  etcd::Sequence revision = 0;
};

// UpdateApplier::apply() for an update that must not apply after a commit to one of `files` that began once the update
// was sent, although its host may be dead by then. It follows the protocol of metadata/session/commit_waiter.h: the
// update requires the heads that it has read or, with `uses_waiters`, waiter keys that delay later commits.
Result<std::optional<AppliedUpdate>> apply_before_later_commits(etcd::KeyValueStore& etcd, UpdateApplier& applier,
                                                                Update update, const OrderedFiles& files,
                                                                bool uses_waiters, const CallContext& context);

}  // namespace sparsefs::metadata
