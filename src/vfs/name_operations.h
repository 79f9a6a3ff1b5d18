#pragma once

#include "vfs/attribute_operations.h"
#include "vfs/file_opener.h"
#include "vfs/history_view.h"

namespace sparsefs::vfs {

// The calls that resolve, add, remove or move a name. Each returned description counts as a lookup. Thread-safe.
class NameOperations {
 public:
  struct OpenedFile {
    KernelInodePointer node;  // With a reference.
    bool is_new = false;
  };

  NameOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, OpenRetryTable& retries,
                 FileOpener& opener, AttributeOperations& attributes, HistoryView& history);

  // Fails for a name that is too long or reserved, and in a virtual directory.
  Result<EntryName> make_entry_name(KernelInodeId parent_id, std::string_view name);

  // Absence is never cached.
  Result<InodeDescription> lookup_entry(KernelInodeId parent_id, std::string_view name, const Caller& caller);
  // Uses the mode, device and symlink_target of `prototype`.
  Result<InodeDescription> create_entry(const EntryName& name, Inode prototype, const Caller& caller);
  // open(2) with O_CREAT, up to the handle.
  Result<OpenedFile> create_or_open_file(const EntryName& name, uint32_t mode, int open_flags, const Caller& caller);
  Result<InodeDescription> link_entry(KernelInode& node, const EntryName& name);
  Status unlink_entry(const EntryName& name);
  Status remove_directory(const EntryName& name);
  Status rename_entry(const EntryName& source, const EntryName& target, metadata::RenameMode mode);

 private:
  Result<InodeDescription> lookup_for_open(const EntryName& name, ThreadId thread_id);
  // The caller holds the name's mutex.
  Result<InodeDescription> fetch_entry(const EntryName& name);
  Result<OpenedFile> open_or_create_name(const EntryName& name, const Inode& prototype, bool is_exclusive);
  bool may_open_existing(const Inode& inode, int open_flags, const Caller& caller);

  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  OpenRetryTable& retries_;
  FileOpener& opener_;
  AttributeOperations& attributes_;
  HistoryView& history_;
};

}  // namespace sparsefs::vfs
