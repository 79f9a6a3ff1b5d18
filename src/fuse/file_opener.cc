#include "fuse/file_opener.h"

#include <sys/stat.h>

#include "fuse/caller.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kRetryTimeout{2000};
constexpr Duration kReleaseWait{250};

std::unexpected<Error> make_outdated_error() { return make_error(ErrorCode::kStale, "the node is outdated"); }

}  // namespace

FileOpener::FileOpener(InodeTable& nodes, FileCommitter& committer, metadata::Namespace& directory_tree,
                       metadata::Session& session, overlay::Overlay& overlay, Duration io_timeout,
                       std::stop_token stop_token)
    : committer_(committer),
      nodes_(nodes),
      directory_tree_(directory_tree),
      session_(session),
      overlay_(overlay),
      io_timeout_(io_timeout),
      stop_token_(std::move(stop_token)),
      retry_expirer_([this](const std::stop_token& token) { expire_retries(token); }) {}

CallContext FileOpener::make_context() const { return {make_deadline(io_timeout_), Priority::kCommit, stop_token_}; }

Status FileOpener::open_node(const KernelInodePointer& node, overlay::WriterId thread_id, bool is_for_writing) {
  static auto& open_time = get_latency_histogram("open_seconds", "Time to open a file");
  const ScopedTimer timer(open_time);
  if (node->kind == KernelInodeKind::kRevisionFile) return open_revision(node);
  const std::optional<Retry> retry = take_retry(thread_id, *node);
  if (retry && retry->reserved_node == node) {
    MutexLock lock(nodes_.mutex);
    auto& names = node->open.names;
    if (is_for_writing) std::ranges::stable_partition(names, std::bind_front(std::equal_to(), retry->reserved_name));
    return {};
  }
  if (retry && retry->reserved_node) committer_.remove_handle(retry->reserved_node, false);
  wait_for_pending_release(*node);
  if (is_for_writing) displace_if_removed(*node, thread_id);
  // A retry without a lookup comes through /proc/PID/fd, and has no name.
  Status status = retry ? Status{} : check_name_is_known(*node, is_for_writing);
  if (status) status = check_listed_names(*node);
  if (status) status = try_open_node(node);
  if (has_error_code(status, ErrorCode::kStale)) {
    MutexLock lock(nodes_.mutex);
    Retry& next = retries_[make_retry_key(thread_id, node->last_name)];
    next.expiry = make_deadline(kRetryTimeout);
    ++next.caller_count;
  }
  return status;
}

Status FileOpener::check_name_is_known(const KernelInode& node, bool is_for_writing) {
  MutexLock lock(nodes_.mutex);
  const bool is_other_name = node.file && !node.names.empty() && !node.names.contains(node.open.get_name());
  if ((node.names.size() > 1 || is_other_name) && (is_for_writing || !node.file)) return make_outdated_error();
  return {};
}

Status FileOpener::try_open_node(const KernelInodePointer& node) {
  metadata::InodeId inode_id = 0;
  std::vector<metadata::EntryName> names;
  {
    MutexLock lock(nodes_.mutex);
    if (node->file && !node->open.is_displaced) {
      add_handle(node, {});
      return {};
    }
    if (node->is_outdated || node->names.empty()) return make_outdated_error();
    inode_id = node->inode.id;
    names = {*node->names.begin()};
  }
  const auto fetch_time = SteadyClock::now();
  auto base = session_.pin_head(inode_id, names, make_context());

  MutexLock lock(nodes_.mutex);
  if (node->file) {
    add_handle(node, {});
    return {};
  }
  if (has_error_code(base, ErrorCode::kStale)) nodes_.remove_names(*node);
  if (!base) return std::unexpected(base.error());
  nodes_.update_inode(*node, base->inode, fetch_time);
  if (node->is_outdated || node->inode.head.sequence != base->inode.head.sequence) return make_outdated_error();
  add_handle(node, std::move(*base));
  return {};
}

Status FileOpener::open_revision(const KernelInodePointer& node) {
  metadata::Inode inode;
  {
    MutexLock lock(nodes_.mutex);
    if (node->file) {
      add_handle(node, {});
      return {};
    }
    inode = node->inode;
  }
  metadata::PinnedInode base = TRY(session_.pin_history(inode.id, inode.head.sequence, make_context()));
  MutexLock lock(nodes_.mutex);
  add_handle(node, std::move(base));
  return {};
}

Result<KernelInodePointer> FileOpener::open_name(const metadata::EntryName& name,
                                                 std::optional<metadata::Inode> known) {
  const CallContext context = make_context();
  while (!context.is_expired()) {
    {
      MutexLock lock(nodes_.mutex);
      if (KernelInodePointer node = nodes_.find_open_node(name)) {
        add_handle(node, {});
        return node;
      }
    }
    if (!known) known = TRY(directory_tree_.lookup(name, context));
    if (!S_ISREG(known->mode)) return make_error(ErrorCode::kIsDirectory, "not a regular file");
    const auto fetch_time = SteadyClock::now();
    auto base = session_.pin_head(std::exchange(known, {})->id, {&name, 1}, context);
    if (has_error_code(base, ErrorCode::kStale)) continue;
    if (!base) return std::unexpected(base.error());

    MutexLock lock(nodes_.mutex);
    KernelInodePointer node = nodes_.bind_name(name, base->inode, fetch_time);
    if (node->file || node->inode.head.sequence == base->inode.head.sequence) {
      nodes_.add_name(node, name, true);
      add_handle(node, std::move(*base));
      return node;
    }
    nodes_.remove_if_unused(*node);
  }
  return make_error(ErrorCode::kUnavailable, "the name kept changing for io_timeout = {}", io_timeout_);
}

// close() returns before the kernel sends RELEASE, so a prompt reopen can overtake it and keep an old base for ever.
void FileOpener::wait_for_pending_release(KernelInode& node) {
  metadata::EntryName name;
  etcd::Sequence sequence = 0;
  metadata::InodeId inode_id = 0;
  {
    MutexLock lock(nodes_.mutex);
    if (node.open.handle_count == 0 || node.active_handle_count > 0 || node.open.names.empty()) return;
    std::tie(name, sequence, inode_id) = std::tuple(node.open.get_name(), node.inode.head.sequence, node.inode.id);
  }
  const auto current = directory_tree_.lookup(name, make_context().with_timeout(kRetryTimeout));
  if (current && current->id == inode_id && current->head.sequence <= sequence) return;
  Deadline deadline = make_deadline(kReleaseWait);
  MutexLock lock(nodes_.mutex);
  while (node.open.handle_count > 0 && node.active_handle_count == 0) {
    // A reservation is no handle of the application, so the wait lasts until it is taken over or has expired.
    const bool is_reserved =
        std::ranges::any_of(retries_, [&](const auto& entry) { return entry.second.reserved_node.get() == &node; });
    const bool has_timed_out = !nodes_.node_closed.wait_until(nodes_.mutex, deadline);
    if (has_timed_out && !is_reserved) return;
    if (is_reserved) deadline = make_deadline(kReleaseWait);
  }
}

// The open may have come through a name that was only looked up while the file was open, and is cached since.
Status FileOpener::check_listed_names(KernelInode& node) {
  std::vector<metadata::EntryName> listed_names;
  metadata::InodeId inode_id = 0;
  {
    MutexLock lock(nodes_.mutex);
    if (!node.file) return {};
    std::ranges::copy_if(node.names, std::back_inserter(listed_names),
                         [&](const metadata::EntryName& name) { return !node.open.has_name(name); });
    inode_id = node.inode.id;
  }
  Status status;
  for (const metadata::EntryName& name : listed_names) {
    const auto inode = directory_tree_.lookup(name, make_context());
    if (!inode && inode.error().code != ErrorCode::kNotFound) return std::unexpected(inode.error());
    if (inode && inode->id == inode_id) continue;
    MutexLock lock(nodes_.mutex);
    if (node.names.contains(name) && !node.open.has_name(name)) nodes_.remove_name(name);
    status = make_outdated_error();
  }
  return status;
}

// A name keeps resolving to an open file that another host removed, except for O_CREAT, which makes a new file.
void FileOpener::displace_if_removed(KernelInode& node, overlay::WriterId thread_id) {
  metadata::EntryName name;
  metadata::InodeId inode_id = 0;
  {
    MutexLock lock(nodes_.mutex);
    if (node.open.names.empty()) return;
    name = node.open.get_name();
    inode_id = node.inode.id;
  }
  const CallContext context = make_context().with_timeout(kCacheTimeout);
  if (!has_error_code(directory_tree_.lookup(name, context), ErrorCode::kNotFound) ||
      !has_error_code(directory_tree_.get_inode(inode_id, context), ErrorCode::kNotFound) ||
      !may_be_creating(thread_id)) {
    return;
  }
  MutexLock lock(nodes_.mutex);
  nodes_.remove_names(node);
  node.open.is_displaced = node.file != nullptr;
}

void FileOpener::add_handle(const KernelInodePointer& node, metadata::PinnedInode base) {
  if (!node->file) {
    node->file = overlay_.open_file(std::move(base), committer_.make_commit_function(node));
    if (node->open.names.empty()) node->open.names.assign(node->names.begin(), node->names.end());
    if (node->is_unlinked && node->inode.link_count == 0) node->file->mark_unlinked();
  }
  ++node->open.handle_count;
}

FileOpener::RetryKey FileOpener::make_retry_key(overlay::WriterId thread_id, const metadata::EntryName& name) {
  return {thread_id, thread_id == overlay::kUnknownWriter ? name : metadata::EntryName{}};
}

std::optional<FileOpener::Retry> FileOpener::take_retry(overlay::WriterId thread_id, const KernelInode& node) {
  MutexLock lock(nodes_.mutex);
  const auto found = retries_.find(make_retry_key(thread_id, node.last_name));
  if (found == retries_.end()) return std::nullopt;
  Retry& retry = found->second;
  if (--retry.caller_count == 0) return std::move(retries_.extract(found).mapped());
  if (retry.reserved_node) add_handle(retry.reserved_node, {});
  return retry;
}

bool FileOpener::is_retrying_open(overlay::WriterId thread_id, const metadata::EntryName& name) {
  MutexLock lock(nodes_.mutex);
  return retries_.contains(make_retry_key(thread_id, name));
}

void FileOpener::reserve_for_retry(overlay::WriterId thread_id, const metadata::EntryName& name,
                                   KernelInodePointer node) {
  {
    MutexLock lock(nodes_.mutex);
    if (const auto found = retries_.find(make_retry_key(thread_id, name)); found != retries_.end()) {
      Retry& retry = found->second;
      retry.reserved_name = name;
      retry.expiry = make_deadline(kRetryTimeout);
      std::swap(retry.reserved_node, node);
      if (!retry.reserved_node) retries_.erase(found);
    }
  }
  if (node) committer_.remove_handle(node, false);
}

// A retry does not reach the open if its thread is killed, or if the new file's permissions refuse it.
void FileOpener::expire_retries(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kRetryTimeout / 8, stop_token)) {
    std::vector<KernelInodePointer> released_nodes;
    {
      MutexLock lock(nodes_.mutex);
      std::erase_if(retries_, [&](const auto& entry) {
        const bool is_expired = SteadyClock::now() >= entry.second.expiry;
        if (is_expired && entry.second.reserved_node) released_nodes.push_back(entry.second.reserved_node);
        return is_expired;
      });
    }
    for (const KernelInodePointer& node : released_nodes) committer_.remove_handle(node, false);
  }
}

}  // namespace sparsefs::fuse
