#include "metadata/namespace/namespace_transaction.h"

#include <sys/stat.h>

#include <ranges>

#include "metadata/edit/lineage.h"
#include "metadata/edit/replacement_marks.h"
#include "metadata/history/retention.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/locks/guard_lock_selection.h"
#include "metadata/locks/lock_table.h"

namespace sparsefs::metadata {
namespace {

// A rename is conditional on each ancestor of its destination up to this depth, and beyond it on every directory move.
constexpr size_t kMaxComparedAncestorCount = 32;
// A file that is replaced passes this many links on to its successor, so that one read finds those segments. With more
// links it keeps them, and readers take one more round trip.
constexpr size_t kMaxMovedLinkCount = 64;
// Of a replaced file that has another name, and so keeps its history.
constexpr size_t kMaxCopiedEntryCount = 100;
// An older release drops the permissions when it rewrites a link.
constexpr uint64_t kMinLinkPermissionsFormatVersion = 4;

etcd::Get make_links_get(InodeId id) {
  etcd::Get get = etcd::make_prefix_get(keys::format_prefix(keys::kHistoryLinks, id));
  get.limit = kMaxMovedLinkCount + 1;
  return get;
}

}  // namespace

Status validate_name(const std::string& name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "a name has {} bytes, and the limit is {}", name.size(), kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a valid file name", quote_name(name));
  }
  return {};
}

Result<etcd::TransactionResult> NamespaceTransaction::read_snapshot(etcd::Transaction read) {
  for (etcd::Operation& get : read.on_success) std::get<etcd::Get>(get).revision = revision_;
  auto result = TRY(etcd_.execute(read, context_));
  if (revision_ == 0) revision_ = result.revision;
  return result;
}

Status NamespaceTransaction::prefetch(const std::vector<EntryName>& names, const std::vector<InodeId>& ids) {
  struct EntryRead {
    etcd::ResultHandle entry;
    InodeId hinted_id = 0;
    etcd::ResultHandle inode_keys;
    etcd::ResultHandle history_links;
  };
  etcd::Transaction read;
  std::map<EntryName, EntryRead> entry_reads;
  std::map<InodeId, etcd::ResultHandle> inode_reads;
  for (const EntryName& name : names) {
    TRY(validate_name(name.name));
    if (entries_.contains(name) || entry_reads.contains(name)) continue;
    EntryRead& entry_read = entry_reads[name] = {read.add_get({keys::format_entry(name)})};
    if (const auto hint = hints_.find_hint(name)) {
      entry_read.hinted_id = hint->id;
      entry_read.inode_keys = read.add_get(make_inode_get(hint->id));
      entry_read.history_links = read.add_get(make_links_get(hint->id));
    }
  }
  for (const InodeId id : ids) {
    if (!inodes_.contains(id) && !inode_reads.contains(id)) inode_reads[id] = read.add_get(make_inode_get(id));
  }
  if (read.on_success.empty()) return {};

  const auto result = TRY(read_snapshot(std::move(read)));
  for (const auto& [name, entry_read] : entry_reads) {
    const etcd::KeyValue* stored = result.find_key(entry_read.entry);
    std::optional<EntryRecord>& entry = entries_[name];
    conditions_.push_back(
        etcd::require_mod_revision(keys::format_entry(name), stored == nullptr ? 0 : stored->mod_revision));
    if (stored != nullptr) entry = TRY(decode_entry(*stored));
    if (entry && entry->id == entry_read.hinted_id) {
      TRY(add_inode(entry->id, result.get_keys(entry_read.inode_keys)));
      history_links_[entry->id] = result.get_keys(entry_read.history_links);
    }
  }
  for (const auto& [id, inode_keys] : inode_reads) TRY(add_inode(id, result.get_keys(inode_keys)));
  return {};
}

Status NamespaceTransaction::add_inode(InodeId id, std::span<const etcd::KeyValue> inode_keys) {
  StoredInode stored = TRY(decode_inode(id, inode_keys, 0));
  if (S_ISDIR(stored.inode.mode)) hints_.set_attributes(stored);
  add_stored_inode(std::move(stored));
  return {};
}

void NamespaceTransaction::add_stored_inode(StoredInode stored) {
  const InodeId id = stored.inode.id;
  if (inodes_.emplace(id, std::move(stored.inode)).second) {
    conditions_.push_back(etcd::require_mod_revision(keys::format_attributes(id), stored.attributes_revision));
  }
}

void NamespaceTransaction::assume_attributes(InodeId id) {
  if (std::optional<StoredInode> stored = hints_.find_attributes(id)) add_stored_inode(*std::move(stored));
}

Status NamespaceTransaction::assume_free_name(const EntryName& name) {
  TRY(validate_name(name.name));
  std::optional<StoredInode> parent = hints_.find_attributes(name.parent);
  if (!parent || !S_ISDIR(parent->inode.mode)) return {};
  add_stored_inode(*std::move(parent));
  entries_[name] = std::nullopt;
  conditions_.push_back(etcd::require_absent(keys::format_entry(name)));
  return {};
}

Result<std::optional<EntryRecord>> NamespaceTransaction::find_entry(const EntryName& name) {
  TRY(prefetch({name}));
  return entries_.at(name);
}

Result<Inode> NamespaceTransaction::get_inode(InodeId id) {
  TRY(prefetch({}, {id}));
  return inodes_.at(id);
}

Result<Inode> NamespaceTransaction::get_named_inode(const EntryName& name) {
  const auto entry = TRY(find_entry(name));
  if (!entry) return make_error(ErrorCode::kNotFound, "{} does not exist", quote_name(name.name));
  if (!entry->is_directory) return get_inode(entry->id);
  Inode directory = TRY(get_inode(entry->id));
  etcd::Transaction read;
  const auto subdirectories = read.add_get(make_subdirectory_count(entry->id));
  directory.link_count += TRY(read_snapshot(std::move(read))).get_count(subdirectories);
  return directory;
}

Result<Inode> NamespaceTransaction::require_free_name(const EntryName& name) {
  TRY(prefetch({name}, {name.parent}));
  const Inode& parent = inodes_.at(name.parent);
  if (!S_ISDIR(parent.mode)) return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", parent.id);
  if (entries_.at(name)) return make_error(ErrorCode::kExists, "{} exists", quote_name(name.name));
  return parent;
}

Result<InodeId> NamespaceTransaction::require_outside(InodeId directory, InodeId destination) {
  InodeId edit_id = 0;
  size_t ancestor_count = 0;
  for (InodeId id = destination; id != kRootInodeId; ++ancestor_count) {
    if (id == directory)
      return make_error(ErrorCode::kInvalidArgument, "cannot move directory {} into itself", directory);
    if (ancestor_count == kMaxComparedAncestorCount) {
      conditions_.push_back(etcd::require_unchanged_since(keys::kDirectoryMove, revision_));
    }
    const InodeId parent_id = ancestor_count < kMaxComparedAncestorCount
                                  ? TRY(get_inode(id)).parent
                                  : TRY(read_inode(etcd_, id, revision_, context_)).inode.parent;
    if (parent_id == kEditRootId) edit_id = id;
    id = parent_id;
  }
  return edit_id;
}

Status NamespaceTransaction::require_no_replacement(bool revokes_marks) {
  changed_inodes_.insert(changed_directories_.begin(), changed_directories_.end());
  for (const InodeId id : changed_inodes_) {
    if (revokes_marks) TRY(revoke_replacement_marks(etcd_, id, context_));
    conditions_.push_back(etcd::require_no_keys(format_replacement_marks(id)));
  }
  return {};
}

void NamespaceTransaction::require_no_new_holder(const Inode& inode, std::span<const GuardLock> held_locks) {
  if (!std::ranges::contains(held_locks, inode.id, &GuardLock::inode_id)) return;
  const std::string prefix = format_kind_prefix(inode.id, LockKind::kExclusive);
  conditions_.emplace_back(etcd::require_unchanged_since(prefix, revision_)).range_end = etcd::get_prefix_end(prefix);
}

void NamespaceTransaction::put_entry(const EntryName& name, const Inode& inode) {
  add_write(etcd::Put{keys::format_entry(name), encode_entry({inode.id, S_ISDIR(inode.mode)})});
  changed_directories_.insert(name.parent);
}

void NamespaceTransaction::delete_entry(const EntryName& name) {
  add_write(etcd::Delete{keys::format_entry(name)});
  changed_directories_.insert(name.parent);
}

void NamespaceTransaction::set_guard_locks(Inode& inode, std::span<const GuardLock> held_locks) const {
  if (!S_ISREG(inode.mode) && etcd_.get_format_version() >= kMinGuardLockFormatVersion)
    inode.head.guard_locks = select_guard_locks(held_locks, inode.id);
}

void NamespaceTransaction::put_attributes(Inode& inode) {
  inode.ctime = time_;
  add_write(make_attributes_put(inode));
  written_inodes_.push_back(inode);
}

Status NamespaceTransaction::drop_link(Inode& inode, InodeId successor_id, const EntryName& name) {
  if (S_ISDIR(inode.mode)) {
    TRY(require_empty_directory(inode.id));
    add_write(etcd::Delete{keys::format_subdirectory(inode.parent, inode.id)});
  }
  inode.link_count = S_ISDIR(inode.mode) ? 0 : inode.link_count - 1;
  if (S_ISREG(inode.mode) && successor_id != 0) {
    std::optional<Permissions> permissions;
    if (etcd_.get_format_version() >= kMinLinkPermissionsFormatVersion) permissions = inode.get_permissions();
    TRY(inode.link_count == 0 ? link_history(inode.id, successor_id, permissions, hash_name(name))
                              : copy_history(inode.id, successor_id, permissions, hash_name(name)));
    add_write(etcd::Put{keys::format_change(successor_id)});
  } else if (S_ISREG(inode.mode) && inode.link_count == 0) {
    TRY(delete_history(inode.id));
  }
  if (inode.link_count > 0) {
    put_attributes(inode);
    return {};
  }
  inode.ctime = time_;
  add_write(etcd::make_prefix_delete(keys::format_prefix(keys::kInodes, inode.id)));
  if (etcd_.get_format_version() >= kMinEditFormatVersion)
    add_write(etcd::make_prefix_delete(format_replacement_marks(inode.id)));
  if (const auto key = format_lineage_key(inode)) add_write(etcd::Delete{*key});
  if (S_ISREG(inode.mode)) {
    add_write(etcd::make_prefix_delete(keys::format_prefix(keys::kCommitWaiters, inode.id)));
    add_unsynced_write_deletion(etcd_, inode.id, writes_);
    add_write(etcd::Put{keys::format_change(inode.id)});
  }
  return {};
}

Status NamespaceTransaction::require_empty_directory(InodeId id) {
  const std::string prefix = keys::format_prefix(keys::kEntries, id);
  etcd::Get first_entry = etcd::make_prefix_get(prefix);
  first_entry.limit = 1;
  etcd::Transaction read;
  const auto entries = read.add_get(first_entry);
  if (!TRY(read_snapshot(std::move(read))).get_keys(entries).empty()) {
    return make_error(ErrorCode::kNotEmpty, "directory {} is not empty", id);
  }
  conditions_.push_back(etcd::require_no_keys(prefix));
  return {};
}

Result<std::vector<etcd::KeyValue>> NamespaceTransaction::get_history_links(InodeId id) {
  if (history_links_.contains(id)) return history_links_.at(id);
  etcd::Transaction read;
  const auto links = read.add_get(make_links_get(id));
  const auto result = TRY(read_snapshot(std::move(read)));
  return result.get_keys(links);
}

// A file without links gains one only by a rename, which changes its attributes and so fails this update.
Status NamespaceTransaction::delete_history(InodeId id) {
  add_write(etcd::make_prefix_delete(keys::format_prefix(keys::kHistories, id)));
  if (!TRY(get_history_links(id)).empty()) add_write(etcd::Put{keys::format_removed_history(id)});
  return {};
}

Status NamespaceTransaction::link_history(InodeId id, InodeId successor_id,
                                          const std::optional<Permissions>& permissions, uint64_t name_hash) {
  add_write(make_link_put({successor_id, id, revision_, permissions, name_hash}));
  const std::vector<etcd::KeyValue> links = TRY(get_history_links(id));
  if (links.empty() || links.size() > kMaxMovedLinkCount) return {};
  for (const etcd::KeyValue& key : links) {
    HistoryLink link = TRY(decode_link(key));
    link.owner_id = successor_id;
    link.permissions = inherit_permissions(link.permissions, permissions);
    add_write(make_link_put(link));
  }
  const etcd::Delete deletion = etcd::make_prefix_delete(keys::format_prefix(keys::kHistoryLinks, id));
  etcd::Compare has_no_new_link = etcd::require_unchanged_since(deletion.key, revision_);
  has_no_new_link.range_end = deletion.range_end;
  conditions_.push_back(std::move(has_no_new_link));
  add_write(deletion);
  return {};
}

// The copies form a segment under an ID that no inode has.
Status NamespaceTransaction::copy_history(InodeId id, InodeId successor_id,
                                          const std::optional<Permissions>& permissions, uint64_t name_hash) {
  const std::vector<StoredHistoryEntry> history = TRY(read_history(etcd_, id, revision_, context_));
  if (history.empty()) return {};
  const InodeId segment_id = generate_inode_id();
  add_write(make_link_put({successor_id, segment_id, revision_, permissions, name_hash}));
  const auto entries = history | std::views::transform(&StoredHistoryEntry::entry) | std::ranges::to<std::vector>();
  const std::vector<size_t> indexes = rank_entries(entries);
  // A segment is read in the order of its sequences, and the replaced head must come first.
  std::optional<InodeId> later_segment_id;
  for (const size_t index : indexes | std::views::take(kMaxCopiedEntryCount)) {
    const StoredHistoryEntry& stored = history[index];
    const bool is_later = stored.entry.was_head && stored.entry.head.sequence > entries[indexes.front()].head.sequence;
    if (is_later && !later_segment_id) {
      later_segment_id = generate_inode_id();
      add_write(make_link_put({successor_id, *later_segment_id, revision_ - 1, permissions, name_hash}));
    }
    const std::string commit_id = std::to_string(stored.entry.head.sequence);
    // The chunks of an entry that was trimmed or compacted meanwhile may be gone.
    conditions_.push_back(etcd::require_mod_revision(stored.key, stored.mod_revision));
    add_write(etcd::Put{keys::format_history_entry(is_later ? *later_segment_id : segment_id, commit_id),
                        encode_commit({stored.entry.inode_id, commit_id, stored.entry})});
  }
  return {};
}

Update NamespaceTransaction::take_update() {
  for (const InodeId id : changed_directories_) add_write(make_mtime_put(id, time_, time_));
  return {std::move(conditions_), std::move(writes_), std::move(final_read_), is_removal_};
}

void NamespaceTransaction::record_success(etcd::Sequence sequence) {
  for (const Inode& inode : written_inodes_) hints_.set_attributes({inode, sequence});
}

}  // namespace sparsefs::metadata
