#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"
#include "vfs/names/directory_relocator.h"
#include "vfs/names/lookup_history.h"
#include "vfs/names/name_locks.h"

namespace sparsefs::vfs {

// stat, chmod, chown, utimes and extended attributes. Thread-safe.
class AttributeOperations {
 public:
  AttributeOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks,
                      LookupHistory& lookups);

  Result<InodeDescription> get_attributes(KernelInode& node, const Caller& caller);
  // If another host has replaced the open file, a change by its name or by a writer goes to the replacement, as the
  // commits do. Fails with kPermissionDenied if the change needs an owner that the caller no longer is.
  Status change_attributes(KernelInode& node, const metadata::AttributeChange& change, const Caller& caller);
  // As recent as the result of a stat.
  Result<metadata::ExtendedAttributes> get_extended_attributes(KernelInode& node, const Caller& caller);
  // Does what Linux does when an unprivileged caller changes the contents of a file.
  Status clear_set_id_bits(KernelInode& node, const Caller& caller);
  // Runs `flush`, for a handle that has written. Before it and after its commit, does the same for the bits that
  // another host has set, unless the opener or `caller` could have set them itself.
  Status flush_without_set_id_bits(const FileHandle& handle, const Caller& caller,
                                   const std::function<Status()>& flush);

 private:
  Status clear_remote_set_id_bits(KernelInode& node, const Caller& caller, Duration timeout);
  // Fetches the attributes of an open file or of the root if they are old. It keeps the old ones while the metadata is
  // unreachable.
  void refresh_open_node(KernelInode& node);
  // For the GETATTR of an access(2) or an open, whose reply the kernel may ignore beside a writer.
  Status prepare_permission_check(KernelInode& node, const Caller& caller);
  Status refresh_view_directory(KernelInode& node, const CallContext& context);
  // `lookup` is that by which the call has reached the node, if any.
  Status store_change(KernelInode& node, const std::optional<LookupHistory::Record>& lookup,
                      const metadata::AttributeChange& change, const Caller& caller, const CallContext& context);
  // `path_name` is the name by which the call has reached the removed file, if it used one.
  Status change_removed_file(KernelInode& node, const std::optional<EntryName>& path_name,
                             const metadata::AttributeChange& change, const Caller& caller, const CallContext& context);
  Status fetch_attributes(KernelInode& node, const CallContext& context);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  KernelCache& kernel_cache_;
  WriteBarrier& barrier_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  LookupHistory& lookups_;
  DirectoryRelocator relocator_;
};

}  // namespace sparsefs::vfs
