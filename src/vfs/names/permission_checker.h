#pragma once

#include "metadata/namespace/namespace.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// Repeats the kernel's permission checks for one caller, on inodes as the metadata has them. The kernel checks its
// cached inode, which can have a former owner, or be an open file that another host has replaced. A refusal is
// kPermissionDenied. The arguments must outlive the object.
class PermissionChecker {
 public:
  PermissionChecker(ProcessInspector& processes, const Caller& caller) : processes_(processes), caller_(caller) {}

  // Whether the caller is the owner, or has the privilege to act as the owner.
  bool has_owner_rights(const metadata::Permissions& permissions) const;
  // `access_bits` is a combination of S_IROTH, S_IWOTH and S_IXOTH.
  bool has_access(const metadata::Permissions& permissions, uint32_t access_bits) const;
  // For a directory. Unlike has_access(), it does not assume that uid 0 has its capabilities.
  bool can_search(const metadata::Permissions& permissions) const;

  // Whether `change` only clears set-ID bits of another user's file, as the kernel does before a write.
  bool is_change_for_writer(const metadata::Inode& inode, const metadata::AttributeChange& change) const;
  // Refuses the changes that only the owner may make.
  Status check_attribute_change(const metadata::Inode& inode, const metadata::AttributeChange& change) const;
  // The rule of sticky directories. Null for root.
  metadata::RemovalCheck make_removal_check() const;

 private:
  // The bits of the caller's class, as those of S_IRWXO.
  uint32_t get_granted_bits(const metadata::Permissions& permissions) const;

  ProcessInspector& processes_;
  const Caller& caller_;
};

}  // namespace sparsefs::vfs
