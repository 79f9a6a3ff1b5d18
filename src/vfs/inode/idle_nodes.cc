#include "vfs/inode/idle_nodes.h"

#include <ranges>

namespace sparsefs::vfs {

std::vector<KernelInodeId> select_idle_nodes(InodeTable& inodes, SteadyClock::time_point now,
                                             const IdleNodeLimits& limits) {
  using Candidates = std::vector<std::pair<SteadyClock::time_point, KernelInodeId>>;
  if (inodes.count_nodes() <= limits.min_node_count) return {};
  Candidates uncached_nodes;
  Candidates cached_files;
  for (const KernelInodePointer& node : inodes.list_nodes()) {
    const std::optional<SteadyClock::time_point> fetch_time = inodes.find_fetch_time_if_closed(*node);
    const uint64_t cached_bytes = node->get_page_cache().count_cached_bytes();
    if (!fetch_time || node->get_id() == kRootKernelInodeId || cached_bytes > kMiB) continue;
    (cached_bytes == 0 ? uncached_nodes : cached_files).emplace_back(*fetch_time, node->get_current_id());
  }
  std::vector<KernelInodeId> ids;
  const auto add_oldest = [&](Candidates& candidates, size_t kept_count, SteadyClock::time_point max_fetch_time) {
    std::ranges::sort(candidates, std::greater());
    for (const auto& [fetch_time, id] : candidates | std::views::drop(kept_count)) {
      if (fetch_time <= max_fetch_time) ids.push_back(id);
    }
  };
  add_oldest(uncached_nodes, limits.min_node_count, now - limits.min_idle_time);
  add_oldest(cached_files, limits.max_cached_file_count, now);
  std::ranges::sort(ids, std::greater());  // A directory can go only after its entries, whose IDs are mostly higher.
  return ids;
}

}  // namespace sparsefs::vfs
