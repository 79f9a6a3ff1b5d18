#include "vfs/data/missed_stores.h"

#include <spdlog/spdlog.h>

#include "vfs/inode/handle.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

Status write_back_missed_stores(const Environment& environment, KernelInode& node, ByteRange range,
                                bool holds_inode_lock, const std::stop_token& stop_token) {
  KernelCache& kernel_cache = environment.services.kernel_cache;
  const std::vector<ByteRange> ranges = node.get_page_cache().list_mappable_ranges(range);
  const auto may_be_mapped = [&](const FileHandle& handle) {
    return handle.is_mappable() &&
           (handle.get_mode() == HandleMode::kPageCache || kernel_cache.supports_direct_mappings());
  };
  if (ranges.empty() || !node.get_handles().has_handle(may_be_mapped)) return {};

  WriteBarrier& barrier = environment.services.barrier;
  const CallContext context{Deadline::max(), Priority::kCommit, stop_token};
  Status status;
  // If the kernel has evicted the helper's name for the file, a rename or an unlink may hold the root directory's lock
  // while it waits for the caller's inode lock. This lookup detects that, and caches the name otherwise.
  if (holds_inode_lock) {
    status = barrier.refresh_size(node.get_id(), context.with_timeout(environment.options.root_lock_timeout));
  }
  if (status) {
    status = barrier.write_back_faulting_pages(node.get_id(), ranges, holds_inode_lock,
                                               context.with_timeout(environment.options.io_timeout));
  }
  if (status || stop_token.stop_requested()) return convert_io_result(status);
  // An invalidation takes the page locks too, but also drops the pages that a direct read has pinned.
  spdlog::debug("invalidating pages of node {} for their writeback: {}", node.get_id(), status.error().message);
  kernel_cache.invalidate_pages(node, range);
  return {};
}

}  // namespace sparsefs::vfs
