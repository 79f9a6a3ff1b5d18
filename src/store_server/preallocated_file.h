#pragma once

#include <filesystem>

#include "base/file.h"

namespace sparsefs::store_server {

// Replaces `path` by `json` and trailing spaces, atomically and durably. It overwrites the file `path`.spare and
// exchanges the two. After one call, later ones therefore need no free space while `json` grows by under 16 KiB, except
// on a copy-on-write filesystem.
Status write_preallocated_json(const std::filesystem::path& path, std::string json);

// Lets btrfs overwrite the blocks of `file` in place, which needs no free space. It has no effect on a file that is not
// empty, or on another filesystem.
void disable_copy_on_write(const File& file);

}  // namespace sparsefs::store_server
