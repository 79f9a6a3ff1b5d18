#pragma once

#include <optional>
#include <string_view>

#include "metadata/inode.h"

// The parts of an edit (docs/transactions.md) that other modules must recognize. No I/O.
namespace sparsefs::metadata {

inline constexpr uint64_t kMinEditFormatVersion = 5;

// The parent of every edit's directory. It has no entry, so no listing, snapshot or removal of a tree includes them.
inline constexpr InodeId kEditRootId = 2;

// DIRECTORY/.sparsefs/previous is the tree that the last edit of DIRECTORY has replaced.
inline constexpr std::string_view kPreviousName = "previous";

// Extended attributes that only the mount can read or set.
// Marks a cloned inode of a working copy, and the directory of a part. Its value is the first attributes of a file, and
// the result of get_published_policy() for a directory.
inline constexpr const char* kWorkingCopyAttribute = "system.sparsefs.working_copy";
// Of a file or directory in a working copy, also a new one: the directory whose files may have the same chunks.
inline constexpr const char* kReferenceAttribute = "system.sparsefs.reference";
// Of a file in a working copy whose head may lack acknowledged writes: the name of their host.
inline constexpr const char* kLostWriteAttribute = "system.sparsefs.lost_write";
// Of a clone: its Origin.
inline constexpr const char* kOriginAttribute = "system.sparsefs.origin";
// Of a directory that has replaced another: the ID of the edit that retains that one.
inline constexpr const char* kPreviousAttribute = "system.sparsefs.previous";

// The commit that a clone was made of. It grants no access, so any writer of the clone may set it.
struct Origin {
  InodeId inode_id = 0;
  etcd::Sequence sequence = 0;

  bool operator==(const Origin&) const = default;
};
std::string encode_origin(const Origin& origin);
std::optional<Origin> find_origin(const Inode& inode);

std::optional<InodeId> find_reference_directory(const Inode& inode);

// The own policy that a directory of a working copy gets at its publication. Until then it has the working policy.
Policy get_published_policy(const Inode& inode);
void set_published_policy(Inode& directory, const Policy& policy);

// Nobody reads such a file before its edit ends, and its extents tell what the edit has changed.
inline bool is_working_copy(const Inode& inode) { return inode.extended_attributes.contains(kWorkingCopyAttribute); }

// The name of edit `id` in the `.sparsefs` directory beside its target.
std::string format_edit_name(InodeId id);
// The entry of edit `id` that has the tree which `result_id` is to replace, or has replaced.
EntryName make_result_name(InodeId id, InodeId result_id);
// Returns the entry that `name` in the `.sparsefs` directory of `directory` stands for: an edit, or for the owner and
// root the previous state.
std::optional<EntryName> resolve_edit_name(const Inode& directory, std::string_view name, uint32_t uid);

}  // namespace sparsefs::metadata
