#pragma once

#include "metadata/watch/change_feeds.h"
#include "metadata/watch/event_reader.h"

namespace sparsefs::metadata {

// Finds the revisions that a file, or the files below a directory, get. It follows the path, whichever inode has that.
// Another object can continue from its position (journal/watch.md). Not thread-safe.
class PathWatcher {
 public:
  // `target` is as in WatchedTree. Without `start`, the events are those after the first read_events().
  // The head of `start` applies only to a target that is a file.
  // `reserve_memory` receives the estimated size of this object and of the events while a read adds to them.
  PathWatcher(etcd::KeyValueStore& etcd, ChangeFeeds& feeds, InodeId root_id, std::string target,
              std::optional<ReaderPosition> start, MemoryCheck reserve_memory);

  // After the events that were returned.
  ReaderPosition get_position() const;
  bool has_target() const { return tree_.find_entry(tree_.get_target()) != nullptr; }
  uint64_t get_estimated_size() const { return tree_.get_estimated_size(); }

  // Returns once read_events() may have an event, or `context` has expired. Makes no request.
  void wait_for_change(const CallContext& context);
  // Returns the next events, ordered by position, once the metadata log has confirmed them. It leaves out the files
  // that `can_access` refuses, and fails with kPermissionDenied if it refuses the target. After an error, the next call
  // has those events. Fails with kNotFound within seconds of the removal or replacement of the directory `root_id`.
  Result<std::vector<WatchEvent>> read_events(const AccessCheck& can_access, const CallContext& context);

 private:
  Status check_root(const CallContext& context);
  Result<std::vector<WatchEvent>> read_whole_tree(const AccessCheck& can_access, const CallContext& context);
  // Moves the cursor to `sequence`.
  Result<std::vector<WatchEvent>> read_changes(etcd::Sequence sequence, const AccessCheck& can_access,
                                               const CallContext& context);

  etcd::KeyValueStore& etcd_;
  ChangeFeeds& feeds_;
  const MemoryCheck reserve_memory_;
  WatchedTree tree_;
  std::optional<ReaderPosition> position_;  // Its `head_sequence` counts until the first read.
  ChangeFeeds::Subscription subscription_;  // From the first read on.
  // What has changed from the cursor until `feed_sequence_`.
  WatchedTree::Invalidation invalidation_{.subtrees = {""}};
  etcd::Sequence feed_sequence_ = 0;
  Deadline root_check_time_;
};

}  // namespace sparsefs::metadata
