#pragma once

#include "base/clock.h"
#include "vfs/inode/inode_description.h"
#include "vfs/inode/node_index.h"

namespace sparsefs::vfs {

// What InodeTable shares with its NameBindings and InodeLockTable. One mutex makes each of their methods one atomic
// step.
struct InodeTableState {
  const Duration cache_timeout;
  Clock& clock;
  const std::function<uint64_t()> get_format_version;  // Makes no request.
  std::atomic<uint64_t> change_count = 0;              // See InodeTable::get_change_count().
  std::atomic<bool> can_replace_sizes = true;          // Whether the barrier helper reached its last file for that.
  Mutex mutex;
  ConditionVariable node_closed;
  NodeIndex index GUARDED_BY(mutex);
  // `change_count` after the last change of an inode or its entries, by the inode's ID modulo the size.
  std::vector<uint64_t> last_changes GUARDED_BY(mutex) = std::vector<uint64_t>(4096);

  void record_change(InodeId id) REQUIRES(mutex) { last_changes[id % last_changes.size()] = ++change_count; }
  // May also be true after a change of another inode.
  bool has_changed_since(InodeId id, uint64_t count) const REQUIRES(mutex) {
    return last_changes[id % last_changes.size()] > count;
  }
  InodeState& access_state(KernelInode& node) REQUIRES(mutex) { return node.state_; }
  SteadyClock::time_point get_cache_expiry(KernelInode& node) REQUIRES(mutex);
  InodeDescription make_description(KernelInode& node) REQUIRES(mutex);
  InodeDescription count_lookup(KernelInode& node) REQUIRES(mutex);
  void record_fetch(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time)
      REQUIRES(mutex);
};

}  // namespace sparsefs::vfs
