#include "vfs/data/missed_stores.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "vfs/inode/handle.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

// The parts of `range` in which a shared mapping may have dirty pages.
std::vector<ByteRange> list_mapped_ranges(const KernelCache& kernel_cache, KernelInode& node, ByteRange range) {
  const auto may_be_mapped = [&](const FileHandle& handle) {
    return handle.is_mappable() &&
           (handle.get_mode() == HandleMode::kPageCache || kernel_cache.supports_direct_mappings());
  };
  if (!node.get_handles().has_handle(may_be_mapped)) return {};
  return node.get_page_cache().list_mappable_ranges(range);
}

// Returns the cached bytes of `ranges` below `size`, by offset.
Result<std::map<uint64_t, Buffer>> retrieve_cached_bytes(KernelCache& kernel_cache, KernelInodeId id,
                                                         std::span<const ByteRange> ranges, uint64_t size,
                                                         const CallContext& context) {
  const auto page_size = static_cast<uint64_t>(getpagesize());
  std::map<uint64_t, Buffer> parts;
  for (const ByteRange range : ranges) {
    const uint64_t end = std::min(range.end(), size);
    for (uint64_t offset = range.offset; offset < end;) {
      Buffer bytes = TRY(kernel_cache.retrieve_pages(id, {offset, end - offset}, context));
      const uint64_t length = bytes.empty() ? page_size - offset % page_size : bytes.size();
      if (!bytes.empty()) parts.emplace(offset, std::move(bytes));
      offset += length;
    }
  }
  return parts;
}

}  // namespace

// The kernel grants a write lease only to the sole open file of its inode.
bool has_lease(const Environment& environment, InodeTable& inodes, KernelInode& node) {
  if (environment.services.kernel_cache.get_backing_cache() != nullptr) return false;  // The helper opens that inode.
  const std::optional<ThreadId> opener_id = node.get_handles().find_only_opener();
  return opener_id && environment.services.processes.has_lease(*opener_id, inodes.get_inode(node).id);
}

Status write_back_missed_stores(const Environment& environment, InodeTable& inodes, KernelInode& node, ByteRange range,
                                bool holds_inode_lock, const std::stop_token& stop_token) {
  KernelCache& kernel_cache = environment.services.kernel_cache;
  const std::vector<ByteRange> ranges = list_mapped_ranges(kernel_cache, node, range);
  if (ranges.empty()) return {};

  WriteBarrier& barrier = environment.services.barrier;
  const CallContext context{Deadline::max(), Priority::kCommit, stop_token};
  Status status;
  if (has_lease(environment, inodes, node)) status = make_error(ErrorCode::kWouldBlock, "the file has a lease");
  // If the kernel has evicted the helper's name for the file, a rename or an unlink may hold the root directory's lock
  // while it waits for the caller's inode lock. This lookup detects that, and caches the name otherwise.
  if (status && holds_inode_lock && kernel_cache.get_backing_cache() == nullptr) {
    status = barrier.refresh_size(node.get_id(), context.with_timeout(environment.options.root_lock_timeout));
  }
  if (status) {
    status = barrier.write_back_faulting_pages(node.get_current_id(), ranges, holds_inode_lock,
                                               context.with_timeout(environment.options.io_timeout));
  }
  if (status || stop_token.stop_requested()) return convert_io_result(status);
  // An invalidation takes the page locks too, but also drops the pages that a direct read has pinned.
  spdlog::debug("invalidating pages of node {} for their writeback: {}", node.get_id(), status.error().message);
  kernel_cache.invalidate_pages(node, range);
  return convert_io_result(kernel_cache.wait_for_writebacks(node, context));
}

// The kernel writes a dirty page back before it drops it. So the file has the stores to a page that was not cached, if
// it is read afterwards.
Result<Buffer> read_with_missed_stores(const Environment& environment, InodeTable& inodes, KernelInode& node,
                                       ByteRange range, uint64_t size, const std::function<Result<Buffer>()>& read_file,
                                       const std::stop_token& stop_token) {
  KernelCache& kernel_cache = environment.services.kernel_cache;
  const CallContext context{make_deadline(environment.options.io_timeout), Priority::kDemandRead, stop_token};
  const auto cached_parts = retrieve_cached_bytes(kernel_cache, node.get_current_id(),
                                                  list_mapped_ranges(kernel_cache, node, range), size, context);
  Buffer bytes = TRY(read_file());
  const auto is_in_file = [&](const auto& part) {
    const auto& [offset, cached] = part;
    return offset - range.offset + cached.size() <= bytes.size() &&
           std::ranges::equal(cached.span(), bytes.span().subspan(offset - range.offset, cached.size()));
  };
  if (cached_parts && std::ranges::all_of(*cached_parts, is_in_file)) return bytes;
  TRY(write_back_missed_stores(environment, inodes, node, range, /*holds_inode_lock=*/false, stop_token));
  return read_file();
}

}  // namespace sparsefs::vfs
