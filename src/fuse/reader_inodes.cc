#include "fuse/reader_inodes.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "vfs/system_call.h"

namespace sparsefs::fuse {
namespace {

bool is_opening_read_only(vfs::ThreadId thread_id) {
  constexpr Duration kSleepTimeout{100};
  const auto call = procfs::read_system_call(thread_id, kSleepTimeout);
  return call && call->number == SYS_openat &&
         (call->arguments[2] & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH)) == O_RDONLY;
}

}  // namespace

uint64_t ReaderInodes::select_node_id(vfs::KernelInodeId id, const struct stat& attributes, vfs::ThreadId thread_id) {
  const bool is_large_file =
      min_file_size_ > 0 && S_ISREG(attributes.st_mode) && std::cmp_greater_equal(attributes.st_size, min_file_size_);
  if (!is_large_file || !is_opening_read_only(thread_id)) return id;
  const MutexLock lock(mutex_);
  ++lookup_counts_[id];
  return id | kReaderInodeBit;
}

void ReaderInodes::forget_lookups(uint64_t node_id, uint64_t lookup_count) {
  if ((node_id & kReaderInodeBit) == 0) return;
  const MutexLock lock(mutex_);
  const vfs::KernelInodeId id = node_id & ~kReaderInodeBit;
  lookup_counts_.at(id) -= lookup_count;
  if (lookup_counts_.at(id) == 0) lookup_counts_.erase(id);
}

bool ReaderInodes::has_reader_inode(vfs::KernelInodeId id) {
  if (min_file_size_ == 0) return false;
  const MutexLock lock(mutex_);
  return lookup_counts_.contains(id);
}

}  // namespace sparsefs::fuse
