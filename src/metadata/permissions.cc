#include "metadata/permissions.h"

#include <sys/stat.h>

#include <algorithm>

namespace sparsefs::metadata {
namespace {

constexpr uint32_t kNonOwnerReadBits = S_IRGRP | S_IROTH;
constexpr uint32_t kNonOwnerWriteBits = S_IWGRP | S_IWOTH;

// The owner's bits do not count, because the owner may change them.
bool admits_writers(const WriteAuthorization& authorization, const Permissions& replacement) {
  const auto& [original, writers, limits_readers] = authorization;
  if (original.uid == replacement.uid && original.gid == replacement.gid &&
      (original.mode & ~replacement.mode & kNonOwnerWriteBits) == 0) {
    return true;
  }
  if (!writers) return false;
  const uint32_t needed_bits =
      std::ranges::contains(writers->common_group_ids, replacement.gid) ? S_IWGRP : kNonOwnerWriteBits;
  return writers->is_empty || writers->common_uid == replacement.uid || (replacement.mode & needed_bits) == needed_bits;
}

bool adds_readers(const WriteAuthorization& authorization, const Permissions& replacement) {
  const auto& [original, writers, limits_readers] = authorization;
  if (restrict_readers(replacement, original) != replacement) return true;
  const bool is_trusted_owner =
      replacement.uid == 0 || replacement.uid == original.uid || (writers && replacement.uid == writers->common_uid);
  return !is_trusted_owner && (original.mode & (original.gid == replacement.gid ? S_IRGRP : S_IROTH)) == 0;
}

}  // namespace

void WriterCredentials::add_writer(uint32_t uid, std::vector<uint32_t> group_ids) {
  if (uid == 0) return;
  if (is_empty) {
    *this = {.is_empty = false, .common_uid = uid, .common_group_ids = std::move(group_ids)};
    return;
  }
  if (uid != common_uid) common_uid = kNoUserId;
  std::erase_if(common_group_ids, [&](uint32_t id) { return !std::ranges::contains(group_ids, id); });
}

uint32_t get_cleared_set_id_bits(uint32_t mode) { return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0)); }

bool can_redirect_change(const WriteAuthorization& authorization, const Permissions& replacement) {
  return (replacement.mode & (S_ISUID | S_ISGID)) == 0 && admits_writers(authorization, replacement) &&
         !(authorization.limits_readers && adds_readers(authorization, replacement));
}

Permissions restrict_readers(Permissions permissions, const Permissions& limit) {
  const uint32_t refused_bits = kNonOwnerReadBits & ~limit.mode;
  // With two groups, a user can be in the group class of one file and in the other class of the second.
  if (refused_bits != 0) permissions.mode &= ~(permissions.gid == limit.gid ? refused_bits : kNonOwnerReadBits);
  return permissions;
}

}  // namespace sparsefs::metadata
