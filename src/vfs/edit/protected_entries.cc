#include "vfs/edit/protected_entries.h"

#include <map>
#include <ranges>

#include "base/hash.h"

namespace sparsefs::vfs {
namespace {

using metadata::TreeEntry;
using metadata::TreeState;

// An owner may grant itself any permission.
bool may_write(const EditCall& call, const Inode& inode, uint32_t access_bits) {
  return inode.uid == call.caller.uid || call.checker.has_access(inode.get_permissions(), access_bits);
}

// Returns the attributes that the caller cannot change. Compaction can change the revision of one clone alone, so the
// size and the mtime stand for the contents.
std::string describe_protected_attributes(const EditCall& call, const Inode& inode) {
  if (inode.uid == call.caller.uid) return "";
  const bool is_writable = may_write(call, inode, S_IWOTH);
  // A write clears the set-ID bits.
  const uint32_t cleared_bits = is_writable && S_ISREG(inode.mode) ? metadata::get_cleared_set_id_bits(inode.mode) : 0;
  std::string text = std::format("{} {} ", inode.mode & ~cleared_bits, inode.gid);
  for (const auto& [key, value] : metadata::format_policy_values(metadata::get_published_policy(inode))) {
    text += std::format("{}={} ", key, value);
  }
  if (is_writable) return text;
  for (const auto& [name, value] : inode.extended_attributes) {
    if (name.starts_with(metadata::kUserAttributePrefix))
      text += std::format("{} {} {}{}", name.size(), value.size(), name, value);
  }
  if (S_ISREG(inode.mode))
    text += std::format("{} {}", inode.head.revision.size, inode.mtime.time_since_epoch().count());
  return text;
}

struct ProtectedEntry {
  size_t index = 0;
  bool may_be_added = false;  // Only the sticky bit protects it.
};

// Returns the entries that the caller cannot remove, by a hash of what it cannot change of them.
std::multimap<std::string, ProtectedEntry> list_protected_entries(const EditCall& call,
                                                                  const metadata::RemovalCheck& check_sticky_bit,
                                                                  const TreeState& tree) {
  std::multimap<std::string, ProtectedEntry> entries;
  for (size_t index = 1; index < tree.entries.size(); ++index) {
    const TreeEntry& entry = tree.entries[index];
    const Inode& directory = tree.entries[entry.parent_index].inode;
    const Inode& inode = entry.inode;
    const bool may_be_added = may_write(call, directory, S_IWOTH | S_IXOTH);
    if (may_be_added && check_sticky_bit(directory, {directory.id, entry.name}, inode)) continue;
    const std::string text =
        std::format("{} {}/{} {} {}/{}/{}", directory.uid, describe_protected_attributes(call, directory), inode.uid,
                    inode.mode & S_IFMT, entry.name, describe_protected_attributes(call, inode), inode.symlink_target);
    entries.emplace(encode_hex(compute_hash({as_byte_span(text)}).bytes), ProtectedEntry{index, may_be_added});
  }
  return entries;
}

}  // namespace

Status check_protected_entries(const EditCall& call, const TreeState& target, const TreeState& result) {
  const metadata::RemovalCheck check_sticky_bit = call.checker.make_removal_check();
  if (!check_sticky_bit) return {};
  auto result_entries = list_protected_entries(call, check_sticky_bit, result);
  for (const auto& [hash, entry] : list_protected_entries(call, check_sticky_bit, target)) {
    if (result_entries.extract(hash)) continue;
    return make_error(ErrorCode::kPermissionDenied, "the edit would remove or replace {}, which uid {} may not",
                      target.format_path(entry.index), call.caller.uid);
  }
  for (const ProtectedEntry& entry : result_entries | std::views::values) {
    if (entry.may_be_added) continue;
    return make_error(ErrorCode::kPermissionDenied, "the edit would create {}, which uid {} may not",
                      result.format_path(entry.index), call.caller.uid);
  }
  return {};
}

}  // namespace sparsefs::vfs
