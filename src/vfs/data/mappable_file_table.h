#pragma once

#include <map>
#include <set>

#include "vfs/inode/handle.h"

namespace sparsefs::vfs {

struct SavedMappableFiles;
struct ObjectTables;

// The kernel never says that a file is mapped. But only a mapping of an O_RDWR handle can dirty a page, and the handle
// lives as long as the mapping. This table has the files with such a handle, the mappable files. Thread-safe.
class MappableFileTable {
 public:
  // Returns true if `handle` is O_RDWR and an unaligned clone into its file may still be running.
  bool add_handle(const FileHandlePointer& handle) EXCLUDES(mutex_);
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);
  // Must follow each change of the node's PageCacheGuard that can add pages. Returns true for the first pages of a
  // mappable file.
  bool record_cached_pages(const KernelInode& node) EXCLUDES(mutex_);
  // Fails if the file of `target` is mappable.
  bool try_begin_unaligned_clone(const FileHandle& target) EXCLUDES(mutex_);

  bool is_mappable(const KernelInode& node) EXCLUDES(mutex_);
  // Whether any mappable file has cached pages. Takes no lock.
  bool may_have_dirty_pages() const { return cached_file_count_ > 0; }
  // One O_RDWR handle for each cache generation of each mappable file that has cached pages.
  std::vector<FileHandlePointer> list_cached_files() EXCLUDES(mutex_);

  // For a handover.
  SavedMappableFiles export_state(ObjectTables& tables) EXCLUDES(mutex_);
  void import_state(const SavedMappableFiles& saved, const ObjectTables& tables) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::map<KernelInodeId, std::vector<FileHandlePointer>> handles_ GUARDED_BY(mutex_);
  std::set<KernelInodeId> cached_files_ GUARDED_BY(mutex_);
  std::atomic<size_t> cached_file_count_ = 0;  // The size of cached_files_.
  std::map<KernelInodeId, std::set<const FileHandle*>> clone_targets_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
