#include "vfs/names/permission_checker.h"

#include <linux/capability.h>
#include <sys/stat.h>

#include <algorithm>

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kOwnerCapabilities = CAP_TO_MASK(CAP_FOWNER) | CAP_TO_MASK(CAP_CHOWN);

// The capabilities that override `mode` for `access_bits`, or permit a change of it.
uint64_t get_access_capabilities(uint32_t mode, uint32_t access_bits) {
  const bool is_executable = (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  uint64_t capability_mask = kOwnerCapabilities;
  if ((access_bits & S_IXOTH) == 0 || is_executable) capability_mask |= CAP_TO_MASK(CAP_DAC_OVERRIDE);
  if (access_bits == S_IROTH) capability_mask |= CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  return capability_mask;
}

// The kernel sends such a change of mode on behalf of any writer of the file.
bool only_clears_set_id_bits(const metadata::Inode& inode, uint32_t mode) {
  const uint32_t stored_mode = inode.get_permissions().mode;
  return S_ISREG(inode.mode) && ((mode ^ stored_mode) & ~(stored_mode & (S_ISUID | S_ISGID))) == 0;
}

}  // namespace

bool PermissionChecker::has_owner_rights(const metadata::Permissions& permissions) const {
  return caller_.uid == 0 || caller_.uid == permissions.uid ||
         processes_.has_file_capability(caller_.thread_id, kOwnerCapabilities, permissions.uid);
}

bool PermissionChecker::has_access(const metadata::Permissions& permissions, uint32_t access_bits) const {
  if (caller_.uid == 0) return true;
  return (get_granted_bits(permissions) & access_bits) == access_bits ||
         processes_.has_file_capability(caller_.thread_id, get_access_capabilities(permissions.mode, access_bits),
                                        permissions.uid);
}

bool PermissionChecker::can_search(const metadata::Permissions& permissions) const {
  constexpr uint64_t kSearchCapabilities = CAP_TO_MASK(CAP_DAC_OVERRIDE) | CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  return (get_granted_bits(permissions) & S_IXOTH) != 0 ||
         processes_.has_file_capability(caller_.thread_id, kSearchCapabilities, permissions.uid);
}

uint32_t PermissionChecker::get_granted_bits(const metadata::Permissions& permissions) const {
  if (caller_.uid == permissions.uid) return permissions.mode >> 6;
  const bool is_in_group = caller_.gid == permissions.gid ||
                           std::ranges::contains(processes_.list_groups(caller_.thread_id), permissions.gid);
  return permissions.mode >> (is_in_group ? 3 : 0);
}

bool PermissionChecker::is_change_for_writer(const metadata::Inode& inode,
                                             const metadata::AttributeChange& change) const {
  return change.permissions && !change.uid && !change.gid && !change.atime && !change.mtime &&
         only_clears_set_id_bits(inode, *change.permissions) && !has_owner_rights(inode.get_permissions());
}

Status PermissionChecker::check_attribute_change(const metadata::Inode& inode,
                                                 const metadata::AttributeChange& change) const {
  const bool needs_owner = change.uid || change.gid || change.has_explicit_time ||
                           (change.permissions && !only_clears_set_id_bits(inode, *change.permissions));
  if (!needs_owner || has_owner_rights(inode.get_permissions())) return {};
  return make_error(ErrorCode::kPermissionDenied, "inode {} belongs to uid {}, and not to uid {}", inode.id, inode.uid,
                    caller_.uid);
}

metadata::RemovalCheck PermissionChecker::make_removal_check() const {
  if (caller_.uid == 0) return nullptr;
  return [checker = *this](const metadata::Inode& directory, const metadata::EntryName&,
                           const metadata::Inode& inode) -> Status {
    const uint32_t uid = checker.caller_.uid;
    if ((directory.mode & S_ISVTX) == 0 || uid == directory.uid || checker.has_owner_rights(inode.get_permissions())) {
      return {};
    }
    return make_error(ErrorCode::kPermissionDenied, "inode {} in a sticky directory belongs to uid {}, not to uid {}",
                      inode.id, inode.uid, uid);
  };
}

}  // namespace sparsefs::vfs
