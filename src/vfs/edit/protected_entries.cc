#include "vfs/edit/protected_entries.h"

#include <ranges>
#include <set>

namespace sparsefs::vfs {
namespace {

using metadata::TreeEntry;
using metadata::TreeState;

// An owner may grant itself any permission.
bool may_write(const EditCall& call, const Inode& inode, uint32_t access_bits) {
  return inode.uid == call.caller.uid || call.checker.has_access(inode.get_permissions(), access_bits);
}

// Returns what the caller cannot change of a protected entry, or nothing for any other. Compaction can change the
// revision of one clone alone, so the size and the mtime stand for the contents.
std::optional<std::string> describe_protected_entry(const EditCall& call,
                                                    const metadata::RemovalCheck& check_sticky_bit,
                                                    const TreeState& tree, const TreeEntry& entry) {
  const Inode& directory = tree.entries[entry.parent_index].inode;
  const Inode& inode = entry.inode;
  if (may_write(call, directory, S_IWOTH | S_IXOTH) && check_sticky_bit(directory, {directory.id, entry.name}, inode)) {
    return std::nullopt;
  }
  std::string text =
      std::format("{} {} {} {} {}/", directory.uid, directory.mode, inode.uid, inode.mode & S_IFMT, entry.name);
  if (S_ISREG(inode.mode) && !may_write(call, inode, S_IWOTH)) {
    text += std::format("{} {}", inode.head.revision.size, inode.mtime.time_since_epoch().count());
  }
  return text + inode.symlink_target;
}

}  // namespace

Status check_protected_entries(const EditCall& call, const TreeState& target, const TreeState& result) {
  const metadata::RemovalCheck check_sticky_bit = call.checker.make_removal_check();
  if (!check_sticky_bit) return {};
  std::multiset<std::string> kept_entries;
  for (const TreeEntry& entry : result.entries | std::views::drop(1)) {
    if (auto text = describe_protected_entry(call, check_sticky_bit, result, entry))
      kept_entries.insert(*std::move(text));
  }
  for (size_t index = 1; index < target.entries.size(); ++index) {
    const auto text = describe_protected_entry(call, check_sticky_bit, target, target.entries[index]);
    if (text && !kept_entries.extract(*text)) {
      return make_error(ErrorCode::kPermissionDenied, "the edit would remove or replace {}, which uid {} may not",
                        target.format_path(index), call.caller.uid);
    }
  }
  return {};
}

}  // namespace sparsefs::vfs
