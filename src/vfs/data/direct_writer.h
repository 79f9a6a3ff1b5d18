#pragma once

#include "vfs/data/mappable_file_table.h"
#include "vfs/environment.h"

namespace sparsefs::vfs {

// Applies `part` of `write` to `file`. `writer` is absent for stores to a mapping.
Status apply_part(overlay::OpenFile& file, const overlay::StagedRange& write, ByteRange part,
                  std::optional<ThreadId> writer, overlay::DeferredWork& work);

// Applies the changes that bypass the page cache, and brings the kernel's pages and size up to date with them
// (journal/page-cache-coherence.md, journal/stacked-mounts.md). The caller must hold no lock. Thread-safe.
class DirectWriter {
 public:
  DirectWriter(const Environment& environment, MappableFileTable& mappable_files)
      : environment_(environment),
        kernel_cache_(environment.services.kernel_cache),
        processes_(environment.services.processes),
        mappable_files_(mappable_files) {}

  // Must precede each request of a write or a clone. See WriteGate. The result is null with one mount.
  Result<WriteGate::Admission> admit_write(KernelInode& node, const Caller& caller);
  // If `buffer` is not empty it is `bytes`, and the file may keep it or free it. The uploads that fall due are added to
  // `work_after_reply`, if that is set and no page has to be written back.
  Status apply_write(FileHandle& handle, uint64_t offset, ByteSpan bytes, Buffer buffer,
                     overlay::DeferredWork* work_after_reply, const Caller& caller);
  // For the result of a direct read whose buffer is a mapping of `handle`.
  Status apply_read_buffer(FileHandle& handle, uint64_t offset, ByteSpan bytes, const Caller& caller);
  // For a truncation, an allocation or a clone, which changes the bytes of `range` and possibly the size. The caller
  // holds a RunningChange and the kernel's inode lock.
  Status apply_change(FileHandle& handle, ByteRange range, const std::function<Status()>& apply, const Caller& caller);
  // Must follow the addition of an O_RDWR handle: a running extension may rely on the absence of dirty pages.
  Status wait_for_extension(KernelInode& node, const Caller& caller);
  // Must follow a write through the page cache that has extended the file to `size`.
  Status raise_retired_sizes(KernelInode& node, uint64_t size, const Caller& caller);

  // Must precede the read of `range` for the page cache.
  void admit_page_read(KernelInode& node, ByteRange range, const Caller& caller);
  // Must precede the reply to a page read through `handle` that ends early, at `end`. See
  // PageCacheGuard::begin_shrink().
  Status wait_for_shrink(FileHandle& handle, uint64_t end, const Caller& caller);
  // Does what the kernel does before an FSYNC, a FLUSH, a direct read or a clone, unless another inode has the pages.
  Status write_back_backing_pages(KernelInode& node, ByteRange range);
  // Must lie between a write to `range` of a file of `previous_size` bytes and the change of the kernel's size.
  void wait_for_tail_readers(KernelInode& node, ByteRange range, uint64_t previous_size, const Caller& caller);
  bool may_have_dirty_pages(FileHandle& handle, ByteRange range);

 private:
  class Extension;
  // The bytes of a write that the kernel needs if it extends the file. Staging may free the rest.
  struct WriteTail {
    uint64_t padding_offset = 0;
    std::vector<uint8_t> padding_bytes;
    uint8_t last_byte = 0;
  };

  Result<TimedMutex::Ownership> lock_size(KernelInode& node, const Caller& caller) const;
  void publish_extension(FileHandle& handle, const Extension& extension, ByteRange range, const WriteTail& tail,
                         const Caller& caller);
  // Publishes the extension as a local filesystem does: the last page changes in place before the size.
  Status write_tail_to_pages(KernelInode& node, uint64_t previous_size, ByteRange range, const WriteTail& tail,
                             const Caller& caller);
  void wait_for_page_holders(KernelInode& node, const Caller& caller);
  void seal_last_page(KernelInode& node, uint64_t previous_size);
  void invalidate_changed_pages(KernelInode& node, ByteRange range, bool may_be_cached);

  const Environment& environment_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  MappableFileTable& mappable_files_;
};

}  // namespace sparsefs::vfs
