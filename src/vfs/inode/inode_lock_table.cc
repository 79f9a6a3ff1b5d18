#include "vfs/inode/inode_lock_table.h"

namespace sparsefs::vfs {

void InodeLockTable::record_lock_request(KernelInode& node) {
  MutexLock lock(table_.mutex);
  table_.access_state(node).open.has_lock_requests = true;
  table_.access_state(node).has_had_lock_request = true;
}

void InodeLockTable::record_lock_grant(KernelInode& node, const std::optional<Inode>& inode,
                                       SteadyClock::time_point fetch_time) {
  MutexLock lock(table_.mutex);
  table_.record_fetch(node, inode, fetch_time);
  InodeState& state = table_.access_state(node);
  // The holder calls stat on the lock file's path, and SQLite on its journal, to find out what the previous one did.
  InodeState& root = table_.access_state(*table_.index.find_node(kRootKernelInodeId));
  root.lock_time = std::max(root.lock_time, fetch_time);
  if (inode) return;
  state.open.is_locked_after_removal = state.open.file != nullptr;
  table_.index.get_names().unbind_node(node);
}

void InodeLockTable::record_stale_lock_request(KernelInode& node, Duration timeout) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  if (open.file) open.reopen_deadline = make_deadline(timeout);
}

void InodeLockTable::wait_for_reopen(KernelInode& node, Deadline deadline) {
  MutexLock lock(table_.mutex);
  while (true) {
    const Deadline wake_time = std::min(deadline, table_.access_state(node).open.reopen_deadline);
    if (SteadyClock::now() >= wake_time) return;
    table_.node_closed.wait_until(table_.mutex, wake_time);
  }
}

bool InodeLockTable::try_make_current(const KernelInodePointer& node) {
  MutexLock lock(table_.mutex);
  const KernelInodePointer current = table_.index.find_current_node(table_.access_state(*node).inode.id);
  if (current && current != node && table_.access_state(*current).open.file) return false;
  table_.index.make_current(node);
  return true;
}

void InodeLockTable::make_written_node_current(const KernelInodePointer& node) {
  MutexLock lock(table_.mutex);
  const Inode& inode = table_.access_state(*node).inode;
  const KernelInodePointer current = table_.index.find_current_node(inode.id);
  if (current && current != node) {
    const InodeState& state = table_.access_state(*current);
    if (state.open.file) {
      if (state.open.file->get_state().is_dirty || state.inode.head.get_order() > inode.head.get_order()) return;
      table_.index.supersede_node(*current);
    }
  }
  table_.index.make_current(node);
}

void InodeLockTable::set_lock_key(KernelInode& node, std::string lock_key) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  if (open.file) open.lock_key = std::move(lock_key);
  open.is_lock_released = false;
}

void InodeLockTable::record_lock_release(KernelInode& node, bool was_holder_idle) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  open.is_lock_released = open.file != nullptr;
  open.was_holder_idle = was_holder_idle;
}

void InodeLockTable::clear_released_lock_key(KernelInode& node) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  if (std::exchange(open.is_lock_released, false)) open.lock_key.clear();
}

void InodeLockTable::set_guard_locks(KernelInode& node, std::vector<metadata::GuardLock> locks) {
  MutexLock lock(table_.mutex);
  InodeState::Open& open = table_.access_state(node).open;
  if (open.file) open.guard_locks = std::move(locks);
}

void InodeLockTable::set_table_remote(KernelInode& node, bool is_remote) {
  MutexLock lock(table_.mutex);
  table_.access_state(node).open.is_table_remote = is_remote;
}

void InodeLockTable::record_table_init(KernelInode& node) {
  MutexLock lock(table_.mutex);
  table_.access_state(node).open.table_init_time = table_.clock.now();
}

}  // namespace sparsefs::vfs
