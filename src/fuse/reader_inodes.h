#pragma once

#include <sys/stat.h>

#include <unordered_map>

#include "base/mutex.h"
#include "vfs/caller.h"
#include "vfs/kernel_inode.h"

namespace sparsefs::fuse {

// The kernel serializes the direct writes to an inode that has a page-cache handle. So the read-only opens of a large
// file get a second kernel inode, whose node ID is the file's with this bit set. The vfs module never sees the bit.
inline constexpr uint64_t kReaderInodeBit = uint64_t{1} << 62;

// Tracks which files have a reader inode. Thread-safe.
class ReaderInodes {
 public:
  // A `min_file_size` of 0 disables it.
  explicit ReaderInodes(uint64_t min_file_size) : min_file_size_(min_file_size) {}

  // Returns the node ID for the reply to a lookup by `thread_id`, and counts that lookup.
  uint64_t select_node_id(vfs::KernelInodeId id, const struct stat& attributes, vfs::ThreadId thread_id)
      EXCLUDES(mutex_);
  void forget_lookups(uint64_t node_id, uint64_t lookup_count) EXCLUDES(mutex_);
  bool has_reader_inode(vfs::KernelInodeId id) EXCLUDES(mutex_);

 private:
  const uint64_t min_file_size_;
  Mutex mutex_;
  std::unordered_map<vfs::KernelInodeId, uint64_t> lookup_counts_ GUARDED_BY(mutex_);
};

// Whether the request that this thread serves came through a reader inode.
inline thread_local bool is_reader_inode_request = false;

}  // namespace sparsefs::fuse
