#include "vfs/inode/inode_table.h"

#include "metadata/records.h"
#include "vfs/flush/policy_rules.h"

namespace sparsefs::vfs {
namespace {

// Fewer are read again in less time than a comparison of two revisions takes.
constexpr uint64_t kMinKeptPageBytes = 2 * kMiB;

// For an open node. An unlinked file and a moved append are clean without a revision of their own,
// a commit that timed out may have applied without a record here, and a revoked mapping can still change pages.
bool has_only_pages_of_head(KernelInode& node, const InodeState& state) {
  const overlay::FileState file = state.open.file->get_state();
  return !node.has_unknown_kernel_size() && !file.is_dirty && !file.is_unlinked &&
         state.open.file->get_committed_sequence() == state.inode.head.sequence &&
         file.size == state.inode.head.revision.size &&
         !node.get_handles().may_have_revoked_mapping(node.get_handles().get_generation());
}

}  // namespace

InodeTable::InodeTable(const Inode& root, const Options& options, Clock& clock,
                       std::function<uint64_t()> get_format_version)
    : table_{options.cache_timeout, clock, std::move(get_format_version)} {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.create_node(KernelInodeKind::kInode, root);
  table_.access_state(*node).lookup_count = UINT64_MAX;
  table_.index.make_current(node);
}

void InodeTable::restore_nodes(const std::map<KernelInodeId, RestoredNode>& nodes, KernelInodeId first_node_id) {
  MutexLock lock(table_.mutex);
  for (const auto& [node_id, restored] : nodes) {
    table_.index.skip_to_node_id(node_id);
    const KernelInodePointer node = table_.index.create_node(KernelInodeKind::kInode, restored.inode);
    table_.access_state(*node).lookup_count = INT64_MAX;
    if (!restored.is_superseded && !table_.index.find_current_node(restored.inode.id)) table_.index.make_current(node);
  }
  table_.index.skip_to_node_id(first_node_id);
}

size_t InodeTable::count_nodes() {
  MutexLock lock(table_.mutex);
  return table_.index.get_nodes().size();
}

bool InodeTable::has_node(KernelInodeId id) {
  MutexLock lock(table_.mutex);
  return table_.index.find_node(id) != nullptr;
}

KernelInodePointer InodeTable::get_node(KernelInodeId id) {
  MutexLock lock(table_.mutex);
  KernelInodePointer node = table_.index.find_node(id);
  CHECK(node != nullptr);
  return node;
}

KernelInodePointer InodeTable::find_current_node(InodeId id) {
  MutexLock lock(table_.mutex);
  return table_.index.find_current_node(id);
}

KernelInodePointer InodeTable::find_open_node(InodeId id) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.find_current_node(id);
  return node && table_.access_state(*node).open.file ? node : nullptr;
}

std::vector<KernelInodePointer> InodeTable::list_nodes() {
  std::vector<KernelInodePointer> nodes;
  MutexLock lock(table_.mutex);
  for (const auto& [id, node] : table_.index.get_nodes()) nodes.push_back(node);
  return nodes;
}

std::vector<KernelInodePointer> InodeTable::list_open_nodes() {
  std::vector<KernelInodePointer> open_nodes;
  MutexLock lock(table_.mutex);
  for (const auto& [id, node] : table_.index.get_nodes()) {
    if (table_.access_state(*node).open.file) open_nodes.push_back(node);
  }
  return open_nodes;
}

InodeState InodeTable::get_state(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.access_state(node);
}

Inode InodeTable::get_inode(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.access_state(node).inode;
}

std::shared_ptr<overlay::OpenFile> InodeTable::get_file(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.access_state(node).open.file;
}

bool InodeTable::may_have_outdated_kernel_permissions(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.access_state(node).may_have_outdated_kernel_permissions();
}

bool InodeTable::is_superseded(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return !table_.index.is_current(node);
}

bool InodeTable::has_cached_attributes(KernelInode& node, Duration max_age) {
  MutexLock lock(table_.mutex);
  return table_.get_cache_expiry(node) - table_.cache_timeout + max_age > table_.clock.now();
}

std::optional<SteadyClock::time_point> InodeTable::find_fetch_time_if_closed(KernelInode& node) {
  MutexLock lock(table_.mutex);
  const InodeState& state = table_.access_state(node);
  return state.open.file ? std::nullopt : std::optional(state.fetch_time);
}

InodeDescription InodeTable::describe_node(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.make_description(node);
}

InodeDescription InodeTable::lookup_node(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.count_lookup(node);
}

InodeDescription InodeTable::lookup_alias(const Inode& inode, SteadyClock::time_point fetch_time) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.create_node(KernelInodeKind::kInode, inode);
  table_.access_state(*node).fetch_time = fetch_time;
  table_.access_state(*node).is_alias = true;
  node->mark_kernel_cache_stale();  // The kernel may get the size of another node.
  return table_.count_lookup(*node);
}

std::optional<InodeDescription> InodeTable::lookup_open_node(KernelInodeId id) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.find_node(id);
  if (!node || !table_.access_state(*node).open.file) return std::nullopt;
  return table_.count_lookup(*node);
}

InodeDescription InodeTable::lookup_virtual_node(KernelInodeKind kind, const Inode& inode,
                                                 SteadyClock::time_point fetch_time) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.get_or_create_node(kind, inode);
  InodeState& state = table_.access_state(*node);
  if (fetch_time >= state.fetch_time) {
    state.inode = inode;
    state.fetch_time = fetch_time;
  }
  return table_.count_lookup(*node);
}

void InodeTable::forget_node(KernelInodeId id, uint64_t lookup_count) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer node = table_.index.find_node(id);
  if (!node || id == kRootKernelInodeId) return;
  table_.access_state(*node).lookup_count -= lookup_count;
  table_.index.remove_if_unused(*node);
}

bool InodeTable::try_add_reference(KernelInode& node) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  if (open.file) ++open.reference_count;
  return open.file != nullptr;
}

void InodeTable::copy_reference(KernelInode& node) {
  MutexLock lock(table_.mutex);
  CHECK(table_.access_state(node).open.reference_count > 0);
  ++table_.access_state(node).open.reference_count;
}

bool InodeTable::open_node(const KernelInodePointer& node, metadata::PinnedInode base,
                           SteadyClock::time_point fetch_time, const FileFactory& create_file) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(*node);
  if (!state.open.file) {
    if (!node->is_virtual() && base.inode.head.get_order() < state.min_base_order) return false;
    NodeIndex::update_inode(*node, base.inode, fetch_time);
    set_base(*node, base.inode);
    if (!node->has_stale_kernel_cache_) {
      state.page_head.reset();
    } else if (!state.page_head) {
      node->get_page_cache().reset();  // Each open drops the pages before it returns.
    }
    state.open.is_pinned_by_successor = base.inode.link_count == 0;
    state.open.file = create_file(node, std::move(base));
    if (state.is_unlinked && state.inode.link_count == 0) state.open.file->mark_unlinked();
    const KernelInodePointer current = table_.index.find_current_node(state.inode.id);
    if (!node->is_virtual() && (!current || !table_.access_state(*current).open.file)) table_.index.make_current(node);
  }
  ++state.open.reference_count;
  return true;
}

bool InodeTable::try_replace_base(const KernelInodePointer& node, const metadata::PinnedInode& base,
                                  const HandlePredicate& keeps_revision, const FileFactory& create_file) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(*node);
  return node->get_handles().try_replace_file(
      keeps_revision, [&]() REQUIRES(table_.mutex) -> std::shared_ptr<overlay::OpenFile> {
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
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(node);
  CHECK(state.open.reference_count > 0);
  if (--state.open.reference_count > 0) return;
  // The kernel has cached the size and pages of writes that are not the head. Revoked handles may still map them.
  if (node.has_unknown_kernel_size_) {
    node.has_stale_kernel_cache_ = true;
    // Otherwise the release of the repeated open does this.
    if (!node.get_handles().is_id_reserved()) {
      node.has_unknown_kernel_size_ = false;
      table_.index.supersede_node(node);
    }
  }
  if (state.open.file->get_state().is_dirty) node.has_stale_kernel_cache_ = true;
  state.page_head.reset();
  if (!node.is_virtual() && !state.has_had_lock_request &&
      node.get_page_cache().count_cached_bytes() >= kMinKeptPageBytes && has_only_pages_of_head(node, state)) {
    state.page_head = state.inode.head;
  }
  std::exchange(state.open, {}).file->abandon();
  // These names may lead to another file by now, and the attributes describe the base and not the head.
  for (const EntryName& name : table_.index.get_names().list_names(node, NameUse::kReading))
    *table_.index.get_names().find_binding(name) = {table_.index.find_node(node.get_id())};
  table_.node_closed.notify_all();
  table_.index.remove_if_unused(node);
}

std::optional<Inode> InodeTable::find_inode_of_pages(KernelInode& node) {
  MutexLock lock(table_.mutex);
  const InodeState& state = table_.access_state(node);
  return state.open.file && has_only_pages_of_head(node, state) ? std::optional(state.inode) : std::nullopt;
}

std::optional<metadata::Head> InodeTable::take_page_head(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return std::exchange(table_.access_state(node).page_head, std::nullopt);
}

bool InodeTable::wait_for_release(KernelInode& node, Deadline deadline) {
  MutexLock lock(table_.mutex);
  while (table_.access_state(node).open.reference_count > 0 && !node.has_active_handles()) {
    if (!table_.node_closed.wait_until(table_.mutex, deadline)) return false;
  }
  return true;
}

void InodeTable::supersede_closed_node(KernelInode& node, uint64_t open_count) {
  MutexLock lock(table_.mutex);
  const std::shared_ptr<overlay::OpenFile>& file = table_.access_state(node).open.file;
  if (!file || file->get_state().is_dirty || node.has_active_handles()) return;
  if (node.get_handles().get_open_count() == open_count) table_.index.supersede_node(node);
}

void InodeTable::supersede_read_node(KernelInode& node) {
  MutexLock lock(table_.mutex);
  const std::shared_ptr<overlay::OpenFile>& file = table_.access_state(node).open.file;
  if (file && !file->get_state().is_dirty && !node.is_locked()) table_.index.supersede_node(node);
}

void InodeTable::record_fetch(KernelInode& node, const std::optional<Inode>& inode,
                              SteadyClock::time_point fetch_time) {
  MutexLock lock(table_.mutex);
  table_.record_fetch(node, inode, fetch_time);
}

void InodeTable::extend_attributes(KernelInode& node) {
  MutexLock lock(table_.mutex);
  table_.access_state(node).extension_time = table_.clock.now();
}

void InodeTable::expire_cached_names() {
  MutexLock lock(table_.mutex);
  table_.access_state(*table_.index.find_node(kRootKernelInodeId)).lock_time = table_.clock.now();
}

void InodeTable::add_truncating_thread(KernelInode& node, ThreadId thread_id) {
  constexpr size_t kMaxThreadCount = 256;  // The oldest makes room, since it has had the most time to finish.
  MutexLock lock(table_.mutex);
  std::vector<ThreadId>& thread_ids = table_.access_state(node).truncating_thread_ids;
  std::erase(thread_ids, thread_id);
  if (thread_ids.size() == kMaxThreadCount) thread_ids.erase(thread_ids.begin());
  thread_ids.push_back(thread_id);
}

std::vector<ThreadId> InodeTable::list_truncating_threads(KernelInode& node) {
  MutexLock lock(table_.mutex);
  return table_.access_state(node).truncating_thread_ids;
}

void InodeTable::remove_truncating_threads(KernelInode& node, std::span<const ThreadId> thread_ids) {
  MutexLock lock(table_.mutex);
  std::erase_if(table_.access_state(node).truncating_thread_ids,
                [&](ThreadId thread_id) { return std::ranges::contains(thread_ids, thread_id); });
}

Status InodeTable::record_attribute_change(KernelInode& node, const metadata::AttributeChange& change,
                                           Result<Inode> inode) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(node);
  Inode changed = state.inode;
  if (has_error_code(inode, ErrorCode::kNotFound)) {
    // A removed file changes only here.
    TRY(metadata::apply_attribute_change(changed, change));
    changed.ctime = get_wall_time();
  } else if (TRY(inode).id == state.inode.id) {
    changed = *inode;
  } else {
    metadata::AttributeChange other_change = change;
    other_change.extended_attribute.reset();
    TRY(metadata::apply_attribute_change(changed, other_change));
    changed.extended_attributes = inode->extended_attributes;
    changed.ctime = inode->ctime;
  }
  NodeIndex::update_inode(node, changed, table_.clock.now());
  if (inode) table_.index.update_view_directories(*inode, table_.clock.now());
  table_.record_change(state.inode.id);
  if (inode) table_.record_change(inode->id);
  if (state.open.file && (change.permissions || change.uid || change.gid)) {
    state.open.locally_set_permissions = changed.get_permissions();
  }
  if (change.mtime) state.inode.mtime = *change.mtime;
  if (change.mtime && state.open.file) state.open.file->set_mtime(*change.mtime, change.has_explicit_time);
  return {};
}

void InodeTable::record_commit(const KernelInodePointer& node, const metadata::CommitRequest& request,
                               const Result<metadata::CommitResult>& result) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(*node);
  if (!state.open.file) return;
  if (has_error_code(result, ErrorCode::kStale) && state.is_unlinked) state.open.file->mark_unlinked();
  state.open.conflict_policy = choose_conflict_policy(state.inode.policy, state.open.conflict_policy);
  if (!result) return;
  state.open.is_truncating_creation = false;
  size_t& truncation_count = state.open.unflushed_truncation_count;
  if (!request.is_rewrite) truncation_count = 0;
  if (truncation_count > 0 && request.kind != metadata::CommitKind::kBackground) --truncation_count;
  if (result->inode_id != state.inode.id) table_.index.move_to_inode(node, result->inode_id);
  // The open file does not have the contents of a moved append, so it stays behind the head.
  if (!request.is_moved_append) {
    state.inode.head = {.revision = request.revision, .sequence = result->sequence, .is_synced = result->is_synced};
  }
  state.min_base_order = result->sequence;
  ++access_base_version(result->inode_id);
  state.inode.mtime = request.mtime;
  state.inode.ctime = std::max(state.inode.ctime, result->ctime);
  table_.record_change(result->inode_id);
}

KernelInodePointer InodeTable::record_publication(const Inode& inode) {
  MutexLock lock(table_.mutex);
  ++access_base_version(inode.id);
  table_.record_change(inode.id);
  KernelInodePointer node = table_.index.find_current_node(inode.id);
  if (!node) return nullptr;
  InodeState& state = table_.access_state(*node);
  state.min_base_order = std::max(state.min_base_order, inode.head.get_order());
  NodeIndex::update_inode(*node, inode, state.fetch_time);
  return node;
}

void InodeTable::record_writable_open(KernelInode& node, bool is_first) {
  MutexLock lock(table_.mutex);
  InodeState& state = table_.access_state(node);
  if (is_first) {
    const std::vector<EntryName> names = table_.index.get_names().list_names(node, NameUse::kWriting);
    state.open.opened_name = names.size() == 1 ? names.front() : state.last_name;
    state.open.conflict_policy = metadata::ConflictPolicy::kReplace;
    state.open.is_truncating_creation = false;
    state.open.unflushed_truncation_count = 0;
  }
  state.open.conflict_policy = choose_conflict_policy(state.inode.policy, state.open.conflict_policy);
}

void InodeTable::record_truncating_creation(KernelInode& node) {
  MutexLock lock(table_.mutex);
  table_.access_state(node).open.is_truncating_creation = true;
  ++table_.access_state(node).open.unflushed_truncation_count;
}

void InodeTable::record_truncation_to_zero(KernelInode& node) {
  MutexLock lock(table_.mutex);
  ++table_.access_state(node).open.unflushed_truncation_count;
}

void InodeTable::mark_base_synced(KernelInode& node, etcd::Sequence sequence) {
  MutexLock lock(table_.mutex);
  metadata::Head& head = table_.access_state(node).inode.head;
  head.is_synced |= head.sequence == sequence;
}

// A lookup may have seen a later head than `base`, which was pinned before it.
void InodeTable::set_base(KernelInode& node, const Inode& base) {
  InodeState& state = table_.access_state(node);
  state.open.is_truncating_creation = false;
  state.open.unflushed_truncation_count = 0;
  if (base.head.get_order() != state.inode.head.get_order()) {
    node.has_stale_kernel_cache_ = true;
    state.inode.mtime = base.mtime;
  }
  state.inode.head = base.head;
  if (std::exchange(state.is_min_base_foreign, false) || base.head.get_order() != state.min_base_order) {
    state.foreign_base_time = table_.clock.now();
  }
  state.min_base_order = base.head.get_order();
  ++access_base_version(base.id);
}

}  // namespace sparsefs::vfs
