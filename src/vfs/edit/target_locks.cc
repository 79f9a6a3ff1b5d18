#include "vfs/edit/target_locks.h"

#include "metadata/locks/guard_lock_selection.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/locks/lock_reaper.h"
#include "metadata/locks/lock_table.h"
#include "metadata/records.h"
#include "net/retry.h"
#include "vfs/locks/file_locks.h"
#include "vfs/process/ancestors.h"

namespace sparsefs::vfs {
namespace {

constexpr Duration kReleaseTimeout{2000};

std::vector<metadata::GuardLock> list_caller_locks(const EditCall& call, InodeId id) {
  GuardLockTable& table = call.mount.file_locks.get_guard_locks();
  std::vector<metadata::GuardLock> locks = table.list_held_locks(call.caller.thread_id);
  if (const auto lock = table.find_process_lock(id, call.caller.thread_id)) locks.push_back(*lock);
  return locks;
}

}  // namespace

TargetLocks::TargetLocks(const EditCall& call, InodeId id)
    : call_(call), id_(id), held_locks_(list_caller_locks(call, id)) {
  for (const metadata::GuardLock& lock : held_locks_) {
    if (lock.inode_id == id_) own_key_sequence_ = std::max(own_key_sequence_, lock.grant_sequence);
  }
}

etcd::Compare TargetLocks::make_condition() const {
  const std::string prefix = metadata::format_kind_prefix(id_, metadata::LockKind::kExclusive);
  etcd::Compare condition = etcd::require_unchanged_since(prefix, own_key_sequence_);
  condition.range_end = etcd::get_prefix_end(prefix);
  return condition;
}

Status TargetLocks::check_no_other_holder() const {
  if (TRY(call_.etcd.execute({{make_condition()}}, call_.make_context())).succeeded) return {};
  return make_error(ErrorCode::kConflict, "another process has a write lock on {}",
                    metadata::quote_name(call_.edit.target.name));
}

// No other reaper may be running to end the period.
Status TargetLocks::wait_for_reclaimed_locks() const {
  metadata::LockReaper reaper(call_.etcd, call_.services.clock);
  const CallContext context = call_.make_context();
  while (TRY(call_.etcd.get(metadata::keys::kLockGracePeriod, call_.make_context()))) {
    if (context.is_expired()) {
      return make_error(ErrorCode::kIo, "hosts are still reclaiming their locks after a metadata restore");
    }
    TRY(reaper.run_pass(call_.make_context()));
    call_.services.clock.sleep_for(metadata::LockReaper::kPassInterval, context.stop_token);
  }
  return {};
}

// The caller's grant may also be a lost one, whose lock another process of this host has had since.
Status TargetLocks::find_own_reclaimed_key() {
  const auto has_present_grant = [&](ProcessId process_id) {
    const auto lock = call_.mount.file_locks.get_guard_locks().find_process_lock(id_, process_id);
    return lock && lock->grant_sequence == own_key_sequence_;
  };
  std::set<std::string> reclaimed_keys;
  call_.services.cluster_locks.visit_state([&](const metadata::ClusterLockState& state) {
    for (const auto& [key, lock] : state.held_locks) {
      if (lock.inode_id == id_ && lock.reclaimed_key) reclaimed_keys.insert(lock.reclaimed_key->get_key());
    }
  });
  if (reclaimed_keys.empty() ||
      std::ranges::none_of(list_process_and_ancestors(call_.services.processes, call_.caller.thread_id),
                           has_present_grant)) {
    return {};
  }
  const etcd::Get get = etcd::make_prefix_get(metadata::format_kind_prefix(id_, metadata::LockKind::kExclusive));
  const auto keys = TRY(call_.etcd.execute({.on_success = {get}}, call_.make_context())).results.at(0);
  if (keys.size() == 1 && reclaimed_keys.contains(keys.front().key)) own_key_sequence_ = keys.front().mod_revision;
  return {};
}

Status TargetLocks::wait_for_other_holders() {
  TRY(wait_for_reclaimed_locks());
  TRY(find_own_reclaimed_key());
  const CallContext limit = call_.make_context().with_timeout(kReleaseTimeout);
  for (net::Backoff backoff;;) {
    Status status = check_no_other_holder();
    if (!has_error_code(status, ErrorCode::kConflict) || !backoff.wait(limit)) return status;
  }
}

std::vector<metadata::GuardLock> TargetLocks::list_guard_locks(const metadata::Head& head) const {
  std::vector<metadata::GuardLock> locks = metadata::select_guard_locks(held_locks_, id_);
  for (metadata::GuardLock& lock : locks) lock.read_sequence = head.get_order();
  return locks;
}

void TargetLocks::update_locked_file() const {
  if (!std::ranges::contains(held_locks_, id_, &metadata::GuardLock::inode_id)) return;
  if (const KernelInodePointer node = call_.mount.inodes.find_open_node(id_)) {
    call_.mount.file_locks.move_locked_file(*node, call_.caller);
  }
}

}  // namespace sparsefs::vfs
