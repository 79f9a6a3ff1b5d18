#pragma once

#include <optional>

#include "vfs/inode/handle.h"

namespace sparsefs::vfs {

enum class SeekTarget { kData, kHole };

// SEEK_DATA and SEEK_HOLE. The result is `start`, the size, or a multiple of 4 KiB. Returns nothing if there is no such
// offset from `start` on. `is_mappable` says that the file has an O_RDWR handle.
Result<std::optional<uint64_t>> find_seek_offset(FileHandle& handle, uint64_t start, SeekTarget target,
                                                 bool is_mappable, const std::stop_token& stop_token);

}  // namespace sparsefs::vfs
