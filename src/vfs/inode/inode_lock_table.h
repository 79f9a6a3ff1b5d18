#pragma once

#include "vfs/inode/inode_table_state.h"

namespace sparsefs::vfs {

// What file locks mean for the commits, names and opens of the nodes of InodeTable, whose conventions apply.
class InodeLockTable {
 public:
  explicit InodeLockTable(InodeTableState& table) : table_(table) {}

  void record_lock_request(KernelInode& node) EXCLUDES(table_.mutex);
  // `inode` was fetched under a new lock, and is absent if it was removed. Replies that were read earlier can no longer
  // hide an unlink or a rename by the previous holder.
  void record_lock_grant(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(table_.mutex);
  // A lock call has told its caller to reopen the file. That reaches the head only once every handle is closed, so
  // wait_for_reopen() holds back new opens for `timeout`.
  void record_stale_lock_request(KernelInode& node, Duration timeout) EXCLUDES(table_.mutex);
  // Returns when the node is closed, at the end of the last such timeout, or at `deadline`.
  void wait_for_reopen(KernelInode& node, Deadline deadline) EXCLUDES(table_.mutex);
  // Makes later opens of the file share the open `node`. Fails if they share another open node.
  bool try_make_current(const KernelInodePointer& node) EXCLUDES(table_.mutex);
  // The same for a node that gets its first change. It also supersedes an open node that has neither changes nor a
  // later revision.
  void make_written_node_current(const KernelInodePointer& node) EXCLUDES(table_.mutex);
  // See InodeState::Open::lock_key.
  void set_lock_key(KernelInode& node, std::string lock_key) EXCLUDES(table_.mutex);
  // The lock ends while the file is dirty. Its key stays until clear_released_lock_key().
  void record_lock_release(KernelInode& node, bool was_holder_idle) EXCLUDES(table_.mutex);
  void clear_released_lock_key(KernelInode& node) EXCLUDES(table_.mutex);
  void set_guard_locks(KernelInode& node, std::vector<metadata::GuardLock> locks) EXCLUDES(table_.mutex);
  void record_table_init(KernelInode& node) EXCLUDES(table_.mutex);
  void set_table_remote(KernelInode& node, bool is_remote) EXCLUDES(table_.mutex);

 private:
  InodeTableState& table_;
};

}  // namespace sparsefs::vfs
