#pragma once

#include <format>
#include <string>

#include "metadata/inode.h"

// The etcd keys of file locks; docs/locks.md describes them. They are outside keys::kAll, so no backup has them.
namespace sparsefs::metadata::keys {

inline constexpr std::string_view kLockHolders = "sparsefs-lock/holder/";
inline constexpr std::string_view kFileLocks = "sparsefs-lock/file/";
// The token of an exclusive lock on a whole file outlives the revocation of its holder, until another holder gets an
// exclusive lock. Its value is its holder ID.
inline constexpr std::string_view kLockTokens = "sparsefs-lock/token/";
// The only lock keys that a recovery of the metadata must keep. The value is the time in seconds since 1970.
inline constexpr std::string_view kLockRevocations = "sparsefs-lock/revoked/";
inline constexpr const char* kLiveHolderValue = "live";
inline constexpr const char* kRevokedHolderValue = "revoked";
// A metadata restore puts this holder, which sends no heartbeat. Until a LockReaper removes it, no new lock is granted,
// so that hosts can reclaim theirs.
inline constexpr const char* kLockGracePeriod = "sparsefs-lock/holder/metadata-restore";

// The prefix of the keys of format_lock_key(). The value of each is its holder ID.
inline std::string format_file_locks(InodeId id) { return std::format("{}{:016x}/", kFileLocks, id); }
// `lock_key` is a key or a prefix below kFileLocks.
inline std::string format_lock_token(std::string_view lock_key) {
  return std::format("{}{}", kLockTokens, lock_key.substr(kFileLocks.size()));
}
inline std::string format_lock_revocation(std::string_view holder_id) {
  return std::format("{}{}", kLockRevocations, holder_id);
}
inline std::string format_lock_holder(std::string_view holder_id) {
  return std::format("{}{}", kLockHolders, holder_id);
}

}  // namespace sparsefs::metadata::keys
