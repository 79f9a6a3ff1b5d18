#pragma once

#include <deque>

#include "base/timed_mutex.h"
#include "metadata/watch/change_feed.h"

namespace sparsefs::metadata {

// The feeds of one host: one for the whole filesystem, and some for the keys of single paths, which spare etcd sending
// the host every other change. Thread-safe.
class ChangeFeeds {
 public:
  // Each takes a thread and a connection.
  static constexpr size_t kMaxPathFeedCount = 16;

  struct Feed {
    explicit Feed(etcd::KeyValueStore& etcd) : changes(etcd) {}

    ChangeFeed changes;
    // The watchers of one path make the same reads, so the last one is kept.
    TimedMutex read_mutex;
    std::string last_read GUARDED_BY(read_mutex);
    etcd::TransactionResult last_result GUARDED_BY(read_mutex);
  };

  struct Subscription {
    Feed* feed = nullptr;
    std::vector<std::string> keys;  // Empty if `feed` is that of the whole filesystem.
    ChangeFeed::Subscription handle;
  };

  explicit ChangeFeeds(etcd::KeyValueStore& etcd) : etcd_(etcd), filesystem_feed_(etcd) {}

  // `keys` are as in ChangeFeed::subscribe().
  Subscription subscribe(etcd::Sequence sequence, std::vector<std::string> keys) EXCLUDES(mutex_);
  // As KeyValueStore::read_confirmed(). Each Get of `read` must have a revision.
  Result<etcd::TransactionResult> read_confirmed(const Subscription& subscription, const etcd::Transaction& read,
                                                 etcd::Sequence sequence, const CallContext& context);

 private:
  etcd::KeyValueStore& etcd_;
  Feed filesystem_feed_;
  Mutex mutex_;
  std::deque<Feed> path_feeds_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
