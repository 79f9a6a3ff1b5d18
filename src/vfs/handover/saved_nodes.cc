// The export and import of kernel inodes, and of the tables that lead to them.

#include <ranges>

#include "vfs/handover/object_tables.h"

namespace sparsefs::vfs {

// Not carried: mappable_, whose default is a superset; extension_, size_before_shrink_ and page_read_end_, which
// describe a running change of the size.
SavedPageCache PageCacheGuard::export_state() {
  const MutexLock lock(mutex_);
  return {.cached = cached_, .stale = stale_, .older_stale = older_stale_, .deferred = deferred_};
}

void PageCacheGuard::import_state(const SavedPageCache& saved) {
  const MutexLock lock(mutex_);
  cached_ = saved.cached;
  stale_ = saved.stale;
  older_stale_ = saved.older_stale;
  deferred_ = saved.deferred;
}

SavedPageFaults PageFaultTable::export_state() {
  const MutexLock lock(mutex_);
  return {faults_, storing_processes_};
}

void PageFaultTable::import_state(const SavedPageFaults& saved) {
  const MutexLock lock(mutex_);
  faults_ = saved.faults;
  storing_processes_ = saved.storing_processes;
}

// Not carried: write_count_ is derived.
SavedPartialWrites PartialWriteTable::export_state(ObjectTables& tables) {
  SavedPartialWrites saved{.unknown_end = unknown_end_, .unknown_short_end = unknown_short_end_};
  const MutexLock lock(mutex_);
  for (const auto& [thread_id, write] : writes_) {
    const auto& [handle, remainder] = write;
    saved.writes[thread_id] = {tables.handles.find_index(handle), remainder};
  }
  return saved;
}

void PartialWriteTable::import_state(const SavedPartialWrites& saved, const ObjectTables& tables) {
  for (const auto& [thread_id, write] : saved.writes)
    add_write(thread_id, {tables.handles.get_object(write.handle).get(), write.remainder});
  unknown_end_ = saved.unknown_end;
  unknown_short_end_ = saved.unknown_short_end;
}

// Each FileHandle adds itself to handles_, and LookupHistory restores id_reservation_. Not carried, because they are 0:
// pending_open_count_, pending_writer_count_. Only PageCopier, which starts empty, compares total_writer_count_.
SavedHandleSet HandleSet::export_state() const {
  return {.active_count = active_count_,
          .open_count = open_count_,
          .generation = generation_,
          .retirement_count = retirement_count_};
}

void HandleSet::import_state(const SavedHandleSet& saved) {
  active_count_ = saved.active_count;
  open_count_ = saved.open_count;
  generation_ = saved.generation;
  retirement_count_ = saved.retirement_count;
}

// InodeTable guards state_. Not carried: page_read_count_, size_mutex_ and size_before_extension_, which only a running
// call uses, and tail_readers_, whose threads each announce their next read.
SavedNode KernelInode::export_state(ObjectTables& tables) {
  return {.id = id_,
          .kind = kind_,
          .page_cache = page_cache_.export_state(),
          .page_faults = page_faults_.export_state(),
          .partial_writes = partial_writes_.export_state(tables),
          .handles = handles_.export_state(),
          .last_holder_id = last_holder_id_,
          .is_locked = is_locked_,
          .has_only_shared_locks = has_only_shared_locks_,
          .commit_policy = commit_policy_,
          .has_positioned_writes = has_positioned_writes_,
          .has_set_id_bits = has_set_id_bits_,
          .has_unknown_kernel_size = has_unknown_kernel_size_ || has_unconfirmed_extension_,
          .has_stale_kernel_cache = has_stale_kernel_cache_,
          .is_size_change_pending = is_size_change_pending_,
          .was_size_withheld = was_size_withheld_,
          .has_current_kernel_permissions = has_current_kernel_permissions_,
          .write_gate_writer_id = write_gate_.export_state()};
}

void KernelInode::import_state(const SavedNode& saved, const ObjectTables& tables) {
  page_cache_.import_state(saved.page_cache);
  page_faults_.import_state(saved.page_faults);
  write_gate_.import_state(saved.write_gate_writer_id);
  partial_writes_.import_state(saved.partial_writes, tables);
  handles_.import_state(saved.handles);
  last_holder_id_ = saved.last_holder_id;
  is_locked_ = saved.is_locked;
  has_only_shared_locks_ = saved.has_only_shared_locks;
  commit_policy_ = saved.commit_policy;
  has_positioned_writes_ = saved.has_positioned_writes;
  has_set_id_bits_ = saved.has_set_id_bits;
  has_unknown_kernel_size_ = saved.has_unknown_kernel_size;
  has_stale_kernel_cache_ = saved.has_stale_kernel_cache;
  is_size_change_pending_ = saved.is_size_change_pending;
  was_size_withheld_ = saved.was_size_withheld;
  has_current_kernel_permissions_ = saved.has_current_kernel_permissions;
}

std::vector<SavedBinding> NameTable::export_state(ObjectTables& tables) const {
  std::vector<SavedBinding> saved;
  for (const EntryName& name : names_by_node_ | std::views::values) {
    const auto& [node, fetch_time, use, extension_time] = bindings_.at(name);
    saved.push_back({name, tables.nodes.add_object(node), fetch_time, use, extension_time});
  }
  return saved;
}

void NameTable::import_state(const std::vector<SavedBinding>& saved, const ObjectTables& tables) {
  for (const auto& [name, node, fetch_time, use, extension_time] : saved)
    bind_name(name, {tables.nodes.get_object(node), fetch_time, use, extension_time});
}

SavedNodeIndex NodeIndex::export_state(ObjectTables& tables) const {
  SavedNodeIndex saved{.next_node_id = next_node_id_,
                       .nodes = tables.nodes.add_objects(nodes_ | std::views::values),
                       .names = names_.export_state(tables)};
  // A saved key has no view, so each further view gets one that no lookup uses. import_state() computes the keys again.
  for (const auto& [key, node] : current_nodes_) {
    const auto& [kind, inode_id, sequence, view] = key;
    const ObjectIndex index = tables.nodes.add_object(node);
    if (!saved.current_nodes.try_emplace({kind, inode_id, sequence}, index).second) {
      saved.current_nodes[{kind, 0, node->get_id()}] = index;
    }
  }
  return saved;
}

void NodeIndex::import_state(const SavedNodeIndex& saved, const ObjectTables& tables) {
  *this = {};  // It had a root.
  next_node_id_ = saved.next_node_id;
  for (const KernelInodePointer& node : tables.nodes.get_objects(saved.nodes)) nodes_[node->get_id()] = node;
  for (const ObjectIndex index : saved.current_nodes | std::views::values) {
    const KernelInodePointer node = tables.nodes.get_object(index);
    current_nodes_[make_key(node->get_kind(), access_state(*node).inode)] = node;
  }
  names_.import_state(saved.names, tables);
}

// Not carried: base_versions_, which only validates the cache of PathPrefetcher. names_ and locks_ have no state.
SavedInodeTable InodeTable::export_state(ObjectTables& tables) {
  const MutexLock lock(table_.mutex);
  return {table_.index.export_state(tables), table_.change_count, table_.last_changes};
}

void InodeTable::import_state(const SavedInodeTable& saved, const ObjectTables& tables) {
  const MutexLock lock(table_.mutex);
  table_.index.import_state(saved.index, tables);
  table_.change_count = saved.change_count;
  table_.last_changes = saved.last_changes;
}

SavedNode InodeTable::export_node(const KernelInodePointer& node, ObjectTables& tables) {
  SavedNode saved = node->export_state(tables);
  saved.state = get_state(*node);
  saved.file = tables.add_file(std::exchange(saved.state.open.file, nullptr), node);
  return saved;
}

void InodeTable::import_node(KernelInode& node, const SavedNode& saved, const ObjectTables& tables) {
  node.import_state(saved, tables);
  const MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(node) = saved.state;
  state.open.file = tables.files.get_object(saved.file);
}

SavedLookupHistory LookupHistory::export_state(ObjectTables& tables) {
  const MutexLock lock(mutex_);
  SavedLookupHistory saved{.retries = retries_};
  for (const auto& [key, entry] : records_) {
    SavedLookup& lookup = saved.records[key] = {.record = entry.value, .expiry = entry.expiry};
    if (auto& head = lookup.record.pinned_head)
      lookup.base_pin = tables.base_pins.add_object(std::exchange(head->pin, nullptr));
    lookup.has_id_reservation = std::exchange(lookup.record.id_reservation, nullptr) != nullptr;
  }
  return saved;
}

void LookupHistory::import_state(const SavedLookupHistory& saved, InodeTable& inodes, const ObjectTables& tables) {
  std::map<Key, Expiring<Record>> records;
  for (const auto& [key, lookup] : saved.records) {
    Record record = lookup.record;
    if (record.pinned_head) record.pinned_head->pin = tables.base_pins.get_object(lookup.base_pin);
    if (lookup.has_id_reservation && inodes.has_node(record.node_id))
      record.id_reservation = inodes.get_node(record.node_id)->get_handles().reserve_current_id();
    records[key] = {std::move(record), lookup.expiry};
  }
  const MutexLock lock(mutex_);
  records_ = std::move(records);
  retries_ = saved.retries;
}

}  // namespace sparsefs::vfs
