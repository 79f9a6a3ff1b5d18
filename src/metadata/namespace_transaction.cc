#include "metadata/namespace_transaction.h"

#include <sys/stat.h>

#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// A rename is conditional on each ancestor of its destination up to this depth, and beyond it on every directory move.
constexpr size_t kMaxComparedAncestorCount = 32;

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

Result<etcd::TransactionResult> NamespaceTransaction::read_snapshot(std::vector<etcd::Operation> gets) {
  for (etcd::Operation& get : gets) std::get<etcd::Get>(get).revision = revision_;
  auto result = TRY(etcd_.execute({.on_success = std::move(gets)}, context_));
  if (revision_ == 0) revision_ = result.revision;
  return result;
}

Status NamespaceTransaction::prefetch(const std::vector<EntryName>& names, const std::vector<InodeId>& ids) {
  std::set<EntryName> new_names;
  std::set<InodeId> new_ids;
  for (const EntryName& name : names) {
    TRY(validate_name(name.name));
    if (!entries_.contains(name)) new_names.insert(name);
  }
  for (const InodeId id : ids) {
    if (!inodes_.contains(id)) new_ids.insert(id);
  }
  std::vector<etcd::Operation> gets;
  std::map<EntryName, InodeId> hinted_ids;
  for (const EntryName& name : new_names) {
    gets.emplace_back(etcd::Get{keys::format_entry(name)});
    if (const auto hint = hints_.find_hint(name)) gets.emplace_back(make_inode_get(hinted_ids[name] = hint->id));
  }
  for (const InodeId id : new_ids) gets.emplace_back(make_inode_get(id));
  if (gets.empty()) return {};

  const auto result = TRY(read_snapshot(std::move(gets)));
  size_t index = 0;
  for (const EntryName& name : new_names) {
    const std::vector<etcd::KeyValue>& stored = result.results.at(index++);
    entries_[name] = stored.empty() ? std::nullopt : std::optional(TRY(decode_entry(stored.front())));
    conditions_.push_back(
        etcd::require_mod_revision(keys::format_entry(name), stored.empty() ? 0 : stored.front().mod_revision));
    if (const auto hint = hinted_ids.find(name); hint != hinted_ids.end()) {
      const std::vector<etcd::KeyValue>& inode_keys = result.results.at(index++);
      if (entries_[name] && entries_[name]->id == hint->second) TRY(add_inode(hint->second, inode_keys));
    }
  }
  for (const InodeId id : new_ids) TRY(add_inode(id, result.results.at(index++)));
  return {};
}

Status NamespaceTransaction::add_inode(InodeId id, std::span<const etcd::KeyValue> inode_keys) {
  StoredInode stored = TRY(decode_inode(id, inode_keys, 0));
  if (inodes_.emplace(id, std::move(stored.inode)).second) {
    conditions_.push_back(etcd::require_mod_revision(keys::format_attributes(id), stored.attributes_revision));
  }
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
  directory.link_count += TRY(read_snapshot({make_subdirectory_count(entry->id)})).counts.at(0);
  return directory;
}

Result<Inode> NamespaceTransaction::require_free_name(const EntryName& name) {
  TRY(prefetch({name}, {name.parent}));
  const Inode& parent = inodes_.at(name.parent);
  if (!S_ISDIR(parent.mode)) return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", parent.id);
  if (entries_.at(name)) return make_error(ErrorCode::kExists, "{} exists", quote_name(name.name));
  return parent;
}

Status NamespaceTransaction::require_outside(InodeId directory, InodeId destination) {
  size_t ancestor_count = 0;
  for (InodeId id = destination; id != kRootInodeId; ++ancestor_count) {
    if (id == directory)
      return make_error(ErrorCode::kInvalidArgument, "cannot move directory {} into itself", directory);
    if (ancestor_count == kMaxComparedAncestorCount) {
      conditions_.push_back(
          {.key = keys::kDirectoryMove, .comparison = etcd::Compare::Operator::kLess, .revision = revision_ + 1});
    }
    id = ancestor_count < kMaxComparedAncestorCount ? TRY(get_inode(id)).parent
                                                    : TRY(read_inode(etcd_, id, revision_, context_)).inode.parent;
  }
  return {};
}

void NamespaceTransaction::put_entry(const EntryName& name, const Inode& inode) {
  add_write(etcd::Put{keys::format_entry(name), encode_entry({inode.id, S_ISDIR(inode.mode)})});
  changed_directories_.insert(name.parent);
}

void NamespaceTransaction::delete_entry(const EntryName& name) {
  add_write(etcd::Delete{keys::format_entry(name)});
  changed_directories_.insert(name.parent);
}

void NamespaceTransaction::put_attributes(Inode& inode) {
  inode.ctime = time_;
  add_write(make_attributes_put(inode));
}

Status NamespaceTransaction::drop_link(Inode& inode) {
  if (S_ISDIR(inode.mode)) {
    etcd::Get first_entry = etcd::make_prefix_get(keys::format_prefix(keys::kEntries, inode.id));
    first_entry.limit = 1;
    if (!TRY(read_snapshot({first_entry})).results.at(0).empty()) {
      return make_error(ErrorCode::kNotEmpty, "directory {} is not empty", inode.id);
    }
    etcd::Compare is_empty = etcd::require_absent(first_entry.key);
    is_empty.range_end = first_entry.range_end;
    conditions_.push_back(std::move(is_empty));
    add_write(etcd::Delete{keys::format_subdirectory(inode.parent, inode.id)});
  }
  inode.link_count = S_ISDIR(inode.mode) ? 0 : inode.link_count - 1;
  if (inode.link_count > 0) {
    put_attributes(inode);
    return {};
  }
  inode.ctime = time_;
  add_write(etcd::make_prefix_delete(keys::format_prefix(keys::kInodes, inode.id)));
  add_write(etcd::make_prefix_delete(keys::format_prefix(keys::kHistories, inode.id)));
  return {};
}

Update NamespaceTransaction::take_update() {
  for (const InodeId id : changed_directories_) add_write(make_mtime_put(id, time_, time_));
  return {std::move(conditions_), std::move(writes_)};
}

}  // namespace sparsefs::metadata
