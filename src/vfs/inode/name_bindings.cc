#include "vfs/inode/name_bindings.h"

#include "metadata/records.h"
#include "vfs/inode/handle.h"

namespace sparsefs::vfs {

KernelInodePointer NameBindings::find_open_node(const EntryName& name) {
  MutexLock lock(table_.mutex);
  return table_.index.find_by_open_name(name);
}

KernelInodePointer NameBindings::find_bound_open_node(const EntryName& name) {
  MutexLock lock(table_.mutex);
  const NameTable::Binding* binding = table_.index.get_names().find_binding(name);
  return binding != nullptr && table_.access_state(*binding->node).open.file ? binding->node : nullptr;
}

KernelInodePointer NameBindings::find_bound_node(const EntryName& name) {
  MutexLock lock(table_.mutex);
  const NameTable::Binding* binding = table_.index.get_names().find_binding(name);
  return binding != nullptr ? binding->node : nullptr;
}

Inode NameBindings::find_bound_inode(const EntryName& name) {
  MutexLock lock(table_.mutex);
  const NameTable::Binding* binding = table_.index.get_names().find_binding(name);
  return binding != nullptr ? table_.access_state(*binding->node).inode : Inode();
}

std::vector<EntryName> NameBindings::list_names(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.index.get_names().list_names(node);
}

EntryName NameBindings::get_commit_name(KernelInode& node) {
  MutexLock lock(table_.mutex);
  const std::vector<EntryName> names = table_.index.get_names().list_names(node, NameUse::kWriting);
  return names.empty() ? EntryName{} : names.front();
}

InodeDescription NameBindings::lookup_name(const EntryName& name, const Inode& inode,
                                           SteadyClock::time_point fetch_time) {
  MutexLock lock(table_.mutex);
  table_.index.apply_open_visibility(name, inode, fetch_time, table_.get_format_version());
  return table_.count_lookup(*table_.index.bind_name(name, inode, fetch_time));
}

Result<InodeDescription> NameBindings::lookup_fetched_name(const EntryName& name, const FetchedEntry& entry,
                                                           const std::function<bool()>& is_valid,
                                                           HandleSet::IdReservation* reservation) {
  MutexLock lock(table_.mutex);
  if (!is_valid()) return make_error(ErrorCode::kConflict, "this host changed the name during its lookup");
  table_.index.apply_open_visibility(name, entry.inode, entry.fetch_time, table_.get_format_version());
  if (const KernelInodePointer open_node = table_.index.find_by_open_name(name)) {
    const InodeId open_id = table_.access_state(*open_node).inode.id;
    if (open_id != entry.open_inode_id && (!entry.inode || entry.inode->id != open_id)) {
      return make_error(ErrorCode::kConflict, "inode {} was opened during the lookup, and may have moved", open_id);
    }
  }
  const NameTable::Binding* binding = table_.index.get_names().find_binding(name);
  if (binding != nullptr && binding->fetch_time <= entry.fetch_time &&
      (!table_.index.find_by_open_name(name) || table_.access_state(*binding->node).inode.id == entry.moved_inode_id)) {
    if (!entry.inode || entry.inode->id != table_.access_state(*binding->node).inode.id)
      table_.index.get_names().unbind_name(name);
  }
  const KernelInodePointer node =
      entry.inode ? table_.index.bind_name(name, *entry.inode, entry.fetch_time) : table_.index.find_by_open_name(name);
  if (!node) return make_error(ErrorCode::kNotFound, "{} does not exist", metadata::quote_name(name.name));
  if (!entry.inode) table_.index.get_names().bind_name(name, {node, entry.fetch_time});
  if (reservation != nullptr) *reservation = node->get_handles().reserve_id();
  return table_.count_lookup(*node);
}

std::optional<InodeDescription> NameBindings::lookup_cached_name(const EntryName& name) {
  MutexLock lock(table_.mutex);
  const NameTable::Binding* binding = table_.index.get_names().find_binding(name);
  if (binding == nullptr) return std::nullopt;
  const auto start_time = std::max(binding->fetch_time, binding->extension_time);
  if (start_time < table_.access_state(*table_.index.find_node(kRootKernelInodeId)).lock_time) return std::nullopt;
  const auto expiry = std::min(start_time + table_.cache_timeout, table_.get_cache_expiry(*binding->node));
  return table_.clock.now() < expiry ? std::optional(table_.count_lookup(*binding->node)) : std::nullopt;
}

std::optional<InodeDescription> NameBindings::lookup_open_name(const EntryName& name) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.find_by_open_name(name);
  if (!node) return std::nullopt;
  table_.access_state(*node).extension_time = table_.clock.now();
  table_.index.get_names().find_binding(name)->extension_time = table_.clock.now();
  return table_.count_lookup(*node);
}

bool NameBindings::has_changed_since(InodeId id, uint64_t change_count) {
  MutexLock lock(table_.mutex);
  return table_.has_changed_since(id, change_count);
}

std::optional<InodeDescription> NameBindings::lookup_listed_name(const EntryName& name, const Inode& inode,
                                                                 SteadyClock::time_point fetch_time,
                                                                 uint64_t change_count) {
  MutexLock lock(table_.mutex);
  if (table_.has_changed_since(name.parent, change_count) || table_.has_changed_since(inode.id, change_count) ||
      table_.clock.now() - fetch_time >= table_.cache_timeout) {
    return std::nullopt;
  }
  // Only a lookup can tell whether the open file was replaced or has moved.
  const KernelInodePointer open_node = table_.index.find_by_open_name(name);
  if (open_node && table_.access_state(*open_node).inode.id != inode.id) return std::nullopt;
  return table_.count_lookup(*table_.index.bind_name(name, inode, fetch_time));
}

void NameBindings::record_open(KernelInode& node, const std::optional<EntryName>& name, NameUse use,
                               std::optional<InodeId> replacement_id) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  if (replacement_id) open.replacement_id = replacement_id;
  if (open.is_locked_after_removal) return;
  // A local rename may have followed the lookup.
  std::vector<EntryName> names = table_.index.get_names().list_names(node);
  if (name && std::ranges::contains(names, *name)) names = {*name};
  if (names.size() == 1)
    table_.index.get_names().bind_name(names.front(), {.node = table_.index.find_node(node.get_id()), .use = use});
}

void NameBindings::record_writer(KernelInode& node, uint32_t uid, std::vector<uint32_t> group_ids,
                                 bool is_after_removal) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(node);
  InodeState::Open& open = state.open;
  if (!open.writer_credentials) {
    open.writer_credentials.emplace();
    open.has_writer_before_removal = false;
  }
  open.writer_credentials->add_writer(uid, std::move(group_ids));
  open.has_writer_before_removal |= !is_after_removal;
  const metadata::Permissions current = state.inode.get_permissions();
  metadata::Permissions merged = open.writer_permissions.value_or(current);
  merged.mode |= current.mode;
  if (merged.uid != current.uid || merged.gid != current.gid) merged.uid = metadata::kNoUserId;
  open.writer_permissions = merged;
}

void NameBindings::unbind_node(KernelInode& node) {
  MutexLock lock(table_.mutex);
  table_.index.get_names().unbind_node(node);
}

void NameBindings::record_name_change(const EntryName& name, std::optional<InodeId> linked_id) {
  MutexLock lock(table_.mutex);
  if (linked_id) table_.record_change(*linked_id);
  table_.index.get_names().unbind_name(name);
  record_entry_change(name);
}

Status NameBindings::record_unlink(const EntryName& name, const Result<Inode>& removed) {
  MutexLock lock(table_.mutex);
  const bool is_only_local = has_error_code(removed, ErrorCode::kNotFound) && table_.index.find_by_open_name(name);
  table_.index.record_removal(name, is_only_local ? std::nullopt : std::optional(TRY(removed)), table_.clock.now());
  record_entry_change(name);
  table_.record_change(TRY(removed).id);  // Only one of several hosts may succeed, since an unlink can claim a file.
  return {};
}

void NameBindings::record_rename(const EntryName& source, const EntryName& target, metadata::RenameMode mode,
                                 const metadata::RenameResult& result) {
  if (result.target && result.target->id == result.moved.id) return;  // Two links of one file: nothing has changed.
  MutexLock lock(table_.mutex);
  const auto rebind = [&](const EntryName& name, std::optional<NameTable::Binding> binding) REQUIRES(table_.mutex) {
    if (!binding) return;
    // Another host may have replaced the file just before the rename.
    binding->fetch_time = binding->extension_time = {};
    InodeState& state = table_.access_state(*binding->node);
    state.last_name = name;
    if (state.open.opened_name == (name == target ? source : target)) state.open.opened_name = name;
    table_.index.get_names().bind_name(name, *std::move(binding));
  };
  // The kernel follows its own rename.
  const auto move_directory = [&](const Inode& inode, const EntryName& old_name) REQUIRES(table_.mutex) {
    const KernelInodePointer node = table_.index.find_current_node(inode.id);
    if (node && table_.access_state(*node).inode.parent == old_name.parent)
      table_.access_state(*node).inode.parent = inode.parent;
  };
  move_directory(result.moved, source);
  if (mode == metadata::RenameMode::kExchange && result.target) move_directory(*result.target, target);
  std::optional<NameTable::Binding> moved = table_.index.get_names().unbind_name(source);
  table_.index.update_current_node(result.moved, table_.clock.now());
  if (mode == metadata::RenameMode::kExchange) {
    if (result.target) table_.index.update_current_node(*result.target, table_.clock.now());
    rebind(source, table_.index.get_names().unbind_name(target));
  } else {
    table_.index.record_removal(target, result.target, table_.clock.now());
  }
  rebind(target, std::move(moved));
  record_entry_change(source);
  record_entry_change(target);
  table_.record_change(result.moved.id);
  if (result.target) table_.record_change(result.target->id);
}

bool NameBindings::has_outdated_parent(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.index.has_outdated_parent(node);
}

void NameBindings::record_followed_moves(KernelInode& node, uint64_t move_count) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(node);
  state.followed_move_count = std::max(state.followed_move_count, move_count);
}

void NameBindings::record_entry_change(const EntryName& name) {
  table_.record_change(name.parent);
  if (const KernelInodePointer parent = table_.index.find_current_node(name.parent))
    table_.access_state(*parent).change_time = table_.clock.now();
}

}  // namespace sparsefs::vfs
