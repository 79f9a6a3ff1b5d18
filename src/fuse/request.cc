#include "fuse/request.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace sparsefs::fuse {

vfs::Caller get_caller(fuse_req_t request, const fuse_file_info* info) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  return {.thread_id = static_cast<vfs::ThreadId>(context.pid),
          .uid = context.uid,
          .gid = context.gid,
          .lock_owner = info != nullptr ? info->lock_owner : 0,
          .stop_token = KillWatchdog::Watch::get_stop_token()};
}

fuse_entry_param encode_entry(fuse_req_t request, const vfs::InodeDescription& description) {
  // The kernel ignores attributes whose request predates an invalidation.
  if (description.has_unstable_size) {
    Server& server = *static_cast<Server*>(fuse_req_userdata(request));
    server.notifier.invalidate_attributes(*server.filesystem.get_inodes().get_node(description.id));
  }
  const double timeout_seconds = std::chrono::duration<double>(description.cache_timeout).count();
  return {.ino = description.id,
          .attr = description.attributes,
          .attr_timeout = timeout_seconds,
          .entry_timeout = 0};  // Every path is resolved anew (journal/path-resolution.md).
}

prometheus::Counter& get_io_error_counter() {
  static auto& counter = get_counter("io_errors", "Requests that failed with EIO");
  return counter;
}

int convert_to_errno(const Error& error) {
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
    case ErrorCode::kWouldBlock:
      return EAGAIN;
    case ErrorCode::kDeadlock:
      return EDEADLK;
    default:
      get_io_error_counter().Increment();
      spdlog::error("returning EIO: {}", error.message);
      return EIO;
  }
}

void reply_failure(Server& server, fuse_req_t request, const Error& error) {
  // A killed caller never sees the result, and its cancelled request is no I/O error to log or count.
  const bool is_caller_killed =
      KillWatchdog::Watch::get_stop_token().stop_requested() && !server.filesystem.get_stop_token().stop_requested();
  fuse_reply_err(request, is_caller_killed ? EINTR : convert_to_errno(error));
}

}  // namespace sparsefs::fuse
