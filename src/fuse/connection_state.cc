#include "fuse/connection_state.h"

#include "base/procfs.h"

namespace sparsefs::fuse {

std::string read_namespaces() {
  std::string names;
  for (const char* link : {"ns/pid", "ns/time", "ns/user"})
    names += procfs::read_link(procfs::kSelf, link).value_or("");
  return names;
}

Status check_same_identity(const MountIdentity& running, const MountIdentity& configured) {
  const auto check_setting = [&](auto member, std::string_view name) -> Status {
    if (running.*member == configured.*member) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "{} differs from that of the running mount, and needs a cold restart", name);
  };
  TRY(check_setting(&MountIdentity::device, "the filesystem at mount.mountpoint"));
  TRY(check_setting(&MountIdentity::root_inode_id, "mount.subdirectory"));
  TRY(check_setting(&MountIdentity::is_read_only, "mount.read_only"));
  TRY(check_setting(&MountIdentity::allows_other_users, "mount.allow_other"));
  return check_setting(&MountIdentity::namespaces, "the PID, time or user namespace");
}

}  // namespace sparsefs::fuse
