#pragma once

#include "base/context_factory.h"
#include "metadata/watch/path_timeline.h"
#include "metadata/watch/watched_tree.h"

namespace sparsefs::metadata {

struct WatchEvent {
  std::string path;  // Below the target, with a leading slash. Empty for the target itself.
  Head head;
  etcd::Sequence position = 0;  // This and `previous` are as in PathRevision.
  InodeId inode_id = 0;         // That received `head`.
  std::optional<Head> previous;
};

inline uint64_t estimate_event_size(std::string_view path) { return sizeof(WatchEvent) + path.size(); }

// `access_bits` is a combination of S_IROTH and S_IXOTH.
using AccessCheck = std::function<bool(const Permissions&, uint32_t access_bits)>;

struct EventQuery {
  const WatchedTree& tree;
  WatchedTree::Entries& entries;  // Those that have changed, as of `sequence`. The reader updates their heads.
  const WatchedTree::Invalidation& invalidation;
  etcd::Sequence sequence = 0;
  std::optional<etcd::Sequence> cursor;  // Without it there is no event.
  const AccessCheck& can_access;
  // Receives the estimated size of the events so far.
  MemoryCheck reserve_memory;
  // Whether to fail with kConflict if the name of an entry, or of a directory above one, has changed since `cursor`.
  bool verifies_names = false;
  // Runs the last read of inodes.
  std::function<Result<etcd::TransactionResult>(const etcd::Transaction&, const CallContext&)> run_last_read;
};

// Returns the events of `query.entries`, ordered by position. It reads a file's history only if the heads before and
// after each change do not continue from the revision that the path has in the tree.
Result<std::vector<WatchEvent>> read_watch_events(etcd::KeyValueStore& etcd, const EventQuery& query,
                                                  const CallContext& context);

}  // namespace sparsefs::metadata
