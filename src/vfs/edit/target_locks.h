#pragma once

#include "vfs/edit/edit_call.h"

namespace sparsefs::vfs {

// Keeps the commit of an edit from falling inside the update of a lock's holder, which would then revert it. The caller
// of the edit may be that holder, in the sense of GuardLockTable::list_held_locks(), or another of its threads.
class TargetLocks {
 public:
  TargetLocks(const EditCall& call, InodeId id);

  // Fails with kConflict while anyone else has a write lock on the file.
  Status check_no_other_holder() const;
  // The same after a wait, because the release of a lock can follow the return of its close, and its reclaim a restore.
  Status wait_for_other_holders();
  // That check, for the commit.
  etcd::Compare make_condition() const;
  // The caller's locks on other files, for its commit over `head`.
  std::vector<metadata::GuardLock> list_guard_locks(const metadata::Head& head) const;
  // After that commit. A file that the caller has locked follows it, or else can commit no more.
  void update_locked_file() const;

 private:
  // A metadata restore deletes every lock, and hosts take theirs again during a grace period.
  Status wait_for_reclaimed_locks() const;
  Status find_own_reclaimed_key();

  const EditCall& call_;
  const InodeId id_;
  const std::vector<metadata::GuardLock> held_locks_;
  etcd::Sequence own_key_sequence_ = 0;  // Of the caller's lock on the file.
};

}  // namespace sparsefs::vfs
