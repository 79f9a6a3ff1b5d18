#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"
#include "vfs/names/name_locks.h"

namespace sparsefs::vfs {

// stat, chmod, chown, utimes and extended attributes. Thread-safe.
class AttributeOperations {
 public:
  AttributeOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks);

  Result<InodeDescription> get_attributes(KernelInode& node, const Caller& caller);
  Status change_attributes(KernelInode& node, const metadata::AttributeChange& change, const Caller& caller);
  // As recent as the result of a stat.
  Result<metadata::ExtendedAttributes> get_extended_attributes(KernelInode& node, const Caller& caller);
  // Whether the caller is `ls`, which lists extended attributes only to find ACLs and security labels. It resolves each
  // path a second time for that, until one call gives EOPNOTSUPP (journal/extended-attributes.md).
  bool is_acl_probe(const Caller& caller);
  // Does what Linux does when an unprivileged caller changes the contents of a file.
  Status clear_set_id_bits(KernelInode& node, const Caller& caller);

 private:
  // Fetches the attributes of an open file or of the root if they are old. It keeps the old ones while the metadata is
  // unreachable.
  void refresh_open_node(KernelInode& node);
  Status fetch_attributes(KernelInode& node, const CallContext& context);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
};

}  // namespace sparsefs::vfs
