#include "vfs/edit/edit_call.h"

#include "metadata/records.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

Result<std::optional<Inode>> EditCall::find_inode(const EntryName& name) const {
  Result<Inode> inode = directory_tree.lookup(name, make_context());
  if (has_error_code(inode, ErrorCode::kNotFound)) return std::nullopt;
  return TRY(std::move(inode));
}

Status EditCall::check_access(const Inode& inode, uint32_t access_bits, std::string_view description) const {
  if (checker.has_access(inode.get_permissions(), access_bits)) return {};
  return make_error(ErrorCode::kPermissionDenied, "uid {} needs the permissions {}{}{} on {}", caller.uid,
                    (access_bits & S_IROTH) != 0 ? "r" : "", (access_bits & S_IWOTH) != 0 ? "w" : "",
                    (access_bits & S_IXOTH) != 0 ? "x" : "", description);
}

Result<Inode> EditCall::check_target(const std::optional<Inode>& target) const {
  const std::string name = metadata::quote_name(edit.target.name);
  Inode parent = TRY(directory_tree.get_inode(edit.target.parent, make_context()));
  const bool is_file = target && S_ISREG(target->mode);
  TRY(check_access(parent, is_file ? S_IXOTH : S_IWOTH | S_IXOTH, "the directory of " + name));
  if (!target) return parent;
  if (!is_file && !S_ISDIR(target->mode)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is neither a regular file nor a directory", name);
  }
  TRY(check_access(*target, is_file ? S_IROTH | S_IWOTH : S_IRWXO, name));
  if (const metadata::RemovalCheck check = checker.make_removal_check(); check && !is_file) {
    TRY(check(parent, edit.target, *target));
  }
  return parent;
}

Status EditCall::check_source(const metadata::TreeState& tree) const {
  for (size_t index = 0; index < tree.entries.size(); ++index) {
    const Inode& inode = tree.entries[index].inode;
    if (inode.uid == caller.uid || (!S_ISREG(inode.mode) && !S_ISDIR(inode.mode))) continue;
    TRY(check_access(inode, S_ISDIR(inode.mode) ? S_IROTH | S_IXOTH : S_IROTH, tree.format_path(index)));
  }
  return {};
}

bool EditCall::may_have_changes(KernelInode& node) const {
  const auto file = node.is_virtual() ? nullptr : mount.inodes.get_file(node);
  return file && (file->get_state().is_dirty || node.get_handles().has_handle(&FileHandle::is_mappable));
}

Status EditCall::clone_trees(std::span<const metadata::CloneRequest> requests) const {
  return mount.cloner.clone_trees(requests, edit.get_lease_key(),
                                  {.host = services.host_name, .time = get_wall_time(), .author = author}, contexts);
}

}  // namespace sparsefs::vfs
