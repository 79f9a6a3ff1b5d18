#pragma once

#include <deque>
#include <memory>

#include "base/thread_pool.h"
#include "metadata/inode.h"

namespace sparsefs::metadata {

// A change of a directory entry, or with an empty `name` of the head or history of a file.
struct MetadataChange {
  etcd::Sequence sequence = 0;
  InodeId inode_id = 0;  // The directory of `name`, or the file.
  std::string name;
};

// The recent changes of the whole filesystem or of one path, from one etcd watch that runs while there is a
// subscription. It says only where to look, and a reader that it has left behind reads everything again
// (journal/watch.md). Thread-safe.
class ChangeFeed {
 public:
  static constexpr size_t kMaxChangeCount = 65536;
  using Subscription = std::shared_ptr<void>;

  explicit ChangeFeed(etcd::KeyValueStore& etcd) : etcd_(etcd) {}
  ~ChangeFeed();

  // A feed that is not running starts after `sequence`. The result may outlive this object.
  //
  // With `keys`, it covers only those: the entries of a path, and the change marker of its file. etcd does not order
  // them. So a change of an entry leaves the readers behind, and one that reads at a marker must verify the entries.
  Subscription subscribe(etcd::Sequence sequence, const std::vector<std::string>& keys = {}) EXCLUDES(state_ -> mutex);
  // Empty if the feed is not running.
  std::vector<std::string> get_running_keys() EXCLUDES(state_ -> mutex);
  // Returns every change after `sequence` that has arrived, with whole transactions, or nothing if some are unknown.
  // Waits for the first until `context` expires.
  std::optional<std::vector<MetadataChange>> wait_for_changes(etcd::Sequence sequence, const CallContext& context)
      EXCLUDES(state_ -> mutex);

 private:
  struct State {
    Mutex mutex;
    ConditionVariable changed;
    size_t subscription_count GUARDED_BY(mutex) = 0;
    std::vector<std::string> keys GUARDED_BY(mutex);
    std::stop_source stop_source GUARDED_BY(mutex);       // Of the current watch.
    etcd::Sequence start_sequence GUARDED_BY(mutex) = 0;  // `changes` are those after it.
    std::deque<MetadataChange> changes GUARDED_BY(mutex);
  };

  void run_watch(etcd::Sequence sequence, const std::vector<std::string>& watched_keys,
                 const std::stop_token& stop_token) EXCLUDES(state_ -> mutex);
  void add_changes(std::span<const etcd::KeyChange> changes, const std::stop_token& stop_token)
      EXCLUDES(state_ -> mutex);
  void restart_at(etcd::Sequence sequence, const std::stop_token& stop_token) EXCLUDES(state_ -> mutex);

  etcd::KeyValueStore& etcd_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  ThreadPool pool_{"change-feed", 1};
};

}  // namespace sparsefs::metadata
