#pragma once

#include <fcntl.h>

#include "fuse/raw_request.h"
#include "vfs/locks/lock_owner_id.h"

namespace sparsefs::fuse {

// Returns the owner that `request` leaves with no lock on its file, or nothing for any other request.
inline std::optional<vfs::LockOwnerId> decode_whole_file_unlock(ByteSpan request) {
  const fuse_in_header header = decode_header(request);
  if (header.opcode != FUSE_SETLK && header.opcode != FUSE_SETLKW) return std::nullopt;
  const auto argument = decode_argument<fuse_lk_in>(request);
  if (argument.lk.type != F_UNLCK || argument.lk.start != 0 || argument.lk.end != vfs::kMaxLockOffset)
    return std::nullopt;
  const auto family = (argument.lk_flags & FUSE_LK_FLOCK) != 0 ? vfs::LockFamily::kFlock : vfs::LockFamily::kRecord;
  return vfs::make_lock_owner_id(header.nodeid, family, argument.owner);
}

}  // namespace sparsefs::fuse
