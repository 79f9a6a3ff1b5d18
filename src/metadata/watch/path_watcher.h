#pragma once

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

// Finds the revisions that a file, or the files below a directory, get. It follows the path, whichever inode has that.
// Another object can continue from its position (journal/watch.md). Not thread-safe.
class PathWatcher {
 public:
  // `access_bits` is a combination of S_IROTH and S_IXOTH.
  using AccessCheck = std::function<bool(const Permissions&, uint32_t access_bits)>;

  // `target` is as in WatchedTree. Without `start`, the events are those after the first read_events().
  // The head of `start` applies only to a target that is a file.
  PathWatcher(etcd::KeyValueStore& etcd, ChangeFeed& feed, InodeId root_id, std::string target,
              std::optional<ReaderPosition> start);

  // After the events that were returned.
  ReaderPosition get_position() const;
  bool has_target() const { return tree_.find_entry(tree_.get_target()) != nullptr; }
  size_t get_entry_count() const { return tree_.get_entry_count(); }

  // Returns once read_events() may have an event, or `context` has expired. Makes no request.
  void wait_for_change(const CallContext& context);
  // Returns the next events, ordered by position, once the metadata log has confirmed them. It leaves out the files
  // that `can_access` refuses, and fails with kPermissionDenied if it refuses the target. After an error, the next call
  // has those events.
  Result<std::vector<WatchEvent>> read_events(const AccessCheck& can_access, const CallContext& context);

 private:
  Result<std::vector<WatchEvent>> read_whole_tree(const AccessCheck& can_access, const CallContext& context);
  // Moves the cursor to `sequence`.
  Result<std::vector<WatchEvent>> read_changes(etcd::Sequence sequence, const AccessCheck& can_access,
                                               const CallContext& context);

  etcd::KeyValueStore& etcd_;
  ChangeFeed& feed_;
  WatchedTree tree_;
  std::optional<ReaderPosition> position_;  // Its `head_sequence` counts until the first read.
  ChangeFeed::Subscription subscription_;   // From the first read on.
  // What has changed from the cursor until `feed_sequence_`.
  WatchedTree::Invalidation invalidation_{.subtrees = {""}};
  etcd::Sequence feed_sequence_ = 0;
};

}  // namespace sparsefs::metadata
