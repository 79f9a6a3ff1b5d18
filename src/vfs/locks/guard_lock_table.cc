#include "vfs/locks/guard_lock_table.h"

#include <bit>
#include <ranges>

#include "base/hash.h"
#include "vfs/process/ancestors.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxHolderCount = 4096;    // Of one grant, which processes with different ranges can share.
constexpr size_t kMaxReadNameCount = 4096;  // Of one grant.

uint64_t hash_name(const EntryName& name) {
  return std::hash<Hash>()(compute_hash({as_byte_span(std::to_string(name.parent) + "/" + name.name)}));
}

}  // namespace

void GuardLockTable::record_grant(InodeId lock_file_id, const metadata::LockKey& key, const FileHandle& handle,
                                  ThreadId thread_id) {
  if (key.get_creation_sequence() == 0) return;
  const metadata::GuardLock guard_lock{hash_name(inodes_.get_state(*handle.get_node()).last_name),
                                       key.get_creation_sequence(), lock_file_id};
  const ProcessTime time = processes_.get_current_time();
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  const ThreadId opener_thread_id = handle.get_opener().thread_id;
  const ProcessId opener_id =
      opener_thread_id == thread_id ? process_id : processes_.get_process_status(opener_thread_id).id;
  MutexLock lock(mutex_);
  Grant& grant = grants_.try_emplace(lock_file_id, guard_lock, key.get_holder(), time).first->second;
  if (grant.thread_ids.size() >= kMaxHolderCount) return;
  // After `exec 9>lock; flock 9`, the process that took the lock has exited, and the opener holds it.
  grant.thread_ids.insert({thread_id, opener_id == process_id ? thread_id : opener_thread_id});
  grant.process_ids.insert({process_id, opener_id});
}

void GuardLockTable::record_release(InodeId lock_file_id) {
  MutexLock lock(mutex_);
  const auto entry = grants_.extract(lock_file_id);
  if (!entry) return;
  for (const KernelInodePointer& node : entry.mapped().guarded_nodes) {
    if (!may_have_changes(*node)) drop_released_locks(*node);
  }
}

std::optional<ProcessTime> GuardLockTable::add_writable_handle(const FileHandle& handle) {
  const KernelInodePointer& node = handle.get_node();
  const std::vector<metadata::GuardLock> held_locks = list_held_locks(handle.get_opener().thread_id);
  if (held_locks.empty() && inodes_.get_state(*node).open.guard_locks.empty()) return std::nullopt;
  MutexLock lock(mutex_);
  if (!may_have_changes(*node)) drop_released_locks(*node);  // Their changes were discarded.
  const InodeState state = inodes_.get_state(*node);
  std::vector<metadata::GuardLock> locks = state.open.guard_locks;
  std::optional<ProcessTime> first_grant_time;
  for (auto& [lock_file_id, grant] : grants_) {
    if (!std::ranges::contains(held_locks, grant.lock)) continue;
    first_grant_time = std::min(grant.time, first_grant_time.value_or(grant.time));
    if (lock_file_id == state.inode.id || std::ranges::contains(locks, grant.lock) ||
        locks.size() == metadata::kMaxGuardLockCount) {
      continue;
    }
    locks.push_back(grant.lock);
    // At each power of two, so that a holder with many open files does no quadratic work.
    if (std::has_single_bit(grant.guarded_nodes.size())) {
      std::erase_if(grant.guarded_nodes, [&](const KernelInodePointer& other) { return !inodes_.get_file(*other); });
    }
    grant.guarded_nodes.insert(node);
  }
  inodes_.get_locks().set_guard_locks(*node, std::move(locks));
  return first_grant_time;
}

void GuardLockTable::add_read_only_handle(const FileHandle& handle) {
  KernelInode& node = *handle.get_node();
  if (node.is_virtual()) return;
  const std::vector<metadata::GuardLock> held_locks = list_held_locks(handle.get_opener().thread_id);
  if (held_locks.empty()) return;
  const bool reads_next_commit = may_have_changes(node);
  const InodeState state = inodes_.get_state(node);
  const uint64_t name_hash = hash_name(state.last_name);
  MutexLock lock(mutex_);
  for (Grant& grant : grants_ | std::views::values) {
    if (!std::ranges::contains(held_locks, grant.lock)) continue;
    grant.read_sequences.erase(name_hash);
    if (!reads_next_commit && grant.read_sequences.size() < kMaxReadNameCount)
      grant.read_sequences[name_hash] = state.inode.head.get_order();
  }
}

std::vector<metadata::GuardLock> GuardLockTable::add_read_sequences(std::vector<metadata::GuardLock> locks,
                                                                    const EntryName& name) {
  MutexLock lock(mutex_);
  for (metadata::GuardLock& guard_lock : locks) {
    const auto grant = grants_.find(guard_lock.inode_id);
    if (grant == grants_.end() || grant->second.lock != guard_lock) continue;
    const auto& sequences = grant->second.read_sequences;
    if (const auto read = sequences.find(hash_name(name)); read != sequences.end())
      guard_lock.read_sequence = std::max(read->second, guard_lock.grant_sequence);
  }
  return locks;
}

void GuardLockTable::record_commit(KernelInode& node) {
  MutexLock lock(mutex_);
  drop_released_locks(node);
}

std::vector<metadata::GuardLock> GuardLockTable::refresh_locks(std::vector<metadata::GuardLock> locks) {
  MutexLock lock(mutex_);
  for (metadata::GuardLock& guard_lock : locks) {
    const auto found = grants_.find(guard_lock.inode_id);
    guard_lock.has_ended =
        found == grants_.end() || found->second.lock != guard_lock || found->second.registration->is_revoked;
  }
  return locks;
}

std::vector<metadata::GuardLock> GuardLockTable::list_held_locks(ThreadId thread_id) {
  if (MutexLock lock(mutex_); grants_.empty() || thread_id == kUnknownThread) return {};
  const std::vector<ProcessId> process_ids = list_process_and_ancestors(processes_, thread_id);
  std::vector<metadata::GuardLock> locks;
  std::vector<std::tuple<metadata::GuardLock, ProcessTime, ProcessId>> locks_of_ancestors;
  {
    MutexLock lock(mutex_);
    for (const Grant& grant : grants_ | std::views::values) {
      const auto holder = std::ranges::find_first_of(process_ids, grant.process_ids);
      if (grant.thread_ids.contains(thread_id)) {
        locks.push_back(grant.lock);
      } else if (holder != process_ids.end() && holder != process_ids.begin()) {
        locks_of_ancestors.emplace_back(grant.lock, grant.time, *std::prev(holder));
      }
    }
  }
  for (const auto& [lock, grant_time, child_id] : locks_of_ancestors) {
    if (processes_.get_start_time(child_id) > grant_time) locks.push_back(lock);
  }
  return refresh_locks(std::move(locks));
}

void GuardLockTable::drop_released_locks(KernelInode& node) {
  std::vector<metadata::GuardLock> locks = inodes_.get_state(node).open.guard_locks;
  const auto grants = grants_ | std::views::values;
  std::erase_if(locks,
                [&](const metadata::GuardLock& lock) { return !std::ranges::contains(grants, lock, &Grant::lock); });
  inodes_.get_locks().set_guard_locks(node, std::move(locks));
}

bool GuardLockTable::may_have_changes(KernelInode& node) const {
  const auto file = inodes_.get_file(node);
  return file && (file->get_state().is_dirty || node.get_handles().has_handle(&FileHandle::may_have_writable_mapping));
}

}  // namespace sparsefs::vfs
