#include "fuse/filesystem.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "fuse/control_client.h"

namespace sparsefs::fuse {

KernelInodePointer Filesystem::get_node(KernelInodeId id) const {
  MutexLock lock(nodes.mutex);
  KernelInodePointer node = nodes.get_node(id);
  CHECK(node != nullptr);
  return node;
}

metadata::Inode Filesystem::get_cached_inode(const KernelInode& node) const {
  MutexLock lock(nodes.mutex);
  return node.inode;
}

int convert_to_errno(const Error& error) {
  static auto& io_error_count = get_counter("io_errors", "Requests that failed with EIO");
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return EINVAL;
    case ErrorCode::kNotFound:
      return ENOENT;
    case ErrorCode::kExists:
      return EEXIST;
    case ErrorCode::kNotDirectory:
      return ENOTDIR;
    case ErrorCode::kIsDirectory:
      return EISDIR;
    case ErrorCode::kNotEmpty:
      return ENOTEMPTY;
    case ErrorCode::kNameTooLong:
      return ENAMETOOLONG;
    case ErrorCode::kTooLarge:
      return EFBIG;
    case ErrorCode::kNoSpace:
      return ENOSPC;
    case ErrorCode::kPermissionDenied:
      return EACCES;
    case ErrorCode::kReadOnly:
      return EROFS;
    case ErrorCode::kUnsupported:
      return EOPNOTSUPP;
    case ErrorCode::kStale:
      return ESTALE;
    default:
      io_error_count.Increment();
      spdlog::error("returning EIO: {}", error.message);
      return EIO;
  }
}

std::unexpected<Error> convert_to_io_error(const Error& error) {
  const bool is_meaningful =
      error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kStale || error.code == ErrorCode::kTooLarge;
  return std::unexpected(Error{is_meaningful ? error.code : ErrorCode::kIo, error.message});
}

Result<metadata::EntryName> make_entry_name(const Filesystem& filesystem, KernelInodeId parent_id,
                                            std::string_view name) {
  if (name.size() > metadata::kMaxNameLength)
    return make_error(ErrorCode::kNameTooLong, "name of {} bytes", name.size());
  const KernelInodePointer parent = filesystem.get_node(parent_id);
  if (parent->kind != KernelInodeKind::kInode || name == kControlDirectoryName) {
    return make_error(ErrorCode::kReadOnly, "{} is read-only", kControlDirectoryName);
  }
  return metadata::EntryName{filesystem.get_cached_inode(*parent).id, std::string(name)};
}

}  // namespace sparsefs::fuse
