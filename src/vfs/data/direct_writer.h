#pragma once

#include "vfs/data/mappable_file_table.h"
#include "vfs/environment.h"

namespace sparsefs::vfs {

// Applies `part` of `write` to `file`. `writer` is absent for stores to a mapping.
Status apply_part(overlay::OpenFile& file, const overlay::StagedRange& write, ByteRange part,
                  std::optional<ThreadId> writer, overlay::DeferredWork& work);

// Applies the changes that bypass the page cache, and brings the kernel's pages and size up to date with them
// (journal/page-cache-coherence.md). The caller must hold no lock. Thread-safe.
class DirectWriter {
 public:
  DirectWriter(const Environment& environment, MappableFileTable& mappable_files)
      : environment_(environment),
        kernel_cache_(environment.services.kernel_cache),
        processes_(environment.services.processes),
        mappable_files_(mappable_files) {}

  // Stages `data`, and applies it to `range`. `last_byte`, the last of `data`, is absent for the buffer of a read. The
  // uploads that fall due are added to `work_after_reply`, if that is set and no page has to be invalidated.
  Status apply_write(FileHandle& handle, ByteRange range, overlay::WriteData data, std::optional<uint8_t> last_byte,
                     overlay::DeferredWork* work_after_reply, const Caller& caller);
  // For any other change of `range`.
  Status apply_change(KernelInode& node, ByteRange range, const PageCacheGuard::Apply& apply);
  // Must lie between a write to `range` of a file of `previous_size` bytes and the change of the kernel's size.
  void wait_for_tail_readers(KernelInode& node, ByteRange range, uint64_t previous_size, const Caller& caller);
  bool may_have_dirty_pages(FileHandle& handle, ByteRange range);

 private:
  void invalidate_changed_pages(KernelInode& node, ByteRange range, bool may_be_cached);

  const Environment& environment_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  MappableFileTable& mappable_files_;
};

}  // namespace sparsefs::vfs
