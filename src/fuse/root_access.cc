#include "fuse/root_access.h"

#include <unistd.h>

#include "vfs/names/permission_checker.h"

namespace sparsefs::fuse {

bool RootAccess::is_helper_excluded(const metadata::Permissions& root) {
  if (is_read_only_ || (root.mode & kSearchBits) == kSearchBits) return false;
  const MutexLock lock(mutex_);
  if (std::exchange(checked_permissions_, root) != root) {
    // The helper has the credentials of this process.
    const vfs::Caller self{.thread_id = static_cast<vfs::ThreadId>(getpid()), .uid = geteuid(), .gid = getegid()};
    is_helper_excluded_ = !vfs::PermissionChecker(processes_, self).can_search(root);
  }
  return is_helper_excluded_;
}

Status RootAccess::check_lookup(const metadata::Permissions& root, const vfs::Caller& caller) {
  // The capabilities of uid 0 may be hidden from this process.
  if (caller.uid == 0 || !is_helper_excluded(root) || vfs::PermissionChecker(processes_, caller).can_search(root)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "uid {} may not search the root, which has uid {} and mode {:04o}",
                    caller.uid, root.uid, root.mode);
}

}  // namespace sparsefs::fuse
