#pragma once

#include <nlohmann/json_fwd.hpp>

#include "metadata/watch/path_watcher.h"
#include "vfs/environment.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Answers {"command": "watch", "names": [NAME, ...], "position": POSITION} on a directory. The names, in base64, are
// the path from there to the target. The result has the next "position" and the "events" until then, which may be none.
// An event is a line of `sparsefs watch --json`, but its "path" is base64 and continues the target's.
//
// The first POSITION is {} for the present, or {"since": SEQUENCE}. A later one works on any handle of that directory,
// so neither a handover nor a restart has to keep a watch. Thread-safe.
class WatchQueries {
 public:
  WatchQueries(const Environment& environment, InodeTable& inodes);

  // For the query that follows on `handle`. Returns once it may have an event, and otherwise after half a second. Fails
  // with kCancelled, and has no effect, once `stop_token` is stopped.
  static Status wait_for_event(Handle& handle, const std::stop_token& stop_token);
  Result<nlohmann::json> run_query(Handle& handle, const Inode& directory, const nlohmann::json& query,
                                   const Caller& caller);

 private:
  Status read_events(Watch& watch, const Caller& caller);
  nlohmann::json take_events(Watch& watch, const Caller& caller);
  nlohmann::json describe_event(const metadata::WatchEvent& event, size_t max_range_count, const Caller& caller);

  const Environment& environment_;
  InodeTable& inodes_;
  metadata::ChangeFeeds feeds_;
};

}  // namespace sparsefs::vfs
