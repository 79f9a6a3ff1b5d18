#include "metadata/locks/lock_table.h"

#include <algorithm>
#include <array>
#include <charconv>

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

Result<LockTable> LockTable::read(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  const std::string prefix = keys::format_file_locks(id);
  LockTable table;
  const auto add_entry = [&](const etcd::KeyValue& key) -> Status {
    table.entries_.push_back(TRY(decode_entry(key, prefix.size())));
    return {};
  };
  TRY(etcd.scan(prefix, 0, add_entry, context));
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

bool LockTable::is_blocked(const Request& request) const {
  return find_conflict(request.holder_id, request.range).has_value();
}

size_t LockTable::get_queue_position(const Request& request) const {
  const bool is_request_blocked = is_blocked(request);
  const auto waits_for_other_bytes = [&](const Entry& waiter) {
    return std::ranges::any_of(entries_, [&](const Entry& entry) {
      return is_conflicting_lock(entry, waiter.range) && !entry.range.overlaps(request.range) &&
             entry.holder_id != waiter.holder_id;
    });
  };
  return std::ranges::count_if(list_earlier_entries(request), [&](const Entry& entry) {
    return entry.kind == LockKind::kWaiter && entry.range.overlaps(request.range) &&
           (is_request_blocked || !waits_for_other_bytes(entry));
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
