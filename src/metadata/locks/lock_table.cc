#include "metadata/locks/lock_table.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "metadata/locks/lock_keys.h"

namespace sparsefs::metadata {
namespace {

// Indexed by LockKind.
constexpr std::array<std::string_view, 5> kKindNames{"shared", "exclusive", "writer", "waiter", "upgrader"};

bool parse_offset(std::string_view text, uint64_t& offset) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), offset);
  return error == std::errc() && end == text.end() && offset <= kMaxLockOffset;
}

Result<LockTable::Entry> decode_entry(const etcd::KeyValue& key, size_t prefix_length) {
  const std::string_view suffix = std::string_view(key.key).substr(prefix_length);
  const auto* const kind_name = std::ranges::find(kKindNames, suffix.substr(0, suffix.find('/')));
  if (kind_name == kKindNames.end()) return make_error(ErrorCode::kCorrupt, "lock key {} has an unknown kind", key.key);
  const auto kind = static_cast<LockKind>(kind_name - kKindNames.begin());
  LockRange range{kind == LockKind::kShared ? LockMode::kShared : LockMode::kExclusive};
  const size_t first_colon = suffix.find(':', suffix.rfind('/'));
  const size_t last_colon = suffix.rfind(':');
  if (first_colon != std::string_view::npos &&
      (!parse_offset(suffix.substr(first_colon + 1, last_colon - first_colon - 1), range.first) ||
       !parse_offset(suffix.substr(last_colon + 1), range.last) || range.first > range.last)) {
    return make_error(ErrorCode::kCorrupt, "lock key {} has an invalid range", key.key);
  }
  return LockTable::Entry{key.key, key.value, key.create_revision, kind, range};
}

bool is_conflicting_lock(const LockTable::Entry& entry, const LockRange& range) {
  return (entry.kind == LockKind::kShared || entry.kind == LockKind::kExclusive) && entry.range.conflicts_with(range);
}

// Returns the locks among `entries` that do not overlap `range`.
std::vector<LockTable::Entry> list_other_locks(std::span<const LockTable::Entry> entries, const LockRange& range) {
  const auto is_other_lock = [&](const LockTable::Entry& entry) {
    return is_conflicting_lock(entry, {LockMode::kExclusive}) && !entry.range.overlaps(range);
  };
  return entries | std::views::filter(is_other_lock) | std::ranges::to<std::vector>();
}

bool waits_for_lock(const LockTable::Entry& waiter, std::span<const LockTable::Entry> locks) {
  return std::ranges::any_of(locks, [&](const LockTable::Entry& lock) {
    return is_conflicting_lock(lock, waiter.range) && lock.holder_id != waiter.holder_id;
  });
}

}  // namespace

std::string_view get_kind_name(LockKind kind) { return kKindNames.at(std::to_underlying(kind)); }

std::string format_kind_prefix(InodeId id, LockKind kind) {
  return std::format("{}{}/", keys::format_file_locks(id), get_kind_name(kind));
}

std::string format_lock_key(InodeId id, LockKind kind, std::string_view holder_id, uint64_t number,
                            const LockRange& range) {
  return std::format("{}{}/{}{}", format_kind_prefix(id, kind), holder_id, number,
                     range.is_whole_file() ? "" : std::format(":{}:{}", range.first, range.last));
}

std::string format_queue_prefix(InodeId id) { return format_kind_prefix(id, LockKind::kWaiter) + "~"; }

Result<LockTable> LockTable::read(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  std::vector<etcd::KeyValue> stored_keys;
  const auto add_key = [&](const etcd::KeyValue& key) {
    stored_keys.push_back(key);
    return Status();
  };
  TRY(etcd.scan(keys::format_file_locks(id), 0, add_key, context));
  return decode(id, stored_keys, 0);
}

Result<LockTable> LockTable::read_conflicting_kinds(etcd::KeyValueStore& etcd, InodeId id, LockMode mode,
                                                    const CallContext& context) {
  const auto result = etcd.execute({.on_success = {make_get(id, mode)}}, context);
  if (!has_error_code(result, ErrorCode::kTooLarge)) {
    if (!result) return std::unexpected(result.error());
    return decode(id, result->results.at(0), result->revision);
  }
  LockTable table = TRY(read(etcd, id, context));
  std::erase_if(table.entries_, [prefix = format_queue_prefix(id)](const Entry& entry) { return entry.key >= prefix; });
  return table;
}

etcd::Get LockTable::make_get(InodeId id, LockMode mode) {
  if (mode == LockMode::kShared) return etcd::make_prefix_get(format_kind_prefix(id, LockKind::kExclusive));
  return {keys::format_file_locks(id), format_queue_prefix(id)};
}

Result<LockTable> LockTable::decode(InodeId id, std::span<const etcd::KeyValue> stored_keys, etcd::Sequence sequence) {
  const size_t prefix_length = keys::format_file_locks(id).size();
  LockTable table;
  table.sequence_ = sequence;
  for (const etcd::KeyValue& key : stored_keys) table.entries_.push_back(TRY(decode_entry(key, prefix_length)));
  std::ranges::sort(table.entries_, {}, &Entry::create_revision);
  return table;
}

bool LockTable::has_key(const std::string& key) const { return std::ranges::contains(entries_, key, &Entry::key); }

std::optional<LockRange> LockTable::find_conflict(const std::string& holder_id, const LockRange& range) const {
  std::optional<LockRange> conflict;
  for (const Entry& entry : entries_) {
    if (!is_conflicting_lock(entry, range) || entry.holder_id == holder_id) continue;
    if (entry.range.is_exclusive()) return entry.range;
    conflict = entry.range;
  }
  return conflict;
}

std::vector<const LockTable::Entry*> LockTable::list_blockers(const std::string& holder_id, const LockRange& range,
                                                              etcd::Sequence ticket) const {
  std::vector<const Entry*> blockers;
  for (const Entry& entry : entries_ | std::views::reverse) {
    const bool is_earlier_waiter = entry.kind == LockKind::kWaiter && entry.create_revision <= ticket;
    if (is_earlier_waiter ? entry.range.overlaps(range)
                          : is_conflicting_lock(entry, range) && entry.holder_id != holder_id) {
      blockers.push_back(&entry);
    }
  }
  return blockers;
}

bool LockTable::is_blocked(const Request& request) const {
  return find_conflict(request.holder_id, request.range).has_value();
}

size_t LockTable::get_queue_position(const Request& request) const {
  std::vector<Entry> other_locks;
  if (!is_blocked(request)) other_locks = list_other_locks(entries_, request.range);
  return std::ranges::count_if(list_earlier_entries(request), [&](const Entry& entry) {
    return entry.kind == LockKind::kWaiter && entry.range.overlaps(request.range) &&
           !waits_for_lock(entry, other_locks);
  });
}

bool LockTable::has_upgrade_deadlock(const Request& request) const {
  return std::ranges::any_of(list_earlier_entries(request), [&](const Entry& entry) {
    return entry.kind == LockKind::kUpgrader && entry.holder_id != request.holder_id &&
           holds_conflicting_lock(entry.holder_id, request.range) &&
           holds_conflicting_lock(request.holder_id, entry.range);
  });
}

std::span<const LockTable::Entry> LockTable::list_earlier_entries(const Request& request) const {
  return {entries_.begin(), std::ranges::find(entries_, request.queue_key, &Entry::key)};
}

bool LockTable::holds_conflicting_lock(const std::string& holder_id, const LockRange& range) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.holder_id == holder_id && is_conflicting_lock(entry, range); });
}

}  // namespace sparsefs::metadata
