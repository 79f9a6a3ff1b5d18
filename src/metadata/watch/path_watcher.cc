#include "metadata/watch/path_watcher.h"

#include <sys/stat.h>

#include <ranges>

#include "etcd/compaction_hold.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// An inode's extended attributes can have 64 KiB, and a reply 4 MiB.
constexpr size_t kInodesPerTransaction = 32;
// Beyond this many events in one read, each further file has only its head, like a reader behind the retention.
constexpr size_t kMaxCompleteEventCount = 100'000;

// Finds the events of some entries of a tree, at one sequence.
class EventReader {
 public:
  EventReader(etcd::KeyValueStore& etcd, const WatchedTree& tree, WatchedTree::Entries& entries,
              etcd::Sequence sequence, const PathWatcher::AccessCheck& can_access, const CallContext& context)
      : etcd_(etcd), tree_(tree), entries_(entries), sequence_(sequence), can_access_(can_access), contexts_(context) {}

  // Also updates the heads of the entries. Without `cursor` there is no event.
  Result<std::vector<WatchEvent>> read_events(std::optional<etcd::Sequence> cursor) {
    std::set<std::string> paths;  // Each after its parent.
    for (std::string path : entries_ | std::views::keys) {
      while (paths.insert(path).second && !path.empty()) path.resize(path.rfind('/'));
    }
    for (const auto batch : paths | std::views::chunk(kInodesPerTransaction)) {
      etcd::Transaction read;
      for (const std::string& path : batch) read.add_get(make_inode_get(get_entry(path).id, sequence_));
      const auto result = TRY(etcd_.execute(read, contexts_.make_context()));
      for (const auto& [path, inode_keys] : std::views::zip(batch, result.results)) {
        const Inode inode = TRY(decode_inode(get_entry(path).id, inode_keys, 0)).inode;
        if (TRY(check_access(path, inode)) && S_ISREG(inode.mode) && tree_.is_in_target(path)) {
          TRY(add_events(path, inode, cursor));
        }
      }
    }
    std::ranges::stable_sort(events_, {}, &WatchEvent::position);
    return std::move(events_);
  }

 private:
  const WatchedTree::Entry& get_entry(const std::string& path) const {
    const auto found = entries_.find(path);
    return found != entries_.end() ? found->second : *tree_.find_entry(path);
  }

  Result<bool> check_access(const std::string& path, const Inode& inode) {
    const uint32_t access_bits = (tree_.is_in_target(path) ? S_IROTH : 0) | (S_ISDIR(inode.mode) ? S_IXOTH : 0);
    if (!refused_paths_.contains(path.substr(0, path.rfind('/'))) &&
        can_access_(inode.get_permissions(), access_bits)) {
      return true;
    }
    if (path.size() <= tree_.get_target().size()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the mode of the watched path, or of a directory above, refuses access");
    }
    refused_paths_.insert(path);
    return false;
  }

  Status add_events(const std::string& path, const Inode& file, std::optional<etcd::Sequence> cursor) {
    WatchedTree::Entry& entry = entries_.at(path);
    const etcd::Sequence known_sequence = std::exchange(entry.head_sequence, file.head.sequence);
    const InodeId known_id = std::exchange(entry.head_inode_id, file.id);
    if (!cursor || (known_sequence == file.head.sequence && known_id == file.id)) return {};
    if (known_sequence == 0 && std::max(entry.name_sequence, file.head.sequence) <= *cursor) return {};
    const auto segments = TRY(read_history_segments(etcd_, file.id, sequence_, contexts_.make_context()));
    const auto is_readable = [&](const HistoryEntry& stored) {
      return !stored.permissions || can_access_(*stored.permissions, S_IROTH);
    };
    std::vector<PathRevision> revisions =
        list_new_revisions(file, entry.name_sequence, segments, {*cursor, known_sequence, known_id});
    if (revisions.size() > 1) TRY(remove_trimmed_revisions(segments, revisions));
    if (revisions.size() > 1 && events_.size() + revisions.size() > kMaxCompleteEventCount) {
      revisions = {{revisions.back().entry, revisions.back().position}};
    }
    for (const PathRevision& revision : revisions) {
      if (!is_readable(revision.entry)) continue;
      events_.push_back(
          {path.substr(tree_.get_target().size()), revision.entry.head, revision.position, revision.entry.inode_id});
      if (revision.previous && is_readable(*revision.previous)) events_.back().previous = revision.previous->head;
    }
    return {};
  }

  // `sequence_` is old if the reader has been slow, and it could not open what has been trimmed since.
  Status remove_trimmed_revisions(std::span<const HistorySegment> segments, std::vector<PathRevision>& revisions) {
    std::map<etcd::Sequence, std::string> keys;
    for (const HistorySegment& segment : segments) {
      for (const StoredHistoryEntry& stored : segment.entries) keys.emplace(stored.entry.head.sequence, stored.key);
    }
    std::vector<etcd::Operation> gets;
    for (const PathRevision& revision : revisions | std::views::take(revisions.size() - 1)) {
      gets.emplace_back(etcd::Get{.key = keys.at(revision.entry.head.sequence), .count_only = true});
    }
    const std::vector<uint64_t> counts = TRY(etcd_.execute_in_batches(gets, contexts_.make_context())).counts;
    const auto trimmed_count = counts.rend() - std::ranges::find(counts.rbegin(), counts.rend(), 0);
    revisions.erase(revisions.begin(), revisions.begin() + trimmed_count);
    if (trimmed_count > 0) revisions.front().previous.reset();
    return {};
  }

  etcd::KeyValueStore& etcd_;
  const WatchedTree& tree_;
  WatchedTree::Entries& entries_;
  const etcd::Sequence sequence_;
  const PathWatcher::AccessCheck& can_access_;
  const ContextFactory contexts_;
  std::set<std::string> refused_paths_;
  std::vector<WatchEvent> events_;
};

}  // namespace

PathWatcher::PathWatcher(etcd::KeyValueStore& etcd, ChangeFeed& feed, InodeId root_id, std::string target,
                         std::optional<ReaderPosition> start)
    : etcd_(etcd), feed_(feed), tree_(root_id, std::move(target)), position_(start) {}

ReaderPosition PathWatcher::get_position() const {
  const WatchedTree::Entry* const target = tree_.find_entry(tree_.get_target());
  if (!subscription_) return position_.value_or(ReaderPosition());
  const etcd::Sequence cursor = position_.value_or(ReaderPosition()).cursor;
  return target != nullptr ? ReaderPosition{cursor, target->head_sequence, target->head_inode_id}
                           : ReaderPosition{cursor};
}

void PathWatcher::wait_for_change(const CallContext& context) {
  while (invalidation_.is_empty()) {
    const auto changes = feed_.wait_for_changes(feed_sequence_, context);
    if (!changes) {
      invalidation_.subtrees.insert("");
    } else if (!changes->empty()) {
      tree_.add_changes(*changes, invalidation_);
      feed_sequence_ = changes->back().sequence;
    }
    if (context.is_expired()) return;
  }
}

Result<std::vector<WatchEvent>> PathWatcher::read_events(const AccessCheck& can_access, const CallContext& context) {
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
  WatchedTree::Entries entries = TRY(tree_.read_entries(etcd_, invalidation_, sequence, context));
  if (const auto target = entries.find(tree_.get_target()); !subscription_ && position_ && target != entries.end()) {
    target->second.head_sequence = position_->head_sequence;
    target->second.head_inode_id = position_->head_inode_id;
  }
  std::vector<WatchEvent> events = TRY(EventReader(etcd_, tree_, entries, sequence, can_access, contexts.make_context())
                                           .read_events(position_ ? std::optional(position_->cursor) : std::nullopt));
  if (!events.empty()) TRY(etcd_.confirm_sequence(events.back().position, contexts.make_context()));
  tree_.replace_entries(std::exchange(invalidation_, {}), entries);
  position_ = {sequence};
  feed_sequence_ = sequence;
  if (!subscription_) subscription_ = feed_.subscribe(sequence);
  return events;
}

}  // namespace sparsefs::metadata
