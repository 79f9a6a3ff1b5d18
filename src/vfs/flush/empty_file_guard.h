#pragma once

#include "vfs/environment.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/inode_table.h"
#include "vfs/names/path_prefetcher.h"

namespace sparsefs::vfs {

// Keeps a file whose first save is unpublished from reading as an empty or unfilled one. The read fails and not the
// open, which `flock`, `sync` and `sparsefs restore` need. Thread-safe.
class EmptyFileGuard {
 public:
  EmptyFileGuard(const Environment& environment, InodeTable& inodes, PathPrefetcher& prefetcher)
      : environment_(environment), inodes_(inodes), prefetcher_(prefetcher) {}

  // Must precede a read-only open. Gives a save that another host has begun resolution_timeout to end.
  Status wait_for_open_save(KernelInode& node, const Caller& caller);
  // Whether a new read-only handle must bypass the page cache, from which the kernel reads an empty file by itself.
  Result<bool> needs_direct_reads(KernelInode& node, const Caller& caller);
  // For FileHandle::may_lack_edit() of a new handle: whether is_edit_of_first_save() holds for a write to its file.
  Result<bool> lacks_closed_edit(KernelInode& node, const Caller& caller);
  // Must precede each read. Fails with kIo if the handle was opened in that state, for as long as it lasts.
  Status check_read(FileHandle& handle, const Caller& caller);
  // For a direct read that has returned no byte. Fails with kIo if the file lacks its first save.
  Status check_empty_read(const FileHandle& handle, const Caller& caller);

 private:
  // Returns nothing unless the open file is empty only for lack of a save. With `is_for_writer`, that save must have
  // been closed: a database reads a new file before it waits for the lock of its creator.
  Result<std::optional<std::string>> find_unpublished_mount(KernelInode& node, bool is_for_writer,
                                                            const Caller& caller);

  const Environment& environment_;
  InodeTable& inodes_;
  PathPrefetcher& prefetcher_;
};

}  // namespace sparsefs::vfs
