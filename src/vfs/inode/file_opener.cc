#include "vfs/inode/file_opener.h"

#include <thread>

#include "base/metrics.h"
#include "vfs/flush/policy_rules.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/page_refresher.h"
#include "vfs/names/permission_checker.h"

namespace sparsefs::vfs {
namespace {

prometheus::Histogram& get_open_histogram() {
  static auto& open_time = get_latency_histogram("open_seconds", "Time to open a file");
  return open_time;
}

NameUse get_name_use(int open_flags) { return is_open_for_writing(open_flags) ? NameUse::kWriting : NameUse::kReading; }

bool is_access_revoked(const InodeState& state, int open_flags, const PermissionChecker& checker) {
  constexpr int kExecutionFlag = 0x20;  // The kernel's __FMODE_EXEC.
  if (!state.may_have_outdated_kernel_permissions()) return false;
  const metadata::Permissions permissions = state.inode.get_permissions();
  const uint32_t read_bit = (open_flags & kExecutionFlag) != 0 ? S_IXOTH : S_IROTH;
  return !checker.has_access(permissions, ((open_flags & O_ACCMODE) != O_WRONLY ? read_bit : 0) |
                                              (is_open_for_writing(open_flags) ? S_IWOTH : 0));
}

bool may_have_changes(KernelInode& node, overlay::OpenFile* file) {
  return (file != nullptr && file->get_state().is_dirty) || node.get_handles().has_handle([](const FileHandle& handle) {
    return handle.is_mappable() && handle.has_read_pages();
  });
}

// Whether another node of the file keeps a writer or changes for `timeout`, which covers a pending RELEASE.
bool has_writer_elsewhere(InodeTable& inodes, KernelInode& node, Duration timeout) {
  constexpr Duration kPollInterval{1};
  const auto is_writable = [](const FileHandle& handle) { return is_open_for_writing(handle.get_open_flags()); };
  for (const Deadline deadline = make_deadline(timeout); true; std::this_thread::sleep_for(kPollInterval)) {
    const KernelInodePointer current = inodes.find_open_node(inodes.get_inode(node).id);
    if (!current || current.get() == &node) return false;
    if (!current->get_handles().has_handle(is_writable) && !may_have_changes(*current, inodes.get_file(*current).get()))
      return false;
    if (SteadyClock::now() >= deadline) return true;
  }
}

}  // namespace

FileOpener::FileOpener(const Environment& environment, InodeTable& inodes, LookupHistory& lookups,
                       PathPrefetcher& prefetcher, CommitRouter& commits, SnapshotView& snapshots)
    : environment_(environment),
      options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      kernel_cache_(environment.services.kernel_cache),
      barrier_(environment.services.barrier),
      processes_(environment.services.processes),
      inodes_(inodes),
      lookups_(lookups),
      prefetcher_(prefetcher),
      snapshots_(snapshots),
      create_file_([&overlay = environment.services.overlay, &commits](const KernelInodePointer& node,
                                                                       metadata::PinnedInode base) {
        return overlay.open_file(std::move(base), commits.make_commit_function(node));
      }) {}

Result<OpenedNode> FileOpener::open_node(const KernelInodePointer& node, CacheGeneration generation, int open_flags,
                                         const Caller& caller) {
  const ScopedTimer timer(get_open_histogram());
  if (has_fixed_sequence(node->get_kind())) {
    if (is_snapshot_kind(node->get_kind()))
      TRY(snapshots_.check_present_access(inodes_.get_inode(*node), S_IROTH, caller));
    OpenedNode opened{node};
    TRY(open_revision(node, make_context(caller)));
    return opened;
  }
  if (is_open_for_writing(open_flags)) node->get_handles().retire_revoked_mappings();
  OpenedNode opened = TRY(open_by_path(node, generation, open_flags, caller));
  const Status status = refresh_kernel_cache(*node, is_open_for_writing(open_flags), make_context(caller));
  if (status) {
    wait_for_truncations(*node, caller);
    return opened;
  }
  inodes_.remove_reference(*node);
  if (has_error_code(status, ErrorCode::kStale)) lookups_.add_retry(caller.thread_id, node->get_id());
  return std::unexpected(status.error());
}

Result<OpenedNode> FileOpener::open_for_truncation(const KernelInodePointer& node, CacheGeneration generation,
                                                   const Caller& caller) {
  OpenedNode opened = TRY(open_by_path(node, generation, O_WRONLY, caller));
  inodes_.take_page_head(*node);  // The file changes without a refresh.
  return opened;
}

Result<OpenedNode> FileOpener::open_created_node(const KernelInodePointer& node, const EntryName& name, int open_flags,
                                                 const metadata::PinnedInode& created, const Caller& caller) {
  OpenedNode opened{node};
  if (is_open_for_writing(open_flags)) node->get_handles().retire_revoked_mappings();
  opened.pending_open.try_join_generation(std::nullopt, is_open_for_writing(open_flags));
  const bool is_pinned = created.pin && created.inode.id == inodes_.get_inode(*node).id;
  if (!is_pinned || !inodes_.open_node(node, created, {}, create_file_)) TRY(open_head(node, make_context(caller)));
  inodes_.take_page_head(*node);  // drop_stale_pages() drops them all.
  node->is_size_change_pending_ = node->was_size_withheld_ = false;
  if (is_open_for_writing(open_flags)) record_writer(*node, caller, /*is_after_removal=*/false);
  inodes_.get_names().record_open(*node, name, get_name_use(open_flags), /*replacement_id=*/std::nullopt);
  return opened;
}

// The kernel holds the directory's lock, which the barrier of another open's refresh may need, so this waits for none.
void FileOpener::drop_stale_pages(KernelInode& node) {
  if (node.has_stale_kernel_cache_) kernel_cache_.invalidate_pages(node, kWholeFile);
}

Result<bool> FileOpener::try_move_to_head(const KernelInodePointer& node, const HandlePredicate& keeps_revision,
                                          const Caller& caller) {
  const CallContext context = make_context(caller);
  const metadata::PinnedInode head = TRY(session_.pin_head(inodes_.get_inode(*node).id, {}, context));
  auto ownership = TRY(node->refresh_mutex_.lock(context));
  const TimedMutexLock refresh_lock(node->refresh_mutex_, std::move(ownership));
  const bool was_size_change_pending = node->is_size_change_pending_.exchange(true);
  if (!inodes_.try_replace_base(node, head, keeps_revision, create_file_)) {
    node->is_size_change_pending_ = was_size_change_pending;
    return false;
  }
  std::ignore = replace_pages_and_size(*node, /*is_for_writing=*/true, context);  // Appends do not need the size then.
  wait_for_truncations(*node, caller);
  return true;
}

// A bind mount of the file and /proc/PID/fd lead to the node without a lookup, in the repeated open too.
Result<OpenedNode> FileOpener::open_by_path(const KernelInodePointer& node, CacheGeneration generation, int open_flags,
                                            const Caller& caller) {
  const CallContext context = make_context(caller);
  const auto request_retry = [&](std::string_view reason) {
    lookups_.add_retry(caller.thread_id, node->get_id());
    return make_error(ErrorCode::kStale, "{}", reason);
  };
  std::optional<LookupHistory::Record> lookup =
      lookups_.take_record(caller.thread_id, node->get_id(), inodes_.get_inode(*node).id);
  const auto prefetched = prefetcher_.take_head(caller.thread_id, inodes_.get_inode(*node).id);
  // The kernel will not repeat this open again. Its lookup has no pin if it returned another file than it had read.
  const bool may_read_replaced_file =
      lookup && !is_open_for_writing(open_flags) && lookups_.is_retrying(caller.thread_id);
  const bool is_retry = lookups_.finish_retry(caller.thread_id, node->get_id());
  const bool has_no_name = is_retry && !lookup;
  const bool is_retired = generation != node->get_handles().get_generation();
  if (is_retired && !is_retry) return request_retry("the cache generation is retired");
  // With `visibility=open` each commit can supersede a node, and the kernel repeats an open only once.
  const bool may_be_superseded = has_no_name || (is_retry && has_open_visibility(inodes_.get_inode(*node).policy));
  if (!may_be_superseded && inodes_.is_superseded(*node)) return request_retry("the kernel inode is superseded");
  // A name keeps resolving to an open file that another host removed, except for O_CREAT, which makes a new file.
  // If the flags are hidden, a file with unsynced changes keeps the name, without which they could not be committed.
  if (lookup && lookup->is_name_unused && is_open_for_writing(open_flags) &&
      processes_.is_creating(caller.thread_id).value_or(!may_have_changes(*node, inodes_.get_file(*node).get()))) {
    inodes_.get_names().unbind_node(*node);
    return request_retry("the file was removed");
  }
  // Two nodes cannot share an open file, so the commits of each would drop the other's.
  const bool is_unnamed_writer =
      has_no_name && is_open_for_writing(open_flags) && !has_open_visibility(inodes_.get_inode(*node).policy);
  if (is_unnamed_writer && has_writer_elsewhere(inodes_, *node, options_.release_timeout))
    return make_error(ErrorCode::kStale, "the file has a writer in another kernel inode");
  if (!lookup) wait_for_pending_release(*node, context);

  OpenedNode opened{node};
  if (!opened.pending_open.try_join_generation(generation, is_open_for_writing(open_flags))) {
    constexpr std::string_view kReason = "the file has a writer in another cache generation";
    return is_retry ? make_error(ErrorCode::kStale, "{}", kReason) : request_retry(kReason);
  }
  if (is_retired) inodes_.take_page_head(*node);  // It describes the pages of another generation.
  if (is_retired && is_open_for_writing(open_flags)) node->has_stale_kernel_cache_ = true;
  const bool is_open = prefetched && inodes_.open_node(node, prefetched->head, prefetched->fetch_time, create_file_);
  Status status = is_open ? Status() : open_head(node, context);
  if (has_error_code(status, ErrorCode::kStale)) {
    if (lookup && lookup->pinned_head && inodes_.open_node(node, *lookup->pinned_head, {}, create_file_)) {
      status = {};
    } else if (has_no_name || may_read_replaced_file) {
      status = open_replaced_file(node, caller, context);
    } else {
      return request_retry(status.error().message);
    }
  }
  TRY(status);
  // Another lookup may have superseded it before this open was counted. One host must not have a file open twice.
  if (!may_be_superseded && inodes_.is_superseded(*node)) {
    inodes_.remove_reference(*node);
    return request_retry("the kernel inode was superseded during the open");
  }
  const InodeState state = inodes_.get_state(*node);
  if (is_access_revoked(state, open_flags, {processes_, caller})) {
    inodes_.remove_reference(*node);
    return make_error(ErrorCode::kPermissionDenied, "the present mode of inode {} refuses uid {}", state.inode.id,
                      caller.uid);
  }
  if (is_open_for_writing(open_flags) && state.open.is_pinned_by_successor) {
    inodes_.remove_reference(*node);
    return make_error(ErrorCode::kStale, "the file was replaced, and can only be read");
  }
  if (is_unnamed_writer && inodes_.find_open_node(state.inode.id)) inodes_.get_locks().make_written_node_current(node);
  if (is_open_for_writing(open_flags)) record_writer(*node, caller, lookup && lookup->is_removed);
  inodes_.get_names().record_open(*node, lookup ? std::optional(lookup->name) : std::nullopt, get_name_use(open_flags),
                                  lookup && lookup->is_removed ? std::optional(lookup->replacement_id) : std::nullopt);
  return opened;
}

void FileOpener::record_writer(KernelInode& node, const Caller& caller, bool is_after_removal) {
  std::vector<uint32_t> group_ids;
  if (caller.uid != 0) group_ids = processes_.list_groups(caller.thread_id);
  group_ids.push_back(caller.gid);
  inodes_.get_names().record_writer(node, caller.uid, std::move(group_ids), is_after_removal);
}

Status FileOpener::open_head(const KernelInodePointer& node, const CallContext& context) {
  while (!inodes_.try_add_reference(*node)) {
    const auto fetch_time = clock_.now();
    auto head = session_.pin_head(inodes_.get_inode(*node).id, {}, context);
    if (!head) return inodes_.try_add_reference(*node) ? Status() : std::unexpected(head.error());
    if (inodes_.open_node(node, *std::move(head), fetch_time, create_file_)) break;
  }
  return {};
}

Status FileOpener::open_revision(const KernelInodePointer& node, const CallContext& context) {
  if (inodes_.try_add_reference(*node)) return {};
  Inode inode = inodes_.get_inode(*node);
  metadata::PinnedInode base =
      TRY(is_snapshot_kind(node->get_kind()) ? snapshots_.pin_file(inode, context)
                                             : session_.pin_history(inode.id, inode.head.sequence, context));
  inode.head.revision = base.inode.head.revision;  // Compaction may have replaced the tree that the lookup saw.
  base.inode = std::move(inode);
  inodes_.open_node(node, std::move(base), {}, create_file_);
  return {};
}

// A rename over a file keeps its revisions in the history of the file that has its name.
Status FileOpener::open_replaced_file(const KernelInodePointer& node, const Caller& caller,
                                      const CallContext& context) {
  const InodeState state = inodes_.get_state(*node);
  const auto pin_last_head = [&](InodeId successor_id) -> Result<metadata::PinnedInode> {
    for (const metadata::HistoryEntry& entry : TRY(directory_tree_.list_history(successor_id, context))) {
      if (entry.inode_id != state.inode.id || !entry.was_head) continue;
      // The kernel has checked the last mode that this host saw, which may predate this revision.
      if (entry.permissions && !PermissionChecker(processes_, caller).has_access(*entry.permissions, S_IROTH)) {
        return make_error(ErrorCode::kPermissionDenied, "uid {} may not read the replaced inode {}", caller.uid,
                          state.inode.id);
      }
      return session_.pin_history(successor_id, entry.head.sequence, context);
    }
    return make_error(ErrorCode::kNotFound, "no revision of inode {} is retained", state.inode.id);
  };
  // The history passes on whenever the successor is replaced in turn.
  const auto pin_through_name = [&]() -> Result<metadata::PinnedInode> {
    for (InodeId successor_id = TRY(directory_tree_.lookup(state.last_name, context)).id;;) {
      auto head = pin_last_head(successor_id);
      if (!has_error_code(head, ErrorCode::kStale) && !has_error_code(head, ErrorCode::kNotFound)) return head;
      const InodeId next_id = TRY(directory_tree_.lookup(state.last_name, context)).id;
      if (std::exchange(successor_id, next_id) == next_id) return head;
    }
  };
  auto last_head = pin_through_name();
  if (has_error_code(last_head, ErrorCode::kNotFound)) return make_error(ErrorCode::kStale, "the file was removed");
  metadata::PinnedInode base{TRY(last_head).pin, state.inode};
  base.inode.head = last_head->inode.head;
  base.inode.link_count = 0;
  inodes_.get_names().unbind_node(*node);
  if (inodes_.open_node(node, std::move(base), clock_.now(), create_file_)) return {};
  return make_error(ErrorCode::kStale, "the last revision of the removed file is no longer retained");
}

// close() returns before the kernel sends RELEASE, so a prompt reopen can overtake it and keep an old base for ever.
// For an open by name, the lookup has waited already.
void FileOpener::wait_for_pending_release(KernelInode& node, const CallContext& context) {
  const InodeState state = inodes_.get_state(node);
  if (!state.open.file || node.has_active_handles()) return;
  const auto current = directory_tree_.get_inode(state.inode.id, context.with_timeout(options_.cache_timeout));
  if (current && current->head.get_order() > state.inode.head.get_order()) {
    inodes_.wait_for_release(node, make_deadline(options_.release_timeout));
  }
}

// No open returns before the refresh is complete, so nothing uses the old pages or the old size.
Status FileOpener::refresh_kernel_cache(KernelInode& node, bool is_for_writing, const CallContext& context) {
  if (!node.has_stale_kernel_cache_) return {};
  auto ownership = TRY(node.refresh_mutex_.lock(context));
  const TimedMutexLock refresh_lock(node.refresh_mutex_, std::move(ownership));
  if (!node.has_stale_kernel_cache_) return {};
  return replace_pages_and_size(node, is_for_writing, context);
}

// After the refresh, the kernel ignores the replies that it has not applied yet, and a running truncation finds no
// page.
void FileOpener::wait_for_truncations(KernelInode& node, const Caller& caller) {
  const std::vector<ThreadId> thread_ids = inodes_.list_truncating_threads(node);
  if (thread_ids.empty()) return;
  wait_for_preempted_threads(thread_ids, std::bind_front(&ProcessInspector::get_cpu_time_if_runnable, &processes_),
                             make_context(caller).with_timeout(options_.tail_reader_timeout));
  if (!caller.stop_token.stop_requested()) inodes_.remove_truncating_threads(node, thread_ids);
}

// The invalidation makes the kernel ignore the replies that are in flight with the old size, except for that of a
// SETATTR. It does not correct the size that O_APPEND uses.
Status FileOpener::replace_pages_and_size(KernelInode& node, bool is_for_writing, const CallContext& context) {
  node.get_page_cache().end_shrink();  // No page read may wait for the size, which follows the invalidation.
  drop_outdated_pages(environment_, inodes_, node, context);
  TRY(kernel_cache_.refresh_backing_size(node, *inodes_.get_file(node), context));
  const bool is_replaced = barrier_.replace_size(node.get_id(), context).has_value();
  node.is_size_change_pending_ = false;
  if (!is_replaced && is_for_writing) node.mark_kernel_size_unknown();
  const bool has_new_size = is_replaced || barrier_.refresh_size(node.get_id(), context);
  if (!context.stop_token.stop_requested()) inodes_.set_can_replace_sizes(has_new_size);
  // The node stays stale for a concurrent open. The kernel repeats this one, whose lookup now gives it the size.
  if (node.was_size_withheld_.exchange(false) && !has_new_size) {
    node.mark_kernel_size_unknown();
    return make_error(ErrorCode::kStale, "the barrier helper could not change the size of node {}", node.get_id());
  }
  node.has_stale_kernel_cache_ = false;
  return {};
}

}  // namespace sparsefs::vfs
