#pragma once

#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

struct IdleNodeLimits {
  Duration min_idle_time{5000};
  // This many nodes stay, however long they are idle.
  size_t min_node_count = 4096;
  // Beyond this many files with one MiB of cached pages or less, the oldest lose them. A larger file never does.
  size_t max_cached_file_count = 100'000;
};

// Returns the IDs of the closed nodes that the kernel should forget.
std::vector<KernelInodeId> select_idle_nodes(InodeTable& inodes, SteadyClock::time_point now,
                                             const IdleNodeLimits& limits = {});

}  // namespace sparsefs::vfs
