#include "vfs/inode_table.h"

namespace sparsefs::vfs {

InodeTable::InodeTable(const Inode& root, const Options& options, Clock& clock)
    : cache_timeout_(options.cache_timeout), clock_(clock) {
  MutexLock lock(mutex_);
  access_state(*create_node(KernelInodeKind::kInode, root)).lookup_count = UINT64_MAX;
}

KernelInodePointer InodeTable::get_node(KernelInodeId id) {
  MutexLock lock(mutex_);
  const auto found = nodes_.find(id);
  CHECK(found != nodes_.end());
  return found->second;
}

KernelInodePointer InodeTable::find_open_node(const EntryName& name) {
  MutexLock lock(mutex_);
  return find_by_open_name(name);
}

std::vector<KernelInodePointer> InodeTable::list_open_nodes() {
  std::vector<KernelInodePointer> open_nodes;
  MutexLock lock(mutex_);
  for (const auto& [id, node] : nodes_) {
    if (access_state(*node).open.file) open_nodes.push_back(node);
  }
  return open_nodes;
}

InodeState InodeTable::get_state(KernelInode& node) {
  MutexLock lock(mutex_);
  return access_state(node);
}

Inode InodeTable::get_inode(KernelInode& node) {
  MutexLock lock(mutex_);
  return access_state(node).inode;
}

std::shared_ptr<overlay::OpenFile> InodeTable::get_file(KernelInode& node) {
  MutexLock lock(mutex_);
  return access_state(node).open.file;
}

InodeDescription InodeTable::describe_node(KernelInode& node) {
  MutexLock lock(mutex_);
  return make_description(node);
}

InodeDescription InodeTable::lookup_node(KernelInode& node) {
  MutexLock lock(mutex_);
  return count_lookup(node);
}

InodeDescription InodeTable::lookup_name(const EntryName& name, const Inode& inode,
                                         SteadyClock::time_point fetch_time) {
  MutexLock lock(mutex_);
  return count_lookup(*bind_name(name, inode, fetch_time));
}

std::optional<InodeDescription> InodeTable::lookup_listed_name(const EntryName& name, const Inode& inode,
                                                               SteadyClock::time_point fetch_time,
                                                               uint64_t change_count) {
  MutexLock lock(mutex_);
  if (change_count != change_count_ || clock_.now() - fetch_time >= cache_timeout_) return std::nullopt;
  return count_lookup(*bind_name(name, inode, fetch_time));
}

std::optional<InodeDescription> InodeTable::lookup_open_name(const EntryName& name) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = find_by_open_name(name);
  if (!node) return std::nullopt;
  return count_lookup(*node);
}

std::optional<InodeDescription> InodeTable::lookup_open_node(KernelInodeId id) {
  MutexLock lock(mutex_);
  const auto found = nodes_.find(id);
  if (found == nodes_.end() || !access_state(*found->second).open.file) return std::nullopt;
  return count_lookup(*found->second);
}

InodeDescription InodeTable::lookup_virtual_node(KernelInodeKind kind, const Inode& inode) {
  MutexLock lock(mutex_);
  const auto found = current_nodes_.find(make_key(kind, inode));
  if (found == current_nodes_.end()) return count_lookup(*create_node(kind, inode));
  access_state(*found->second).inode = inode;
  return count_lookup(*found->second);
}

void InodeTable::forget_node(KernelInodeId id, uint64_t lookup_count) {
  MutexLock lock(mutex_);
  const auto found = nodes_.find(id);
  if (found == nodes_.end() || id == kRootKernelInodeId) return;
  const KernelInodePointer node = found->second;
  access_state(*node).lookup_count -= lookup_count;
  remove_if_unused(*node);
}

bool InodeTable::try_add_reference(KernelInode& node) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  if (!open.file || open.is_displaced) return false;
  ++open.reference_count;
  return true;
}

void InodeTable::copy_reference(KernelInode& node) {
  MutexLock lock(mutex_);
  CHECK(access_state(node).open.reference_count > 0);
  ++access_state(node).open.reference_count;
}

KernelInodePointer InodeTable::add_reference_by_name(const EntryName& name) {
  MutexLock lock(mutex_);
  KernelInodePointer node = find_by_open_name(name);
  if (node) ++access_state(*node).open.reference_count;
  return node;
}

Status InodeTable::open_node(const KernelInodePointer& node, Result<metadata::PinnedInode> base,
                             SteadyClock::time_point fetch_time, const FileFactory& create_file) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(*node);
  if (state.open.file) {
    ++state.open.reference_count;
    return {};
  }
  if (has_error_code(base, ErrorCode::kStale)) remove_names(*node);
  if (!base) return std::unexpected(base.error());
  update_inode(*node, base->inode, fetch_time);
  if (state.is_outdated || state.inode.head.sequence != base->inode.head.sequence) return make_outdated_error();
  add_reference(node, std::move(*base), create_file);
  return {};
}

KernelInodePointer InodeTable::open_name(const EntryName& name, metadata::PinnedInode base,
                                         SteadyClock::time_point fetch_time, const FileFactory& create_file) {
  MutexLock lock(mutex_);
  KernelInodePointer node = bind_name(name, base.inode, fetch_time);
  const InodeState& state = access_state(*node);
  if (!state.open.file && state.inode.head.sequence != base.inode.head.sequence) {
    remove_if_unused(*node);
    return nullptr;
  }
  add_name(node, name, true);
  add_reference(node, std::move(base), create_file);
  return node;
}

void InodeTable::open_revision(const KernelInodePointer& node, metadata::PinnedInode base,
                               const FileFactory& create_file) {
  MutexLock lock(mutex_);
  add_reference(node, std::move(base), create_file);
}

void InodeTable::remove_reference(KernelInode& node) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(node);
  CHECK(state.open.reference_count > 0);
  if (--state.open.reference_count > 0) return;
  // The kernel has cached the size and pages of writes that are not the head.
  state.is_outdated |= state.open.file->get_state().is_dirty || node.has_unknown_kernel_size();
  std::exchange(state.open, {}).file->abandon();
  node_closed_.notify_all();
  remove_if_unused(node);
}

bool InodeTable::wait_for_release(KernelInode& node, Deadline deadline) {
  MutexLock lock(mutex_);
  while (access_state(node).open.reference_count > 0 && !node.has_active_handles()) {
    if (!node_closed_.wait_until(mutex_, deadline)) return false;
  }
  return true;
}

void InodeTable::prefer_open_name(KernelInode& node, const EntryName& name) {
  MutexLock lock(mutex_);
  std::ranges::stable_partition(access_state(node).open.names, std::bind_front(std::equal_to(), name));
}

void InodeTable::remove_listed_name(KernelInode& node, const EntryName& name) {
  MutexLock lock(mutex_);
  const InodeState& state = access_state(node);
  if (state.names.contains(name) && !state.open.has_name(name)) remove_name(name);
}

void InodeTable::displace_node(KernelInode& node) {
  MutexLock lock(mutex_);
  remove_names(node);
  InodeState::Open& open = access_state(node).open;
  open.is_displaced = open.file != nullptr;
}

Status InodeTable::record_unlink(const EntryName& name, const Result<Inode>& removed) {
  MutexLock lock(mutex_);
  const bool is_only_local = has_error_code(removed, ErrorCode::kNotFound) && find_by_open_name(name);
  record_removal(name, is_only_local ? std::nullopt : std::optional(TRY(removed)));
  ++change_count_;
  return {};
}

void InodeTable::record_rename(const EntryName& source, const EntryName& target, metadata::RenameMode mode,
                               const metadata::RenameResult& result) {
  MutexLock lock(mutex_);
  const bool is_source_open = find_by_open_name(source) != nullptr;
  const bool is_target_open = find_by_open_name(target) != nullptr;
  const KernelInodePointer moved_node = remove_name(source);
  update_current_node(result.moved);
  if (mode == metadata::RenameMode::kExchange) {
    if (result.target) update_current_node(*result.target);
    if (const KernelInodePointer other_node = remove_name(target)) add_name(other_node, source, is_target_open);
  } else {
    record_removal(target, result.target);
  }
  if (moved_node) add_name(moved_node, target, is_source_open);
  ++change_count_;
}

void InodeTable::record_fetch(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time,
                              uint64_t change_count) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(node);
  Inode removed = state.inode;
  removed.link_count = 0;
  update_inode(node, inode.value_or(removed), fetch_time);
  state.fetch_change_count = std::max(state.fetch_change_count, change_count);
}

void InodeTable::extend_attributes(KernelInode& node) {
  MutexLock lock(mutex_);
  access_state(node).fetch_time = clock_.now();
  access_state(node).fetch_change_count = change_count_;
}

Status InodeTable::record_attribute_change(KernelInode& node, const metadata::AttributeChange& change,
                                           Result<Inode> inode) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(node);
  if (has_error_code(inode, ErrorCode::kNotFound)) {
    // ESTALE makes the kernel look the name up again. A removed file that is still open changes only here.
    if (!state.open.file) return make_error(ErrorCode::kStale, "the inode was removed");
    inode = state.inode;
    inode->mode = (inode->mode & ~kPermissionBits) | change.permissions.value_or(inode->mode & kPermissionBits);
    inode->uid = change.uid.value_or(inode->uid);
    inode->gid = change.gid.value_or(inode->gid);
    inode->atime = change.atime.value_or(inode->atime);
    inode->ctime = get_wall_time();
  }
  update_inode(node, TRY(inode), clock_.now());
  ++change_count_;
  if (change.mtime) state.inode.mtime = *change.mtime;
  if (change.mtime && state.open.file) state.open.file->set_mtime(*change.mtime);
  return {};
}

void InodeTable::record_commit(const KernelInodePointer& node, const metadata::CommitRequest& request,
                               const Result<metadata::CommitResult>& result) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(*node);
  if (!state.open.file) return;
  if (has_error_code(result, ErrorCode::kStale) && state.is_unlinked) state.open.file->mark_unlinked();
  if (!result) return;
  if (result->inode_id != state.inode.id) move_to_inode(node, result->inode_id);
  state.inode.head = {request.revision, result->sequence};
  state.inode.mtime = request.mtime;
  state.inode.ctime = std::max(state.inode.ctime, request.mtime);
  ++change_count_;
}

InodeTable::NodeKey InodeTable::make_key(KernelInodeKind kind, const Inode& inode) {
  return {kind, inode.id, kind == KernelInodeKind::kRevisionFile ? inode.head.sequence : 0};
}

InodeDescription InodeTable::make_description(KernelInode& node) {
  const InodeState& state = access_state(node);
  const SteadyClock::duration remaining_time = state.fetch_time + cache_timeout_ - clock_.now();
  return {node.get_id(), make_attributes(node, state), std::max(remaining_time, SteadyClock::duration{})};
}

InodeDescription InodeTable::count_lookup(KernelInode& node) {
  if (node.get_id() != kRootKernelInodeId) ++access_state(node).lookup_count;
  return make_description(node);
}

KernelInodePointer InodeTable::find_by_open_name(const EntryName& name) {
  const auto found = named_nodes_.find(name);
  return found != named_nodes_.end() && access_state(*found->second).open.has_name(name) ? found->second : nullptr;
}

KernelInodePointer InodeTable::find_current_node(InodeId id) {
  const auto found = current_nodes_.find({KernelInodeKind::kInode, id, 0});
  return found == current_nodes_.end() ? nullptr : found->second;
}

KernelInodePointer InodeTable::create_node(KernelInodeKind kind, const Inode& inode) {
  auto node = std::make_shared<KernelInode>(next_node_id_++, kind);
  access_state(*node).inode = inode;
  node->has_set_id_bits_ = (inode.mode & (S_ISUID | S_ISGID)) != 0;
  nodes_[node->get_id()] = node;
  current_nodes_[make_key(kind, inode)] = node;
  return node;
}

KernelInodePointer InodeTable::bind_name(const EntryName& name, const Inode& inode,
                                         SteadyClock::time_point fetch_time) {
  KernelInodePointer node = find_by_open_name(name);
  if (node && access_state(*node).inode.id != inode.id) return node;
  if (!node) node = find_current_node(inode.id);
  if (node) update_inode(*node, inode, fetch_time);
  if (!node || access_state(*node).is_outdated) {
    // An outdated node may already know a later commit than the one just fetched.
    const bool is_node_newer = node && access_state(*node).inode.head.get_order() > inode.head.get_order();
    node = create_node(KernelInodeKind::kInode, is_node_newer ? Inode(access_state(*node).inode) : inode);
    access_state(*node).fetch_time = fetch_time;
  }
  if (S_ISREG(inode.mode)) {
    add_name(node, name, false);
  } else {
    remove_name(name);
  }
  return node;
}

void InodeTable::add_reference(const KernelInodePointer& node, metadata::PinnedInode base,
                               const FileFactory& create_file) {
  InodeState& state = access_state(*node);
  if (!state.open.file) {
    state.open.file = create_file(node, std::move(base));
    if (state.open.names.empty()) state.open.names.assign(state.names.begin(), state.names.end());
    if (state.is_unlinked && state.inode.link_count == 0) state.open.file->mark_unlinked();
  }
  ++state.open.reference_count;
}

void InodeTable::update_inode(KernelInode& node, const Inode& inode, SteadyClock::time_point fetch_time) {
  InodeState& state = access_state(node);
  if (inode.id != state.inode.id) return;
  const bool has_newer_head = inode.head.get_order() > state.inode.head.get_order();
  if (fetch_time < state.fetch_time && !has_newer_head) return;
  const Inode previous = std::exchange(state.inode, inode);
  if (inode.head.get_order() < previous.head.get_order() || (has_newer_head && state.open.file)) {
    state.inode.head = previous.head;
    state.inode.mtime = previous.mtime;
  } else if (has_newer_head) {
    state.is_outdated = true;
  }
  state.fetch_time = std::max(state.fetch_time, fetch_time);
  node.has_set_id_bits_ = (inode.mode & (S_ISUID | S_ISGID)) != 0;
}

void InodeTable::update_current_node(const Inode& inode) {
  if (const KernelInodePointer node = find_current_node(inode.id)) update_inode(*node, inode, clock_.now());
}

void InodeTable::move_to_inode(const KernelInodePointer& node, InodeId inode_id) {
  remove_from_current(*node);
  Inode& inode = access_state(*node).inode;
  inode.id = inode_id;
  inode.link_count = 1;
  const KernelInodePointer current = find_current_node(inode_id);
  if (current && access_state(*current).open.file) return;
  if (current) access_state(*current).is_outdated = true;
  current_nodes_[make_key(node->get_kind(), inode)] = node;
}

void InodeTable::add_name(const KernelInodePointer& node, const EntryName& name, bool is_open_name) {
  InodeState& state = access_state(*node);
  if (!state.names.contains(name)) remove_name(name);
  if (is_open_name && !state.open.has_name(name)) state.open.names.push_back(name);
  named_nodes_[name] = node;
  state.names.insert(name);
  state.last_name = name;
  state.is_unlinked = false;
}

KernelInodePointer InodeTable::remove_name(const EntryName& name) {
  auto entry = named_nodes_.extract(name);
  if (!entry) return nullptr;
  InodeState& state = access_state(*entry.mapped());
  state.names.erase(name);
  std::erase(state.open.names, name);
  return entry.mapped();
}

void InodeTable::remove_names(KernelInode& node) {
  InodeState& state = access_state(node);
  state.open.names.clear();
  for (const EntryName& name : std::exchange(state.names, {})) named_nodes_.erase(name);
}

void InodeTable::record_removal(const EntryName& name, const std::optional<Inode>& removed) {
  if (removed) update_current_node(*removed);
  const KernelInodePointer node = remove_name(name);
  if (!node) return;
  InodeState& state = access_state(*node);
  const bool is_own_inode = removed && removed->id == state.inode.id;
  if (is_own_inode ? removed->link_count > 0 : !state.open.names.empty()) return;
  state.is_unlinked = true;
  if (state.open.file && state.inode.link_count == 0) state.open.file->mark_unlinked();
}

void InodeTable::remove_from_current(KernelInode& node) {
  const auto found = current_nodes_.find(make_key(node.get_kind(), access_state(node).inode));
  if (found != current_nodes_.end() && found->second.get() == &node) current_nodes_.erase(found);
}

void InodeTable::remove_if_unused(KernelInode& node) {
  if (access_state(node).lookup_count > 0 || access_state(node).open.file) return;
  remove_names(node);
  remove_from_current(node);
  nodes_.erase(node.get_id());
}

}  // namespace sparsefs::vfs
