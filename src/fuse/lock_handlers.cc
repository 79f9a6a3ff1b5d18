#include <sys/file.h>

#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

// libfuse passes an absolute range, whose length is 0 if it has no end.
vfs::FileLock decode_record_lock(const fuse_file_info& info, const struct flock& lock) {
  vfs::FileLock request{.family = vfs::LockFamily::kRecord,
                        .owner = info.lock_owner,
                        .first = static_cast<uint64_t>(lock.l_start),
                        .process_id = static_cast<uint32_t>(lock.l_pid)};
  if (lock.l_type != F_UNLCK)
    request.mode = lock.l_type == F_WRLCK ? vfs::LockMode::kExclusive : vfs::LockMode::kShared;
  if (lock.l_len > 0) request.last = request.first + static_cast<uint64_t>(lock.l_len) - 1;
  return request;
}

// Only this wait reacts to FUSE's INTERRUPT: an interrupted close or write could not be repeated.
Status wait_for_lock(Server& server, fuse_req_t request, fuse_file_info* info, const vfs::FileLock& lock) {
  std::stop_source interrupt_source;
  fuse_req_interrupt_func(
      request, [](fuse_req_t, void* source) { static_cast<std::stop_source*>(source)->request_stop(); },
      &interrupt_source);
  const auto wait = [&](const std::stop_token& stop_token) {
    return server.filesystem.get_file_locks().wait_for_lock(get_handle(info), lock, get_caller(request), stop_token);
  };
  const Status status = server.gate.run_suspendable_wait(wait, interrupt_source.get_token());
  fuse_req_interrupt_func(request, nullptr, nullptr);
  return status;
}

Status set_lock(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, const vfs::FileLock& lock,
                bool waits) {
  vfs::FileLocks& locks = server.filesystem.get_file_locks();
  // Only the unlock of a whole file gets here with a handle that a crash has lost. Its error reports the lost lock.
  if (HandleTable::find_handle(info->fh) == nullptr) {
    locks.get_guard_locks().record_lost_unlock(vfs::make_lock_owner_id(node_id, lock.family, lock.owner));
    return reply_errno(request, ENOTCONN);
  }
  const Status status = waits ? wait_for_lock(server, request, info, lock)
                              : locks.try_set_lock(get_handle(info), lock, get_caller(request));
  // After EINTR the kernel restarts the call unless a signal handler runs.
  const bool is_interrupted = has_error_code(status, ErrorCode::kCancelled) && fuse_req_interrupted(request) != 0;
  if (!is_interrupted && !has_error_code(status, ErrorCode::kTooLarge)) {
    TRY(status);
    return reply_success(request);
  }
  fuse_reply_err(request, is_interrupted ? EINTR : ENOLCK);
  return {};
}

Status handle_getlk(Server& server, fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock) {
  const std::optional<vfs::FileLock> conflict = TRY(server.filesystem.get_file_locks().find_conflict(
      get_handle(info), decode_record_lock(*info, *lock), get_caller(request)));
  struct flock reply{.l_type = F_UNLCK};
  if (conflict) {
    reply.l_type = conflict->mode == vfs::LockMode::kExclusive ? F_WRLCK : F_RDLCK;
    reply.l_start = static_cast<off_t>(conflict->first);
    reply.l_len = conflict->last == vfs::kMaxLockOffset ? 0 : static_cast<off_t>(conflict->last - conflict->first + 1);
    reply.l_pid = static_cast<pid_t>(conflict->process_id);
  }
  fuse_reply_lock(request, &reply);
  return {};
}

Status handle_setlk(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, struct flock* lock,
                    int waits) {
  return set_lock(server, request, node_id, info, decode_record_lock(*info, *lock), waits != 0);
}

Status handle_flock(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, int operation) {
  vfs::FileLock lock{.family = vfs::LockFamily::kFlock, .owner = info->lock_owner};
  if ((operation & LOCK_UN) == 0)
    lock.mode = (operation & LOCK_EX) != 0 ? vfs::LockMode::kExclusive : vfs::LockMode::kShared;
  return set_lock(server, request, node_id, info, lock, (operation & LOCK_NB) == 0);
}

}  // namespace

void register_lock_handlers(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch<handle_getlk>;
  operations.setlk = dispatch<handle_setlk>;
  operations.flock = dispatch<handle_flock>;
}

}  // namespace sparsefs::fuse
