#include "vfs/inode/page_refresher.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "vfs/data/changed_ranges.h"
#include "vfs/data/pages.h"
#include "vfs/inode/handle.h"

namespace sparsefs::vfs {
namespace {

// PageCacheGuard keeps twice as many.
constexpr size_t kMaxRangeCount = 32768;
constexpr Duration kMinTimeout{2000};
constexpr uint64_t kCachedBytesPerMillisecond = 4 * kMiB;

// With one mount, a reply that changes the size drops every page, but a store that raises it drops none. The byte that
// it stores is in a changed page.
void raise_size_keeping_pages(KernelCache& kernel_cache, KernelInode& node, uint64_t previous_size, uint64_t size) {
  if (kernel_cache.get_backing_cache() != nullptr || size <= previous_size) return;
  if (!node.get_handles().has_handle([](const FileHandle&) { return true; })) kernel_cache.raise_size(node, size, 0);
}

}  // namespace

std::optional<std::vector<ByteRange>> find_changed_pages(const Environment& environment, const Inode& inode,
                                                         InodeId previous_id, metadata::Head previous,
                                                         uint64_t cached_bytes, const CallContext& context) {
  const CallContext limit = context.with_timeout(
      kMinTimeout + Duration(std::min(cached_bytes, previous.revision.size) / kCachedBytesPerMillisecond));
  // Compaction may have replaced that tree with one that shares more with the head.
  if (const auto history = environment.services.directory_tree.list_history(inode.id, limit)) {
    // The files of one directory edit share a sequence.
    const auto entry = std::ranges::find_if(*history, [&](const metadata::HistoryEntry& candidate) {
      return candidate.inode_id == previous_id && candidate.head.sequence == previous.sequence;
    });
    if (entry != history->end()) previous = entry->head;
  }
  const auto ranges = list_changed_ranges(environment.services.trees, previous, inode.head, kMaxRangeCount, limit);
  if (!ranges) {
    spdlog::debug("cannot compare the cached revision of inode {}: {}", inode.id, ranges.error().message);
    return std::nullopt;
  }
  RangeSet pages;
  for (const ByteRange range : *ranges) {
    const uint64_t begin = round_down_to_page(range.offset);
    pages.assign({begin, round_up_to_page(range.end()) - begin}, {});
  }
  if (const auto [smaller, larger] = std::minmax(previous.revision.size, inode.head.revision.size); smaller < larger) {
    pages.assign({larger, kWholeFile.end() - larger}, {});
  }
  return list_ranges(pages);
}

void drop_outdated_pages(const Environment& environment, InodeTable& inodes, KernelInode& node,
                         const CallContext& context) {
  static auto& kept_bytes =
      get_counter("page_cache_kept_bytes", "Cached bytes that an open of a new revision has kept");
  KernelCache& kernel_cache = environment.services.kernel_cache;
  PageCacheGuard& page_cache = node.get_page_cache();
  const std::optional<metadata::Head> previous = inodes.take_page_head(node);
  if (!previous) return kernel_cache.invalidate_pages(node, kWholeFile);
  const Inode inode = inodes.get_inode(node);
  const auto ranges =
      find_changed_pages(environment, inode, inode.id, *previous, page_cache.count_cached_bytes(), context);
  if (ranges) raise_size_keeping_pages(kernel_cache, node, previous->revision.size, inode.head.revision.size);
  for (const ByteRange range : ranges.value_or(std::vector{kWholeFile})) {
    page_cache.forget_pages(range);
    kernel_cache.invalidate_pages(node, range);
  }
  kernel_cache.invalidate_attributes(node);
  kept_bytes.Increment(static_cast<double>(std::min(page_cache.count_cached_bytes(), inode.head.revision.size)));
}

}  // namespace sparsefs::vfs
