#include "vfs/names/directory_relocator.h"

#include <spdlog/spdlog.h>

#include "metadata/backup/snapshots.h"
#include "net/retry.h"

namespace sparsefs::vfs {
namespace {

// The lookup waits for the lock of the new parent, which the caller itself may hold.
constexpr Duration kLookupTimeout{3000};
// The directory may move again between the read of its path and the lookup.
constexpr int kMaxPathCount = 3;
// How long a caller waits for the kernel's locks if its path has no "..", or else is not known to have one.
constexpr Duration kPlainPathTimeout{100};
constexpr Duration kUnknownPathTimeout{1000};
constexpr size_t kMaxThreadCount = 1024;

}  // namespace

DirectoryRelocator::DirectoryRelocator(const Environment& environment, InodeTable& inodes)
    : directory_tree_(environment.services.directory_tree),
      barrier_(environment.services.barrier),
      processes_(environment.services.processes),
      inodes_(inodes) {}

Status DirectoryRelocator::relocate_if_moved(KernelInode& node, ThreadId thread_id, const CallContext& context) {
  if (!inodes_.get_names().has_outdated_parent(node) || barrier_.is_helper_thread(static_cast<pid_t>(thread_id)))
    return {};
  const std::optional<PathArgument> argument = processes_.read_path_argument(thread_id);
  // A rename may hold the lock itself, and has a second path.
  const bool is_rename = processes_.classify_path_call(thread_id) == PathCall::kRename;
  if (argument && ("/" + argument->path + "/").contains("/../")) {
    const auto remaining_time = std::chrono::duration_cast<Duration>(context.deadline - SteadyClock::now());
    return relocate_directory(node, is_rename ? kLookupTimeout : remaining_time, context);
  }
  std::ignore = relocate_directory(node, argument && !is_rename ? kPlainPathTimeout : kUnknownPathTimeout, context);
  return {};
}

void DirectoryRelocator::record_lookup(const KernelInodePointer& node, ThreadId thread_id) {
  if (!inodes_.get_names().has_outdated_parent(*node) || barrier_.is_helper_thread(static_cast<pid_t>(thread_id)))
    return;
  const MutexLock lock(mutex_);
  if (found_directories_.size() == kMaxThreadCount) found_directories_.clear();
  found_directories_[thread_id] = node;
}

void DirectoryRelocator::prepare_lookup(ThreadId thread_id, const CallContext& context) {
  KernelInodePointer node;
  {
    const MutexLock lock(mutex_);
    if (const auto found = found_directories_.extract(thread_id)) node = found.mapped().lock();
  }
  if (node && inodes_.get_names().has_outdated_parent(*node))
    std::ignore = relocate_directory(*node, kLookupTimeout, context);
}

Status DirectoryRelocator::relocate_directory(KernelInode& node, Duration timeout, const CallContext& context) {
  const uint64_t move_count = inodes_.get_state(node).move_count;
  Status status = resolve_new_path(node, timeout, context);
  for (int count = 1; count < kMaxPathCount && has_error_code(status, ErrorCode::kNotFound); ++count) {
    status = resolve_new_path(node, timeout, context);
  }
  if (has_error_code(status, ErrorCode::kNotFound) || has_error_code(status, ErrorCode::kUnsupported) ||
      has_error_code(status, ErrorCode::kPermissionDenied)) {
    spdlog::warn("another host has moved directory {}, whose \"..\" stays its old parent on this host: {}",
                 inodes_.get_inode(node).id, status.error().message);
    status = {};
  }
  if (status) inodes_.get_names().record_followed_moves(node, move_count);
  return status;
}

Result<std::filesystem::path> DirectoryRelocator::read_path(InodeId id, const CallContext& context) {
  const InodeId root_id = inodes_.get_inode(*inodes_.get_node(kRootKernelInodeId)).id;
  bool is_below_root = root_id == metadata::kRootInodeId;
  std::filesystem::path path;
  for (const auto& component : TRY(metadata::read_directory_path(directory_tree_.get_etcd(), id, context))) {
    if (is_below_root) path /= component.name;
    is_below_root |= component.id == root_id;
  }
  if (path.empty()) return make_error(ErrorCode::kUnsupported, "it is outside mount.subdirectory");
  return path;
}

Status DirectoryRelocator::resolve_new_path(KernelInode& node, Duration timeout, const CallContext& context) {
  const std::filesystem::path path = TRY(read_path(inodes_.get_inode(node).id, context));
  const CallContext retry_context = context.with_timeout(timeout);
  Status status;
  for (net::Backoff backoff(Duration(1), Duration(32));;) {
    const CallContext lookup_context = retry_context.with_timeout(kLookupTimeout);
    status = barrier_.resolve_directory(path, lookup_context);
    if (!has_error_code(status, ErrorCode::kStale) || lookup_context.is_expired() || !backoff.wait(retry_context))
      break;
  }
  TRY(status);
  const InodeState state = inodes_.get_state(node);
  if (state.last_name.parent != state.inode.parent) return make_error(ErrorCode::kNotFound, "its path keeps changing");
  return {};
}

}  // namespace sparsefs::vfs
