#pragma once

#include <mutex>

#include "vfs/environment.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// While a mapping or a handle keeps a kernel inode at an old revision, the next revision gets another one, whose page
// cache is empty. This serves its unchanged pages from those of the old one (journal/changed-pages.md). It needs a
// backing mount. A handover does not carry it, after which the remaining pages are fetched. Thread-safe.
class PageCopier {
 public:
  PageCopier(const Environment& environment, InodeTable& inodes) : environment_(environment), inodes_(inodes) {}

  // For a new handle. The first of a node compares the two revisions.
  void add_handle(const FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);
  // As OpenFile::read(), for the page cache.
  Result<Buffer> read_pages(const FileHandle& handle, ByteRange range, const Caller& caller) EXCLUDES(mutex_);

 private:
  struct Source;
  // A node of a large file with a read-only handle.
  struct ReadNode {
    KernelInodePointer node;
    InodeId inode_id = 0;
    EntryName name;
    std::set<const FileHandle*> handles;
    std::shared_ptr<std::once_flag> source_search = std::make_shared<std::once_flag>();
    std::shared_ptr<const Source> source;
  };

  // Returns the other node of the same file or name that has the most cached pages, or null.
  KernelInodePointer find_predecessor(KernelInodeId id) EXCLUDES(mutex_);
  std::shared_ptr<const Source> create_source(const FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  bool try_copy_pages(const Source& source, uint64_t offset, MutableByteSpan output);

  const Environment& environment_;
  InodeTable& inodes_;
  Mutex mutex_;
  std::map<KernelInodeId, ReadNode> nodes_ GUARDED_BY(mutex_);
  std::atomic<size_t> running_copy_count_ = 0;
};

}  // namespace sparsefs::vfs
