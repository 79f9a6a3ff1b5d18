#pragma once

#include <nlohmann/json_fwd.hpp>

#include "vfs/control/snapshot_view.h"

namespace sparsefs::vfs {

// Answers the control queries about snapshots. NAME and PATH are base64, in replies too. PATH is relative to the
// queried directory, and names one that may have been removed.
//   {"command": "snapshot", "action": "create", "name": NAME}
//   {"command": "snapshot", "action": "find" or "delete", "path": PATH, "name": NAME}
//   {"command": "snapshot", "action": "list", "path": PATH}
//       A snapshot is described by id, name, qualified_name, path, time, uid, entries, size and is_detached.
//   {"command": "snapshot", "action": "identify"}
//       inode; snapshot, which is 0 outside of one; the sequence of a file's commit; policy and own_policy
//   {"command": "snapshot", "action": "hash_extents"}
//       A hash of a file's extents. Files with the same hash have the same bytes.
// The last two describe the head of a live file, even if an open handle keeps this host at an older base. Thread-safe.
class SnapshotQueries {
 public:
  SnapshotQueries(const Environment& environment, SnapshotView& view)
      : options_(environment.options), services_(environment.services), view_(view) {}

  // `kind` and `inode` are those of the queried handle.
  Result<nlohmann::json> run_query(KernelInodeKind kind, const Inode& inode, std::string_view text,
                                   const Caller& caller);

 private:
  Result<nlohmann::json> identify_inode(KernelInodeKind kind, const Inode& inode, const Caller& caller);
  Result<nlohmann::json> hash_file(KernelInodeKind kind, const Inode& inode, const CallContext& context);

  const Options& options_;
  const Services& services_;
  SnapshotView& view_;
};

}  // namespace sparsefs::vfs
