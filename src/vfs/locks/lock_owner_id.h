#pragma once

#include "vfs/inode/cache_generation.h"
#include "vfs/locks/local_locks.h"

namespace sparsefs::vfs {

// Identifies the locks of one owner on one kernel inode. A request shows it without the state of its handle.
using LockOwnerId = uint64_t;
// No ID has a longer encoding, so this value never shortens a GrantDirectory::Record.
inline constexpr LockOwnerId kNoLockOwner = UINT64_MAX;

// The kernel encrypts `owner` with a random key of the connection, so two IDs are equal only by a chance of 2^-64.
inline LockOwnerId make_lock_owner_id(KernelInodeId node_id, LockFamily family, uint64_t owner) {
  return owner ^ (2 * remove_generation(node_id) + (family == LockFamily::kFlock ? 1 : 0));
}

}  // namespace sparsefs::vfs
