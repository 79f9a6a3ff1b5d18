#include "metadata/watch/change_feeds.h"

namespace sparsefs::metadata {

ChangeFeeds::Subscription ChangeFeeds::subscribe(etcd::Sequence sequence, std::vector<std::string> keys) {
  const MutexLock lock(mutex_);
  if (!keys.empty()) {
    auto feed =
        std::ranges::find_if(path_feeds_, [&](Feed& other) { return other.changes.get_running_keys() == keys; });
    if (feed == path_feeds_.end()) {
      feed = std::ranges::find_if(path_feeds_, [](Feed& other) { return other.changes.get_running_keys().empty(); });
    }
    if (feed != path_feeds_.end() || path_feeds_.size() < kMaxPathFeedCount) {
      Feed& chosen = feed != path_feeds_.end() ? *feed : path_feeds_.emplace_back(etcd_);
      return {&chosen, keys, chosen.changes.subscribe(sequence, keys)};
    }
  }
  return {&filesystem_feed_, {}, filesystem_feed_.changes.subscribe(sequence)};
}

Result<etcd::TransactionResult> ChangeFeeds::read_confirmed(const Subscription& subscription,
                                                            const etcd::Transaction& read, etcd::Sequence sequence,
                                                            const CallContext& context) {
  if (subscription.keys.empty()) return etcd_.read_confirmed(read, sequence, context);
  std::string description = std::to_string(sequence);
  for (const etcd::Operation& operation : read.on_success) {
    const auto& get = std::get<etcd::Get>(operation);
    description += std::format(" {} {}:{}", get.revision, get.key.size(), get.key);
  }
  Feed& feed = *subscription.feed;
  auto ownership = TRY(feed.read_mutex.lock(context));
  const TimedMutexLock lock(feed.read_mutex, std::move(ownership));
  if (feed.last_read != description) {
    feed.last_result = TRY(etcd_.read_confirmed(read, sequence, context));
    feed.last_read = std::move(description);
  }
  return feed.last_result;
}

}  // namespace sparsefs::metadata
