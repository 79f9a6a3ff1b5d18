#include "metadata/watch/path_watcher.h"

#include "etcd/compaction_hold.h"
#include "metadata/edit/replacement_marks.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

constexpr Duration kRootCheckInterval = std::chrono::seconds(10);
constexpr Duration kRootCheckTimeout = std::chrono::seconds(2);

}  // namespace

PathWatcher::PathWatcher(etcd::KeyValueStore& etcd, ChangeFeeds& feeds, InodeId root_id, std::string target,
                         std::optional<ReaderPosition> start, MemoryCheck reserve_memory)
    : etcd_(etcd),
      feeds_(feeds),
      reserve_memory_(std::move(reserve_memory)),
      tree_(root_id, std::move(target)),
      position_(start) {}

ReaderPosition PathWatcher::get_position() const {
  const WatchedTree::Entry* const target = tree_.find_entry(tree_.get_target());
  if (!subscription_.handle) return position_.value_or(ReaderPosition());
  const etcd::Sequence cursor = position_.value_or(ReaderPosition()).cursor;
  return target != nullptr ? ReaderPosition{cursor, target->head_sequence, target->head_inode_id}
                           : ReaderPosition{cursor};
}

void PathWatcher::wait_for_change(const CallContext& context) {
  while (invalidation_.is_empty()) {
    const auto changes = subscription_.feed->changes.wait_for_changes(feed_sequence_, context);
    if (!changes) {
      invalidation_.subtrees.insert("");
    } else if (!changes->empty()) {
      tree_.add_changes(*changes, invalidation_);
      feed_sequence_ = changes->back().sequence;
    }
    if (context.is_expired()) return;
  }
}

// No feed has the name of the root, which can be the volume of a container. A failed read waits for the next check.
Status PathWatcher::check_root(const CallContext& context) {
  const InodeId root_id = tree_.find_entry("")->id;
  if (root_id == kRootInodeId || SteadyClock::now() < root_check_time_) return {};
  root_check_time_ = make_deadline(kRootCheckInterval);
  const auto attributes = etcd_.get(keys::format_attributes(root_id), context);
  if (!attributes || (*attributes && !is_replaced(etcd_, root_id, 0, context).value_or(false))) return {};
  return make_error(ErrorCode::kNotFound,
                    "the highest directory that the watch can open, such as the volume of a container, was removed, or "
                    "replaced by an edit");
}

Result<std::vector<WatchEvent>> PathWatcher::read_events(const AccessCheck& can_access, const CallContext& context) {
  TRY(check_root(context.with_timeout(kRootCheckTimeout)));
  wait_for_change({});
  if (invalidation_.is_empty()) return {};
  if (!invalidation_.subtrees.contains("")) {
    auto events = read_changes(feed_sequence_, can_access, context);
    if (!has_error_code(events, ErrorCode::kConflict)) return events;
  }
  invalidation_ = {.subtrees = {""}};
  return etcd::retry_with_compaction_hold(etcd_, context,
                                          std::bind_front(&PathWatcher::read_whole_tree, this, can_access));
}

Result<std::vector<WatchEvent>> PathWatcher::read_whole_tree(const AccessCheck& can_access,
                                                             const CallContext& context) {
  const etcd::Sequence sequence = TRY(etcd_.execute({.on_success = {etcd::Get{keys::kFormat}}}, context)).revision;
  if (position_ && position_->cursor > sequence) {
    return make_error(ErrorCode::kInvalidArgument, "sequence {} is in the future: the filesystem has reached {}",
                      position_->cursor, sequence);
  }
  return read_changes(sequence, can_access, context);
}

Result<std::vector<WatchEvent>> PathWatcher::read_changes(etcd::Sequence sequence, const AccessCheck& can_access,
                                                          const CallContext& context) {
  const ContextFactory contexts(context);
  WatchedTree::Entries entries = TRY(tree_.read_entries(etcd_, invalidation_, sequence, reserve_memory_, context));
  const auto target = entries.find(tree_.get_target());
  if (!subscription_.handle && position_ && target != entries.end()) {
    target->second.head_sequence = position_->head_sequence;
    target->second.head_inode_id = position_->head_inode_id;
  }
  // A change of a file is almost always an event, so its confirmation is part of the read.
  const bool has_only_files = invalidation_.subtrees.empty();
  const uint64_t entry_bytes = tree_.get_estimated_size() + WatchedTree::estimate_size(entries);
  const EventQuery query{
      .tree = tree_,
      .entries = entries,
      .invalidation = invalidation_,
      .sequence = sequence,
      .cursor = position_.transform([](const ReaderPosition& position) { return position.cursor; }),
      .can_access = can_access,
      .reserve_memory = [&](uint64_t event_bytes) { return reserve_memory_(entry_bytes + event_bytes); },
      .verifies_names = has_only_files && !subscription_.keys.empty(),
      .run_last_read =
          [&](const etcd::Transaction& read, const CallContext& read_context) {
            return has_only_files ? feeds_.read_confirmed(subscription_, read, sequence, read_context)
                                  : etcd_.execute(read, read_context);
          }};
  std::vector<WatchEvent> events = TRY(read_watch_events(etcd_, query, contexts.make_context()));
  if (!has_only_files && !events.empty()) TRY(etcd_.confirm_sequence(sequence, contexts.make_context()));
  tree_.replace_entries(std::exchange(invalidation_, {}), entries);
  position_ = {sequence};
  feed_sequence_ = sequence;
  // The new subscription comes first, so that a feed which both use keeps running.
  if (!has_only_files) subscription_ = feeds_.subscribe(sequence, tree_.list_path_keys());
  return events;
}

}  // namespace sparsefs::metadata
