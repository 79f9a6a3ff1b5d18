#pragma once

#include <fcntl.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/file.h"

namespace sparsefs::fuse {

// Sends a query to the mount that holds `path`, a file or directory, and returns the reply, which may be of any size.
//   {"command": "stats"}  an object of every metric, as collect_metric_totals() names them
//   {"command": "log"}    the file's history, newest first: revision, sequence, size, host, time (RFC 3339),
//                         base_sequence, replaced_sequence, was_head, published_sequence, is_synced, author
//   {"command": "chunks"} the data chunks of the file's history, as the parallel arrays fingerprints and lengths
//   {"command": "holders", "inode": ST_INO}
//                         the hosts that have that file open or locked: host, is_open, locks. With
//                         "includes_unsynced_writes": true, also {"has_unsynced_writes": true} if the head has
//                         uncommitted writes
//   {"command": "diff", "from": SEQUENCE, "to": SEQUENCE, "offset": OFFSET}
//                         the next ranges from OFFSET on in which two retained revisions differ: offset, length
//   {"command": "restore", "sequence": SEQUENCE}
//                         commits that revision again, as another host would, and returns the new sequence; needs
//                         an `access_mode` that can write
//   {"command": "policy"} the policy in effect, as `sparsefs policy show --json` prints it
//   {"command": "set_policy", "values": {KEY: VALUE, ...}}
//                         changes the policy of a directory, and returns the same
//   {"command": "snapshot", ...}
//                         see vfs/control/snapshot_queries.h
//   {"command": "edit", ...}
//                         see vfs/control/edit_queries.h
//   {"command": "vote", ...}, {"command": "refresh"}
//                         see vfs/control/rank_queries.h
//   {"command": "watch", ...}
//                         see vfs/control/watch_queries.h
Result<nlohmann::json> query_mount(const std::filesystem::path& path, const nlohmann::json& request,
                                   int access_mode = O_RDONLY);
// The same for the open file `path`.
Result<nlohmann::json> query_open_file(const File& file, const std::filesystem::path& path,
                                       const nlohmann::json& request);
// Returns the whole reply, with its "result" or its "error" and "code". Sends no write token.
Result<nlohmann::json> exchange_query(const File& file, const std::filesystem::path& path,
                                      const nlohmann::json& request);

}  // namespace sparsefs::fuse
