#include "fuse/dentry_cache.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/file.h"

namespace sparsefs::fuse {

// Every reconfiguration does this, also one that changes nothing.
Status shrink_dentry_cache(const std::filesystem::path& mountpoint) {
  const File context(static_cast<int>(syscall(SYS_fspick, AT_FDCWD, mountpoint.c_str(), FSPICK_CLOEXEC)));
  if (context.descriptor() >= 0 &&
      syscall(SYS_fsconfig, context.descriptor(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) == 0) {
    return {};
  }
  return make_system_error("cannot reconfigure " + mountpoint.string());
}

}  // namespace sparsefs::fuse
