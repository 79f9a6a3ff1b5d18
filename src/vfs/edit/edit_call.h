#pragma once

#include <sys/stat.h>

#include "metadata/edit/edit_record.h"
#include "metadata/edit/tree_cloner.h"
#include "vfs/environment.h"
#include "vfs/inode/kernel_inode.h"
#include "vfs/names/permission_checker.h"

namespace sparsefs::vfs {

class FileCommitter;
class FileLocks;
class InodeTable;
class NameLocks;

// How many requests one call sends at once.
inline constexpr size_t kEditConcurrency = 32;

// The parts of a mount that edits use. The mount keeps no state of an edit, so a handover has none to carry.
struct EditServices {
  const Environment& environment;
  InodeTable& inodes;
  NameLocks& name_locks;
  FileCommitter& committer;
  FileLocks& file_locks;
  ThreadPool pool{"edit", 2 * kEditConcurrency};
  metadata::TreeCloner cloner{environment.services.directory_tree, pool};
};

// One request of a client about an edit. A failed or interrupted one may be repeated, unless it creates working copies.
struct EditCall {
  CallContext make_context() const { return contexts.make_context(); }
  // Returns nothing if `name` does not exist.
  Result<std::optional<Inode>> find_inode(const EntryName& name) const;
  // `access_bits` is as in PermissionChecker. `description` names the inode in the error.
  Status check_access(const Inode& inode, uint32_t access_bits, std::string_view description) const;
  // Checks that the caller may edit `target`, or create it if it is absent, and returns its parent. A regular file
  // needs the permissions of an open, and anything else those of a rename.
  Result<Inode> check_target(const std::optional<Inode>& target) const;
  // Checks that the caller may read, or owns, each file and directory.
  Status check_source(const metadata::TreeState& tree) const;
  // Whether an open file of this host may have changes that are not committed, stores to mappings included.
  bool may_have_changes(KernelInode& node) const;
  Status clone_trees(std::span<const metadata::CloneRequest> requests) const;

  EditServices& mount;
  const Caller& caller;
  const ContextFactory contexts;  // Each step has the whole io_timeout.
  metadata::Edit edit;
  std::optional<metadata::Author> author;
  const Services& services = mount.environment.services;
  metadata::Namespace& directory_tree = services.directory_tree;
  etcd::KeyValueStore& etcd = directory_tree.get_etcd();
  const PermissionChecker checker{services.processes, caller};
};

}  // namespace sparsefs::vfs
