#pragma once

#include "vfs/inode/file_opener.h"

namespace sparsefs::vfs {

class FileLocks;

// The calls that add, remove or move a name. Each returned description counts as a lookup. Thread-safe.
class NameOperations {
 public:
  struct OpenedFile {
    OpenedNode opened;
    bool is_new = false;
  };

  NameOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, LookupHistory& lookups,
                 FileOpener& opener, FileLocks& file_locks);

  // Fails for a name that is too long or reserved, and in a virtual directory.
  Result<EntryName> make_entry_name(KernelInodeId parent_id, std::string_view name);

  // Uses the mode, device and symlink_target of `prototype`.
  Result<InodeDescription> create_entry(const EntryName& name, Inode prototype, const Caller& caller);
  // open(2) with O_CREAT, up to the handle.
  Result<OpenedFile> create_or_open_file(const EntryName& name, uint32_t mode, int open_flags, const Caller& caller);
  Result<InodeDescription> link_entry(KernelInode& node, const EntryName& name, const Caller& caller);
  // These three fail with kStale if a later holder of one of the caller's locks has written an inode that loses its
  // name, and as NameFence describes.
  Status unlink_entry(const EntryName& name, const Caller& caller, std::span<const metadata::GuardLock> held_locks);
  Status remove_directory(const EntryName& name, const Caller& caller);

  Status rename_entry(const EntryName& source, const EntryName& target, metadata::RenameMode mode, const Caller& caller,
                      std::span<const metadata::GuardLock> held_locks);

 private:
  // Adds the caller's locks to `check_permission`. `read_source_id` is the source of a rename whose caller has read the
  // target under those locks, and otherwise 0.
  metadata::RemovalCheck add_lock_check(metadata::RemovalCheck check_permission,
                                        std::span<const metadata::GuardLock> held_locks, const CallContext& context,
                                        InodeId read_source_id = 0);
  // Returns nothing if another host removed the file before it was opened. The caller holds the name's mutex.
  Result<std::optional<OpenedFile>> try_create_or_open(const EntryName& name, uint32_t mode, int open_flags,
                                                       const Caller& caller, const CallContext& context);
  bool may_open_existing(const Inode& inode, int open_flags, const Caller& caller);

  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  metadata::ClusterLocks& cluster_locks_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  LookupHistory& lookups_;
  FileOpener& opener_;
  FileLocks& file_locks_;
};

}  // namespace sparsefs::vfs
