#pragma once

#include "base/file.h"

namespace sparsefs::cli {

struct ResolvedPath {
  File parent;                 // An O_PATH descriptor.
  File entry;                  // The same, or none if the name does not exist.
  std::filesystem::path path;  // Absolute, and without symlinks.
};

// Finds the entry that an open of `path` with O_CREAT would use. Unlike realpath(3), it depends on no name that the
// kernel has cached, which another host may have changed.
Result<ResolvedPath> resolve_path(std::filesystem::path path);

// Opens `path` relative to `directory`, or to the working directory if that is not open.
Result<File> open_relative(const File& directory, const std::filesystem::path& path, int flags);

}  // namespace sparsefs::cli
