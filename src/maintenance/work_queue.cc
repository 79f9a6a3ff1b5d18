#include "maintenance/work_queue.h"

#include <ranges>
#include <sstream>

#include "metadata/keys.h"

namespace sparsefs::maintenance {
namespace {

using ItemMap = std::map<uint64_t, WorkItem>;

std::string format_item_prefix(std::string_view task_name) { return format_work_prefix(task_name) + "item/"; }

std::string encode_item(const WorkItem& item) {
  const auto time = std::chrono::floor<Duration>(item.creation_time.time_since_epoch());
  return std::format("{} {} {} {}", item.byte_count, item.argument, time.count(), item.holder_id);
}

// An item is only a hint, so a damaged value becomes an item that is claimed and removed like any other.
Result<WorkItem> decode_item(const etcd::KeyValue& key, std::string_view prefix) {
  WorkItem item{.id = TRY(metadata::keys::parse_number(key.key, prefix)), .mod_revision = key.mod_revision};
  Duration::rep time = 0;
  std::istringstream(key.value) >> item.byte_count >> item.argument >> time >> item.holder_id;
  item.byte_count = std::max<uint64_t>(item.byte_count, 1);
  const auto now = std::chrono::floor<Duration>(get_wall_time().time_since_epoch());
  item.creation_time = Timestamp(std::clamp(Duration(time), Duration::zero(), now));
  return item;
}

Result<ItemMap> read_items(etcd::KeyValueStore& etcd, const std::string& prefix, const CallContext& context) {
  ItemMap items;
  const auto add_key = [&](const etcd::KeyValue& key) -> Status {
    const WorkItem item = TRY(decode_item(key, prefix));
    items[item.id] = item;
    return {};
  };
  TRY(etcd.scan(prefix, 0, add_key, context));
  return items;
}

WorkBacklog summarize_items(const ItemMap& items) {
  WorkBacklog backlog{items.size()};
  const Timestamp now = get_wall_time();
  for (const WorkItem& item : items | std::views::values) {
    backlog.byte_count += item.byte_count;
    backlog.max_age = std::max(backlog.max_age, std::chrono::floor<Duration>(now - item.creation_time));
  }
  return backlog;
}

}  // namespace

Result<WorkBacklog> read_work_backlog(etcd::KeyValueStore& etcd, std::string_view task_name,
                                      const CallContext& context) {
  return read_items(etcd, format_item_prefix(task_name), context).transform(summarize_items);
}

WorkQueue::WorkQueue(etcd::KeyValueStore& etcd, std::string_view task_name, WorkGroup& group)
    : etcd_(etcd), prefix_(format_item_prefix(task_name)), group_(group) {}

// The members are read second, so that a holder that has just joined does not look expired.
Status WorkQueue::refresh_items(const CallContext& context) {
  ItemMap items = TRY(read_items(etcd_, prefix_, context));
  TRY(group_.refresh_members(context));
  const MutexLock lock(mutex_);
  items_ = std::move(items);
  lost_ids_.clear();
  return {};
}

bool WorkQueue::contains_item(uint64_t id) const {
  const MutexLock lock(mutex_);
  return items_.contains(id) || held_ids_.contains(id);
}

bool WorkQueue::has_claimable_item() const {
  const MutexLock lock(mutex_);
  for (const WorkItem& item : items_ | std::views::values) {
    if (is_claimable(item)) return true;
  }
  return false;
}

bool WorkQueue::is_full() const {
  const MutexLock lock(mutex_);
  return items_.size() >= kMaxItemCount;
}

WorkBacklog WorkQueue::get_backlog() const {
  const MutexLock lock(mutex_);
  return summarize_items(items_);
}

bool WorkQueue::is_claimable(const WorkItem& item) const {
  return !held_ids_.contains(item.id) && !lost_ids_.contains(item.id) &&
         (item.holder_id == group_.get_member_id() || !group_.is_member(item.holder_id));
}

Status WorkQueue::add_item(uint64_t id, uint64_t byte_count, uint64_t argument, const CallContext& context) {
  TRY(update_item({id, std::max<uint64_t>(byte_count, 1), argument, get_wall_time()}, context));
  return {};
}

Result<std::optional<WorkItem>> WorkQueue::claim_item(const CallContext& context) {
  // Each lost race brings one item up to date, so the loop ends.
  for (;;) {
    std::optional<WorkItem> item;
    {
      const MutexLock lock(mutex_);
      std::pair<bool, etcd::Sequence> min_rank;
      for (const WorkItem& candidate : items_ | std::views::values) {
        if (!is_claimable(candidate)) continue;
        const std::pair rank(!group_.owns_item(candidate.id), candidate.mod_revision);
        if (!item || rank < min_rank) std::tie(item, min_rank) = std::pair(candidate, rank);
      }
      if (!item) return std::nullopt;
      held_ids_.insert(item->id);
    }
    item->holder_id = group_.get_member_id();
    auto stored = update_item(*item, context);
    if (stored && *stored && (*stored)->holder_id == item->holder_id) return stored;
    const MutexLock lock(mutex_);
    held_ids_.erase(item->id);
    // The winner may have joined since the last refresh, and would then look expired.
    if (TRY(stored) && !(*stored)->holder_id.empty()) lost_ids_.insert(item->id);
  }
}

Status WorkQueue::release_item(WorkItem item, const CallContext& context) {
  item.holder_id.clear();
  const auto stored = update_item(item, context);
  const MutexLock lock(mutex_);
  held_ids_.erase(item.id);
  TRY(stored);
  return {};
}

Result<std::optional<WorkItem>> WorkQueue::update_item(const WorkItem& item, const CallContext& context) {
  const std::string key = std::format("{}{:016x}", prefix_, item.id);
  etcd::Transaction transaction{{etcd::require_mod_revision(key, item.mod_revision)}};
  transaction.on_success.push_back(item.byte_count == 0 ? etcd::Operation(etcd::Delete{key})
                                                        : etcd::Put{key, encode_item(item)});
  const auto current = transaction.add_get({key}, etcd::Branch::kBoth);
  const auto result = TRY(etcd_.execute(transaction, context));
  const etcd::KeyValue* stored = result.find_key(current);
  const MutexLock lock(mutex_);
  items_.erase(item.id);
  if (stored == nullptr) return std::nullopt;
  return items_[item.id] = TRY(decode_item(*stored, prefix_));
}

}  // namespace sparsefs::maintenance
