#pragma once

#include "metadata/inode.h"

namespace sparsefs::metadata {

struct FileChange {
  InodeId inode_id = 0;
  std::optional<format::Revision> head;  // Absent if the file was removed.
  bool has_older_entries = false;        // Its history may hold more than the head.
};

// Reads the markers of keys::format_change, at a cost that is proportional to their number. It deletes a marker one
// call after it has returned it, so that a second maintenance process sees it too. A marker is only a hint: what a
// reader misses, the next full collection finds. Not thread-safe.
class ChangeReader {
 public:
  explicit ChangeReader(etcd::KeyValueStore& etcd) : etcd_(etcd) {}

  // Returns the files that changed since the last successful call. Each request has the whole timeout of `context`.
  Result<std::vector<FileChange>> read_changes(const CallContext& context);

 private:
  etcd::KeyValueStore& etcd_;
  etcd::Sequence last_sequence_ = 0;  // Of the newest marker that was returned.
};

}  // namespace sparsefs::metadata
