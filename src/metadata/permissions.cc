#include "metadata/permissions.h"

#include <sys/stat.h>

namespace sparsefs::metadata {
namespace {

constexpr uint32_t kNonOwnerReadBits = S_IRGRP | S_IROTH;
constexpr uint32_t kNonOwnerWriteBits = S_IWGRP | S_IWOTH;

}  // namespace

uint32_t get_cleared_set_id_bits(uint32_t mode) { return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0)); }

// The owner's bits do not count, because the owner may change them.
bool can_redirect_change(const Permissions& original, const Permissions& replacement) {
  const uint32_t added_bits = replacement.mode & ~original.mode;
  const uint32_t removed_bits = original.mode & ~replacement.mode;
  return original.uid == replacement.uid && original.gid == replacement.gid &&
         (removed_bits & kNonOwnerWriteBits) == 0 && (added_bits & kNonOwnerReadBits) == 0 &&
         (replacement.mode & (S_ISUID | S_ISGID)) == 0;
}

Permissions restrict_readers(Permissions permissions, const Permissions& limit) {
  const uint32_t refused_bits = kNonOwnerReadBits & ~limit.mode;
  // With two groups, a user can be in the group class of one file and in the other class of the second.
  if (refused_bits != 0) permissions.mode &= ~(permissions.gid == limit.gid ? refused_bits : kNonOwnerReadBits);
  return permissions;
}

}  // namespace sparsefs::metadata
