#include "vfs/inode/inode_table.h"

#include "metadata/records.h"

namespace sparsefs::vfs {

InodeTable::InodeTable(const Inode& root, const Options& options, Clock& clock)
    : cache_timeout_(options.cache_timeout), clock_(clock) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.create_node(KernelInodeKind::kInode, root);
  access_state(*node).lookup_count = UINT64_MAX;
  index_.make_current(node);
}

void InodeTable::restore_directories(const std::map<KernelInodeId, InodeId>& directories, KernelInodeId first_node_id) {
  MutexLock lock(mutex_);
  for (const auto& [node_id, inode_id] : directories) {
    index_.skip_to_node_id(node_id);
    const KernelInodePointer node = index_.create_node(KernelInodeKind::kInode, {.id = inode_id, .mode = S_IFDIR});
    access_state(*node).lookup_count = INT64_MAX;
    if (!index_.find_current_node(inode_id)) index_.make_current(node);
  }
  index_.skip_to_node_id(first_node_id);
}

size_t InodeTable::count_nodes() {
  MutexLock lock(mutex_);
  return index_.get_nodes().size();
}

bool InodeTable::has_node(KernelInodeId id) {
  MutexLock lock(mutex_);
  return index_.find_node(id) != nullptr;
}

KernelInodePointer InodeTable::get_node(KernelInodeId id) {
  MutexLock lock(mutex_);
  KernelInodePointer node = index_.find_node(id);
  CHECK(node != nullptr);
  return node;
}

KernelInodePointer InodeTable::find_open_node(const EntryName& name) {
  MutexLock lock(mutex_);
  return index_.find_by_open_name(name);
}

KernelInodePointer InodeTable::find_open_node(InodeId id) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.find_current_node(id);
  return node && access_state(*node).open.file ? node : nullptr;
}

KernelInodePointer InodeTable::find_bound_open_node(const EntryName& name) {
  MutexLock lock(mutex_);
  const NameTable::Binding* binding = index_.get_names().find_binding(name);
  return binding != nullptr && access_state(*binding->node).open.file ? binding->node : nullptr;
}

Inode InodeTable::find_bound_inode(const EntryName& name) {
  MutexLock lock(mutex_);
  const NameTable::Binding* binding = index_.get_names().find_binding(name);
  return binding != nullptr ? access_state(*binding->node).inode : Inode();
}

std::vector<KernelInodePointer> InodeTable::list_open_nodes() {
  std::vector<KernelInodePointer> open_nodes;
  MutexLock lock(mutex_);
  for (const auto& [id, node] : index_.get_nodes()) {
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

EntryName InodeTable::get_commit_name(KernelInode& node) {
  MutexLock lock(mutex_);
  const std::vector<EntryName> names = index_.get_names().list_names(node, NameUse::kWriting);
  return names.empty() ? EntryName{} : names.front();
}

bool InodeTable::is_superseded(KernelInode& node) {
  MutexLock lock(mutex_);
  return !index_.is_current(node);
}

bool InodeTable::has_cached_attributes(KernelInode& node, Duration max_age) {
  MutexLock lock(mutex_);
  return get_cache_expiry(node) - cache_timeout_ + max_age > clock_.now();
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
  index_.apply_open_visibility(name, inode, fetch_time);
  return count_lookup(*index_.bind_name(name, inode, fetch_time));
}

Result<InodeDescription> InodeTable::lookup_fetched_name(const EntryName& name, const FetchedEntry& entry,
                                                         const std::function<bool()>& is_valid) {
  MutexLock lock(mutex_);
  if (!is_valid()) return make_error(ErrorCode::kConflict, "this host changed the name during its lookup");
  index_.apply_open_visibility(name, entry.inode, entry.fetch_time);
  const NameTable::Binding* binding = index_.get_names().find_binding(name);
  if (binding != nullptr && binding->fetch_time <= entry.fetch_time &&
      (!index_.find_by_open_name(name) || access_state(*binding->node).inode.id == entry.moved_inode_id)) {
    if (!entry.inode || entry.inode->id != access_state(*binding->node).inode.id) index_.get_names().unbind_name(name);
  }
  if (entry.inode) return count_lookup(*index_.bind_name(name, *entry.inode, entry.fetch_time));
  const KernelInodePointer node = index_.find_by_open_name(name);
  if (!node) return make_error(ErrorCode::kNotFound, "{} does not exist", metadata::quote_name(name.name));
  index_.get_names().bind_name(name, {node, entry.fetch_time});
  return count_lookup(*node);
}

std::optional<InodeDescription> InodeTable::lookup_cached_name(const EntryName& name) {
  MutexLock lock(mutex_);
  const NameTable::Binding* binding = index_.get_names().find_binding(name);
  if (binding == nullptr || binding->fetch_time < access_state(*binding->node).lock_time) return std::nullopt;
  const KernelInodePointer parent = index_.find_current_node(name.parent);
  if (parent && binding->fetch_time < access_state(*parent).lock_time) return std::nullopt;
  const auto expiry = std::min(binding->fetch_time + cache_timeout_, get_cache_expiry(*binding->node));
  return clock_.now() < expiry ? std::optional(count_lookup(*binding->node)) : std::nullopt;
}

std::optional<InodeDescription> InodeTable::lookup_open_name(const EntryName& name) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.find_by_open_name(name);
  if (!node) return std::nullopt;
  access_state(*node).fetch_time = index_.get_names().find_binding(name)->fetch_time = clock_.now();
  return count_lookup(*node);
}

InodeDescription InodeTable::lookup_alias(const Inode& inode, SteadyClock::time_point fetch_time) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.create_node(KernelInodeKind::kInode, inode);
  access_state(*node).fetch_time = fetch_time;
  return count_lookup(*node);
}

std::optional<InodeDescription> InodeTable::lookup_listed_name(const EntryName& name, const Inode& inode,
                                                               SteadyClock::time_point fetch_time,
                                                               uint64_t change_count) {
  MutexLock lock(mutex_);
  if (change_count != change_count_ || clock_.now() - fetch_time >= cache_timeout_) return std::nullopt;
  // Only a lookup can tell whether the open file was replaced or has moved.
  const KernelInodePointer open_node = index_.find_by_open_name(name);
  if (open_node && access_state(*open_node).inode.id != inode.id) return std::nullopt;
  return count_lookup(*index_.bind_name(name, inode, fetch_time));
}

std::optional<InodeDescription> InodeTable::lookup_open_node(KernelInodeId id) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.find_node(id);
  if (!node || !access_state(*node).open.file) return std::nullopt;
  return count_lookup(*node);
}

InodeDescription InodeTable::lookup_virtual_node(KernelInodeKind kind, const Inode& inode) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.get_or_create_node(kind, inode);
  access_state(*node).inode = inode;
  return count_lookup(*node);
}

void InodeTable::forget_node(KernelInodeId id, uint64_t lookup_count) {
  MutexLock lock(mutex_);
  const KernelInodePointer node = index_.find_node(id);
  if (!node || id == kRootKernelInodeId) return;
  access_state(*node).lookup_count -= lookup_count;
  index_.remove_if_unused(*node);
}

bool InodeTable::try_add_reference(KernelInode& node) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  if (open.file) ++open.reference_count;
  return open.file != nullptr;
}

void InodeTable::copy_reference(KernelInode& node) {
  MutexLock lock(mutex_);
  CHECK(access_state(node).open.reference_count > 0);
  ++access_state(node).open.reference_count;
}

bool InodeTable::open_node(const KernelInodePointer& node, metadata::PinnedInode base,
                           SteadyClock::time_point fetch_time, const FileFactory& create_file) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(*node);
  if (!state.open.file) {
    if (!node->is_virtual() && base.inode.head.get_order() < state.min_base_order) return false;
    NodeIndex::update_inode(*node, base.inode, fetch_time);
    set_base(*node, base.inode);
    if (node->has_stale_kernel_cache_) node->get_page_cache().reset();  // Each open drops the pages before it returns.
    state.open.is_pinned_by_successor = base.inode.link_count == 0;
    state.open.file = create_file(node, std::move(base));
    if (state.is_unlinked && state.inode.link_count == 0) state.open.file->mark_unlinked();
    const KernelInodePointer current = index_.find_current_node(state.inode.id);
    if (!node->is_virtual() && (!current || !access_state(*current).open.file)) index_.make_current(node);
  }
  ++state.open.reference_count;
  return true;
}

bool InodeTable::try_replace_base(const KernelInodePointer& node, const metadata::PinnedInode& base,
                                  const HandlePredicate& keeps_revision, const FileFactory& create_file) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(*node);
  return node->get_handles().try_replace_file(
      keeps_revision, [&]() REQUIRES(mutex_) -> std::shared_ptr<overlay::OpenFile> {
        if (!state.open.file || state.open.file->get_state().is_dirty) return nullptr;
        if (base.inode.id != state.inode.id || base.inode.head.get_order() < state.min_base_order) return nullptr;
        set_base(*node, base.inode);
        const auto previous_file = std::exchange(state.open.file, create_file(node, base));
        previous_file->abandon();
        if (previous_file->get_state().is_dirty) {
          state.open.file->refuse_commits(
              {ErrorCode::kStale, "a write without a lock raced with a lock call, and was lost"});
        }
        return state.open.file;
      });
}

void InodeTable::remove_reference(KernelInode& node) {
  MutexLock lock(mutex_);
  InodeState& state = access_state(node);
  CHECK(state.open.reference_count > 0);
  if (--state.open.reference_count > 0) return;
  // The kernel has cached the size and pages of writes that are not the head. Revoked handles may still map them.
  if (node.has_unknown_kernel_size_.exchange(false)) {
    node.has_stale_kernel_cache_ = true;
    index_.supersede_node(node);
  }
  if (state.open.file->get_state().is_dirty) node.has_stale_kernel_cache_ = true;
  std::exchange(state.open, {}).file->abandon();
  // These names may lead to another file by now, and the attributes describe the base and not the head.
  for (const EntryName& name : index_.get_names().list_names(node, NameUse::kReading))
    *index_.get_names().find_binding(name) = {index_.find_node(node.get_id())};
  node_closed_.notify_all();
  index_.remove_if_unused(node);
}

bool InodeTable::wait_for_release(KernelInode& node, Deadline deadline) {
  MutexLock lock(mutex_);
  while (access_state(node).open.reference_count > 0 && !node.has_active_handles()) {
    if (!node_closed_.wait_until(mutex_, deadline)) return false;
  }
  return true;
}

void InodeTable::supersede_closed_node(KernelInode& node, uint64_t open_count) {
  MutexLock lock(mutex_);
  const std::shared_ptr<overlay::OpenFile>& file = access_state(node).open.file;
  if (!file || file->get_state().is_dirty || node.has_active_handles()) return;
  if (node.get_handles().get_open_count() == open_count) index_.supersede_node(node);
}

void InodeTable::record_open(KernelInode& node, const std::optional<EntryName>& name, NameUse use,
                             std::optional<InodeId> replacement_id) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  if (replacement_id) open.replacement_id = replacement_id;
  if (open.is_locked_after_removal) return;
  // A local rename may have followed the lookup.
  std::vector<EntryName> names = index_.get_names().list_names(node);
  if (name && std::ranges::contains(names, *name)) names = {*name};
  if (names.size() == 1)
    index_.get_names().bind_name(names.front(), {.node = index_.find_node(node.get_id()), .use = use});
}

void InodeTable::unbind_node(KernelInode& node) {
  MutexLock lock(mutex_);
  index_.get_names().unbind_node(node);
}

void InodeTable::record_name_change(const EntryName& name) {
  MutexLock lock(mutex_);
  index_.get_names().unbind_name(name);
  record_entry_change(name);
}

Status InodeTable::record_unlink(const EntryName& name, const Result<Inode>& removed) {
  MutexLock lock(mutex_);
  const bool is_only_local = has_error_code(removed, ErrorCode::kNotFound) && index_.find_by_open_name(name);
  index_.record_removal(name, is_only_local ? std::nullopt : std::optional(TRY(removed)), clock_.now());
  record_entry_change(name);
  return {};
}

void InodeTable::record_rename(const EntryName& source, const EntryName& target, metadata::RenameMode mode,
                               const metadata::RenameResult& result) {
  if (result.target && result.target->id == result.moved.id) return;  // Two links of one file: nothing has changed.
  MutexLock lock(mutex_);
  const auto rebind = [&](const EntryName& name, std::optional<NameTable::Binding> binding) REQUIRES(mutex_) {
    if (!binding) return;
    binding->fetch_time = {};  // Another host may have replaced the file just before the rename.
    access_state(*binding->node).last_name = name;
    index_.get_names().bind_name(name, *std::move(binding));
  };
  std::optional<NameTable::Binding> moved = index_.get_names().unbind_name(source);
  index_.update_current_node(result.moved, clock_.now());
  if (mode == metadata::RenameMode::kExchange) {
    if (result.target) index_.update_current_node(*result.target, clock_.now());
    rebind(source, index_.get_names().unbind_name(target));
  } else {
    index_.record_removal(target, result.target, clock_.now());
  }
  rebind(target, std::move(moved));
  record_entry_change(source);
  record_entry_change(target);
}

void InodeTable::record_fetch(KernelInode& node, const std::optional<Inode>& inode,
                              SteadyClock::time_point fetch_time) {
  MutexLock lock(mutex_);
  Inode removed = access_state(node).inode;
  removed.link_count = 0;
  NodeIndex::update_inode(node, inode.value_or(removed), fetch_time);
}

void InodeTable::extend_attributes(KernelInode& node) {
  MutexLock lock(mutex_);
  access_state(node).fetch_time = clock_.now();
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
    if (change.extended_attribute) {
      TRY(metadata::apply_extended_attribute_change(inode->extended_attributes, *change.extended_attribute));
    }
    inode->ctime = get_wall_time();
  }
  NodeIndex::update_inode(node, TRY(inode), clock_.now());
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
  if (result->inode_id != state.inode.id) index_.move_to_inode(node, result->inode_id);
  // The open file does not have the contents of a moved append, so it stays behind the head.
  if (!request.is_moved_append) {
    state.inode.head = {.revision = request.revision, .sequence = result->sequence, .is_synced = result->is_synced};
  }
  state.min_base_order = result->sequence;
  ++access_base_version(result->inode_id);
  state.inode.mtime = request.mtime;
  state.inode.ctime = std::max(state.inode.ctime, request.mtime);
  ++change_count_;
}

void InodeTable::record_lock_request(KernelInode& node) {
  MutexLock lock(mutex_);
  access_state(node).open.has_lock_requests = true;
}

void InodeTable::record_lock_grant(KernelInode& node, const std::optional<Inode>& inode,
                                   SteadyClock::time_point fetch_time) {
  record_fetch(node, inode, fetch_time);
  MutexLock lock(mutex_);
  InodeState& state = access_state(node);
  state.lock_time = fetch_time;
  // SQLite calls stat on its journal under each new lock, to find out whether the previous holder was killed.
  if (const KernelInodePointer parent = index_.find_current_node(state.last_name.parent)) {
    access_state(*parent).lock_time = std::max(access_state(*parent).lock_time, fetch_time);
  }
  if (inode) return;
  state.open.is_locked_after_removal = state.open.file != nullptr;
  index_.get_names().unbind_node(node);
}

void InodeTable::record_stale_lock_request(KernelInode& node, Duration timeout) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  if (open.file) open.reopen_deadline = make_deadline(timeout);
}

void InodeTable::wait_for_reopen(KernelInode& node, Deadline deadline) {
  MutexLock lock(mutex_);
  while (true) {
    const Deadline wake_time = std::min(deadline, access_state(node).open.reopen_deadline);
    if (SteadyClock::now() >= wake_time) return;
    node_closed_.wait_until(mutex_, wake_time);
  }
}

void InodeTable::set_lock_key(KernelInode& node, std::string lock_key) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  if (open.file) open.lock_key = std::move(lock_key);
  open.is_lock_released = false;
}

void InodeTable::record_lock_release(KernelInode& node) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  open.is_lock_released = open.file != nullptr;
}

void InodeTable::clear_released_lock_key(KernelInode& node) {
  MutexLock lock(mutex_);
  InodeState::Open& open = access_state(node).open;
  if (std::exchange(open.is_lock_released, false)) open.lock_key.clear();
}

void InodeTable::mark_base_synced(KernelInode& node, etcd::Sequence sequence) {
  MutexLock lock(mutex_);
  metadata::Head& head = access_state(node).inode.head;
  head.is_synced |= head.sequence == sequence;
}

SteadyClock::time_point InodeTable::get_cache_expiry(KernelInode& node) {
  const InodeState& state = access_state(node);
  return state.fetch_time > state.change_time ? state.fetch_time + cache_timeout_ : SteadyClock::time_point();
}

InodeDescription InodeTable::make_description(KernelInode& node) {
  const InodeState& state = access_state(node);
  const bool has_open_name = state.open.file && !index_.get_names().list_names(node, NameUse::kReading).empty();
  const struct stat attributes = make_attributes(node, state, has_open_name);
  // The kernel applies the reply to a waiter's O_TRUNC even if an invalidation of the link count has overtaken it.
  if (state.open.has_lock_requests && attributes.st_size == 0) return {node.get_current_id(), attributes};
  return {node.get_current_id(), attributes, std::max(get_cache_expiry(node) - clock_.now(), SteadyClock::duration{})};
}

InodeDescription InodeTable::count_lookup(KernelInode& node) {
  if (node.get_id() != kRootKernelInodeId) ++access_state(node).lookup_count;
  return make_description(node);
}

// A lookup may have seen a later head than `base`, which was pinned before it.
void InodeTable::set_base(KernelInode& node, const Inode& base) {
  InodeState& state = access_state(node);
  if (base.head.get_order() != state.inode.head.get_order()) {
    node.has_stale_kernel_cache_ = true;
    state.inode.mtime = base.mtime;
  }
  state.inode.head = base.head;
  state.min_base_order = base.head.get_order();
  ++access_base_version(base.id);
}

void InodeTable::record_entry_change(const EntryName& name) {
  ++change_count_;
  if (const KernelInodePointer parent = index_.find_current_node(name.parent))
    access_state(*parent).change_time = clock_.now();
}

}  // namespace sparsefs::vfs
