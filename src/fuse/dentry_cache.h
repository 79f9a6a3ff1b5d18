#pragma once

#include <filesystem>

#include "base/result.h"

namespace sparsefs::fuse {

// Makes the kernel forget the inodes of one mount that nothing uses, with their cached pages. Needs CAP_SYS_ADMIN. It
// waits for page writeback, so the process that serves the mount must not call it.
Status shrink_dentry_cache(const std::filesystem::path& mountpoint);

}  // namespace sparsefs::fuse
