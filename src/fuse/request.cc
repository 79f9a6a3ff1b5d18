#include "fuse/request.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <thread>

#include "base/metrics.h"

namespace sparsefs::fuse {
namespace {

// A size above the kernel's would give SIGBUS to a caller that maps it, and the previous one may be below the bytes
// that the caller has read. So a reply with the new size waits until the kernel has it. Returns false after a timeout.
bool wait_for_extension(const std::function<bool()>& is_extending) {
  constexpr Duration kTimeout{10000};
  constexpr std::chrono::microseconds kMaxPollInterval{1000};
  const CallContext context{make_deadline(kTimeout), Priority::kDemandRead, KillWatchdog::Watch::get_stop_token()};
  for (std::chrono::microseconds interval{10}; is_extending(); interval = std::min(2 * interval, kMaxPollInterval)) {
    if (context.is_expired()) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

// A passthrough write raises the backing inode's size only after the reply to its request, and nothing reports that.
void wait_for_backing_size(Server& server, fuse_req_t request, vfs::KernelInodeId id, uint64_t size) {
  BackingFileTable* const backing_files = server.notifier.get_backing_files();
  if (backing_files == nullptr || !backing_files->has_handles(id)) return;
  vfs::InodeTable& inodes = server.filesystem.get_inodes();
  const vfs::KernelInodePointer node = inodes.get_node(id);
  if (!has_passthrough_writer(server, *node) || server.barrier.is_helper_thread(fuse_req_ctx(request)->pid)) return;
  wait_for_extension([&] {
    const auto file = inodes.get_file(*node);  // It may have been truncated meanwhile.
    return file && backing_files->get_size(id).value_or(size) < std::min(size, file->get_state().size);
  });
}

}  // namespace

bool is_internal_thread(const Barrier& barrier, pid_t thread_id) {
  return barrier.is_helper_thread(thread_id) || syscall(SYS_tgkill, getpid(), thread_id, 0) == 0;
}

vfs::Caller get_caller(fuse_req_t request, const fuse_file_info* info) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  return {.thread_id = static_cast<vfs::ThreadId>(context.pid),
          .uid = context.uid,
          .gid = context.gid,
          .lock_owner = info != nullptr ? info->lock_owner : 0,
          .stop_token = KillWatchdog::Watch::get_stop_token()};
}

vfs::Caller replace_credentials(vfs::Caller caller, const vfs::FileHandle& handle) {
  caller.uid = handle.get_opener().uid;
  caller.gid = handle.get_opener().gid;
  return caller;
}

fuse_entry_param encode_entry(fuse_req_t request, const vfs::InodeDescription& description) {
  Server& server = *static_cast<Server*>(fuse_req_userdata(request));
  struct stat attributes = description.attributes;
  if (const auto previous_size = description.size_before_extension; previous_size || description.is_withheld) {
    const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_node(description.id);
    // The extension may wait for a page read, and that for the helper.
    if (previous_size && std::cmp_greater(attributes.st_size, *previous_size) &&
        (server.barrier.is_helper_thread(fuse_req_ctx(request)->pid) ||
         !wait_for_extension([&] { return node->get_size_before_extension() == previous_size; }))) {
      attributes.st_size = static_cast<off_t>(*previous_size);
    }
    server.notifier.invalidate_attributes(*node);  // The kernel ignores attributes whose request predates this.
  }
  if (S_ISREG(attributes.st_mode)) wait_for_backing_size(server, request, description.id, attributes.st_size);
  if (description.may_change_size && server.notifier.get_backing_files() == nullptr) {
    vfs::InodeTable& inodes = server.filesystem.get_inodes();
    inodes.add_truncating_thread(*inodes.get_node(description.id), fuse_req_ctx(request)->pid);
  }
  const double timeout_seconds = std::chrono::duration<double>(description.cache_timeout).count();
  return {.ino = description.id,
          .attr = attributes,
          .attr_timeout = timeout_seconds,
          .entry_timeout = 0};  // Every path is resolved anew (journal/path-resolution.md).
}

bool has_passthrough_writer(Server& server, vfs::KernelInode& node) {
  return server.notifier.get_backing_files() != nullptr &&
         node.get_handles().has_handle(&vfs::FileHandle::writes_page_cache);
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

int choose_error_number(Server& server, const Error& error) {
  // A killed caller never sees the result, and its cancelled request is no I/O error to log or count.
  const bool is_caller_killed =
      KillWatchdog::Watch::get_stop_token().stop_requested() && !server.filesystem.get_stop_token().stop_requested();
  return is_caller_killed ? EINTR : convert_to_errno(error);
}

void reply_failure(Server& server, fuse_req_t request, const Error& error) {
  fuse_reply_err(request, choose_error_number(server, error));
}

}  // namespace sparsefs::fuse
