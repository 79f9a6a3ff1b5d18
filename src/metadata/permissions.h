#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace sparsefs::metadata {

inline constexpr uint32_t kNoUserId = UINT32_MAX;  // No file has it.

// The attributes of an inode that decide who may access it.
struct Permissions {
  uint32_t mode = 0;  // Without the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;

  bool operator==(const Permissions&) const = default;
};

// Returns the set-ID bits of `mode` that a write by an unprivileged user clears.
uint32_t get_cleared_set_id_bits(uint32_t mode);

// What the users who opened a file for writing have in common. Root does not count.
struct WriterCredentials {
  // `group_ids` includes the primary group.
  void add_writer(uint32_t uid, std::vector<uint32_t> group_ids);

  bool is_empty = true;
  uint32_t common_uid = kNoUserId;
  std::vector<uint32_t> common_group_ids;
};

// What admitted the changes to a file.
struct WriteAuthorization {
  Permissions permissions;                   // The write bits that admitted the writers, and the present read bits.
  std::optional<WriterCredentials> writers;  // Absent if unknown.
  // False if nothing of the file is left, and each writer opened its name when another file already had it.
  bool limits_readers = true;
};

// Whether changes may go to a file with `replacement` instead of their own: every writer may write it, no further user
// may read it, and it has no set-ID bit.
bool can_redirect_change(const WriteAuthorization& authorization, const Permissions& replacement);

// Returns `permissions` without each read bit that could admit a user, other than their owner, whom `limit` refuses.
Permissions restrict_readers(Permissions permissions, const Permissions& limit);

}  // namespace sparsefs::metadata
