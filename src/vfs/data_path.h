#pragma once

#include "vfs/attribute_operations.h"
#include "vfs/file_committer.h"

namespace sparsefs::vfs {

// How a read or a write reached the mount.
enum class IoPath {
  kDirect,     // From a call on a direct handle.
  kPageCache,  // A read that fills pages, or a write() that has also changed them.
  kWriteback,  // Pages that a mapping has dirtied. The caller is not the process that stored to them.
};

struct WriteRequest {
  uint64_t offset = 0;
  ByteSpan bytes;
  IoPath path = IoPath::kDirect;
  int flags = 0;  // The status flags of the descriptor, plus those of this call.
};

enum class SeekTarget { kData, kHole };

// The calls that read or change the contents of an open file, and their coherence with the page cache. Thread-safe.
class DataPath {
 public:
  DataPath(const Environment& environment, AttributeOperations& attributes, FileCommitter& committer);

  HandleMode choose_handle_mode(KernelInode& node, int open_flags);

  // The result is short only at the end of the file.
  Result<Buffer> read_range(FileHandle& handle, ByteRange range, IoPath path);
  Status write_range(FileHandle& handle, const WriteRequest& request, const Caller& caller);
  // `mode` is that of fallocate(2). Reserves no space: the store allocates it at upload.
  Status allocate_range(FileHandle& handle, ByteRange range, int mode, const Caller& caller);
  // Returns nothing if there is no such offset from `start` on.
  Result<std::optional<uint64_t>> find_offset(FileHandle& handle, uint64_t start, SeekTarget target);
  // Returns the number of bytes cloned. On kUnsupported the kernel copies the bytes itself.
  Result<uint64_t> clone_range(FileHandle& source, ByteRange source_range, FileHandle& target, uint64_t target_offset,
                               const Caller& caller);

 private:
  Status apply_write(FileHandle& handle, const overlay::StagedRange& write, IoPath path, ThreadId thread_id);
  // Applies a change that bypasses the page cache.
  Status apply_direct_change(KernelInode& node, ByteRange range, const PageCacheGuard::Apply& apply);

  KernelCache& kernel_cache_;
  AttributeOperations& attributes_;
  FileCommitter& committer_;
};

}  // namespace sparsefs::vfs
