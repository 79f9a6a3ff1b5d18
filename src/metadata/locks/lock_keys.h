#pragma once

#include <format>
#include <string>

#include "metadata/inode.h"

// The etcd keys of file locks; docs/locks.md describes them. They are outside keys::kAll, so no backup has them.
namespace sparsefs::metadata::keys {

inline constexpr std::string_view kLockHolders = "sparsefs-lock/holder/";
inline constexpr std::string_view kFileLocks = "sparsefs-lock/file/";
inline constexpr const char* kLiveHolderValue = "live";
inline constexpr const char* kRevokedHolderValue = "revoked";
// A metadata restore puts this holder, which sends no heartbeat. Until a LockReaper removes it, no new lock is granted,
// so that hosts can reclaim theirs.
inline constexpr const char* kLockGracePeriod = "sparsefs-lock/holder/metadata-restore";

// The prefix of the keys of format_lock_key(). The value of each is its holder ID.
inline std::string format_file_locks(InodeId id) { return std::format("{}{:016x}/", kFileLocks, id); }
inline std::string format_lock_holder(std::string_view holder_id) {
  return std::format("{}{}", kLockHolders, holder_id);
}

}  // namespace sparsefs::metadata::keys
