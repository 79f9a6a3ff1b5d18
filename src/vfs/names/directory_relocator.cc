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

}  // namespace

DirectoryRelocator::DirectoryRelocator(const Environment& environment, InodeTable& inodes)
    : directory_tree_(environment.services.directory_tree), barrier_(environment.services.barrier), inodes_(inodes) {}

Status DirectoryRelocator::relocate_if_moved(KernelInode& node, const CallContext& context) {
  if (!inodes_.get_names().has_outdated_parent(node)) return {};
  Status status = resolve_new_path(node, context);
  for (int count = 1; count < kMaxPathCount && has_error_code(status, ErrorCode::kNotFound); ++count) {
    status = resolve_new_path(node, context);
  }
  if (!has_error_code(status, ErrorCode::kNotFound) && !has_error_code(status, ErrorCode::kUnsupported)) return status;
  const Inode inode = inodes_.get_inode(node);
  spdlog::warn("another host has moved directory {}, whose \"..\" stays its old parent on this host: {}", inode.id,
               status.error().message);
  inodes_.get_names().record_kernel_parent(node, inode.parent);
  return {};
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

Status DirectoryRelocator::resolve_new_path(KernelInode& node, const CallContext& context) {
  const std::filesystem::path path = TRY(read_path(inodes_.get_inode(node).id, context));
  const CallContext lookup_context = context.with_timeout(kLookupTimeout);
  Status status = barrier_.resolve_directory(path, lookup_context);
  for (net::Backoff backoff(Duration(1), Duration(16));
       has_error_code(status, ErrorCode::kStale) && backoff.wait(lookup_context);) {
    status = barrier_.resolve_directory(path, lookup_context);
  }
  TRY(status);
  const InodeState state = inodes_.get_state(node);
  if (state.last_name.parent != state.inode.parent) return make_error(ErrorCode::kNotFound, "its path keeps changing");
  inodes_.get_names().record_kernel_parent(node, state.inode.parent);
  return {};
}

}  // namespace sparsefs::vfs
