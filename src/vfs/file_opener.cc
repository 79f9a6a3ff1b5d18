#include "vfs/file_opener.h"

#include "base/metrics.h"
#include "vfs/handle.h"

namespace sparsefs::vfs {

FileOpener::FileOpener(const Environment& environment, InodeTable& inodes, OpenRetryTable& retries,
                       CommitRouter& commits)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      processes_(environment.services.processes),
      inodes_(inodes),
      retries_(retries),
      create_file_([&overlay = environment.services.overlay, &commits](const KernelInodePointer& node,
                                                                       metadata::PinnedInode base) {
        return overlay.open_file(std::move(base), commits.make_commit_function(node));
      }) {}

Status FileOpener::open_node(const KernelInodePointer& node, const Caller& caller, int open_flags) {
  static auto& open_time = get_latency_histogram("open_seconds", "Time to open a file");
  const ScopedTimer timer(open_time);
  if (node->get_kind() == KernelInodeKind::kRevisionFile) return open_revision(node);
  const bool is_for_writing = is_open_for_writing(open_flags);
  const auto retry = retries_.take_retry(caller.thread_id, inodes_.get_state(*node).last_name);
  if (retry && retry->node == node) {
    if (is_for_writing) inodes_.prefer_open_name(*node, retry->name);
    return {};
  }
  if (retry && retry->node) inodes_.remove_reference(*retry->node);
  wait_for_pending_release(*node);
  if (is_for_writing) displace_if_removed(*node, caller.thread_id);
  // A retry without a lookup comes through /proc/PID/fd, and has no name.
  Status status = retry ? Status{} : check_name_is_known(*node, is_for_writing);
  if (status) status = check_listed_names(*node);
  if (status) status = try_open_node(node);
  if (has_error_code(status, ErrorCode::kStale))
    retries_.add_retry(caller.thread_id, inodes_.get_state(*node).last_name);
  return status;
}

Result<KernelInodePointer> FileOpener::open_name(const EntryName& name, std::optional<Inode> known) {
  const CallContext context = make_context();
  while (!context.is_expired()) {
    if (KernelInodePointer node = inodes_.add_reference_by_name(name)) return node;
    if (!known) known = TRY(directory_tree_.lookup(name, context));
    if (!S_ISREG(known->mode)) return nullptr;
    const auto fetch_time = clock_.now();
    auto base = session_.pin_head(std::exchange(known, {})->id, {&name, 1}, context);
    if (has_error_code(base, ErrorCode::kStale)) continue;
    if (KernelInodePointer node = inodes_.open_name(name, TRY(std::move(base)), fetch_time, create_file_)) return node;
  }
  return make_error(ErrorCode::kUnavailable, "the name kept changing for io_timeout = {}", options_.io_timeout);
}

Status FileOpener::try_open_node(const KernelInodePointer& node) {
  if (inodes_.try_add_reference(*node)) return {};
  const InodeState state = inodes_.get_state(*node);
  if (state.is_outdated || state.names.empty()) return make_outdated_error();
  const auto fetch_time = clock_.now();
  auto base = session_.pin_head(state.inode.id, {&*state.names.begin(), 1}, make_context());
  return inodes_.open_node(node, std::move(base), fetch_time, create_file_);
}

Status FileOpener::open_revision(const KernelInodePointer& node) {
  if (inodes_.try_add_reference(*node)) return {};
  const Inode inode = inodes_.get_inode(*node);
  inodes_.open_revision(node, TRY(session_.pin_history(inode.id, inode.head.sequence, make_context())), create_file_);
  return {};
}

// close() returns before the kernel sends RELEASE, so a prompt reopen can overtake it and keep an old base for ever.
void FileOpener::wait_for_pending_release(KernelInode& node) {
  const InodeState state = inodes_.get_state(node);
  if (state.open.reference_count == 0 || node.has_active_handles() || state.open.names.empty()) return;
  const auto current =
      directory_tree_.lookup(state.open.get_name(), make_context().with_timeout(options_.open_retry_timeout));
  if (current && current->id == state.inode.id && current->head.get_order() <= state.inode.head.get_order()) return;
  // A reservation is no handle of the application, so the wait lasts until it is taken over or has expired.
  for (bool is_reserved = true; is_reserved;) {
    is_reserved = retries_.is_reserved(node);
    if (inodes_.wait_for_release(node, make_deadline(options_.release_timeout))) return;
  }
}

Status FileOpener::check_name_is_known(KernelInode& node, bool is_for_writing) {
  const InodeState state = inodes_.get_state(node);
  const bool is_other_name = state.open.file && !state.names.empty() && !state.names.contains(state.open.get_name());
  if ((state.names.size() > 1 || is_other_name) && (is_for_writing || !state.open.file)) return make_outdated_error();
  return {};
}

// The open may have come through a name that was only looked up while the file was open, and is cached since.
Status FileOpener::check_listed_names(KernelInode& node) {
  const InodeState state = inodes_.get_state(node);
  if (!state.open.file) return {};
  Status status;
  for (const EntryName& name : state.names) {
    if (state.open.has_name(name)) continue;
    const auto inode = directory_tree_.lookup(name, make_context());
    if (!inode && inode.error().code != ErrorCode::kNotFound) return std::unexpected(inode.error());
    if (inode && inode->id == state.inode.id) continue;
    inodes_.remove_listed_name(node, name);
    status = make_outdated_error();
  }
  return status;
}

// A name keeps resolving to an open file that another host removed, except for O_CREAT, which makes a new file.
void FileOpener::displace_if_removed(KernelInode& node, ThreadId thread_id) {
  const InodeState state = inodes_.get_state(node);
  if (state.open.names.empty()) return;
  const CallContext context = make_context().with_timeout(options_.cache_timeout);
  if (has_error_code(directory_tree_.lookup(state.open.get_name(), context), ErrorCode::kNotFound) &&
      has_error_code(directory_tree_.get_inode(state.inode.id, context), ErrorCode::kNotFound) &&
      processes_.may_be_creating(thread_id)) {
    inodes_.displace_node(node);
  }
}

}  // namespace sparsefs::vfs
