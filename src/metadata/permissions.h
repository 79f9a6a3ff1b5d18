#pragma once

#include <cstdint>

namespace sparsefs::metadata {

// The attributes of an inode that decide who may access it.
struct Permissions {
  uint32_t mode = 0;  // Without the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;

  bool operator==(const Permissions&) const = default;
};

// Returns the set-ID bits of `mode` that a write by an unprivileged user clears.
uint32_t get_cleared_set_id_bits(uint32_t mode);

// Whether a change that was authorized for a file with `original` may go to one with `replacement` instead: every
// writer of the first may write the second, no further user may read it, and it has no set-ID bit.
bool can_redirect_change(const Permissions& original, const Permissions& replacement);

// Returns `permissions` without each read bit that could admit a user, other than their owner, whom `limit` refuses.
Permissions restrict_readers(Permissions permissions, const Permissions& limit);

}  // namespace sparsefs::metadata
