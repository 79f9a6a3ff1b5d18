#pragma once

#include "metadata/history/unsynced_writes.h"
#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// For metadata::UnsyncedWrite::host_name. Mounts can share a host name, but not the directory of their discard log.
std::string get_mount_name(const Services& services);

// Stores the metadata::UnsyncedWrite of one open file, which keeps other hosts from publishing the
// file without this host's writes. The caller holds a reference to the file, and no lock. Thread-safe.
class UnsyncedWriteMarker {
 public:
  UnsyncedWriteMarker(const Environment& environment, InodeTable& inodes, KernelInode& node)
      : environment_(environment), inodes_(inodes), node_(node) {}

  // Must precede each change. If the base is empty, the first one stores the key, so that it outlives a crash.
  Status mark_first_save(const Caller& caller);
  // For a close. Until then, other hosts may publish a base that has bytes, which is a whole file.
  // `wait_for_flushes` returns once this host's flushes of the file have ended, or after a short time.
  Status mark_closed_file(const Caller& caller, ProcessPhase phase, const std::function<void()>& wait_for_flushes);
  // For the writeback of a mapping whose descriptors may all be closed, so that no close follows.
  void mark_late_stores();
  // These two are for any policy, and give up after resolution_timeout. The first follows the discard, and needs no
  // reference.
  void mark_failed_close() { try_put_key(metadata::UnsyncedCause::kFailedClose); }
  void mark_background_commit() { try_put_key(metadata::UnsyncedCause::kBackgroundCommit); }
  // The file is empty, whatever any host has written to an empty base.
  void remove_first_save(const Caller& caller);
  // The key may have been deleted. Does not wait.
  void reset() { is_first_save_checked_ = has_marked_stores_ = false; }

 private:
  Status put_key(const InodeState& state, bool is_closed, const CallContext& context,
                 metadata::UnsyncedCause cause = metadata::UnsyncedCause::kPolicy,
                 const std::function<void()>& wait_for_flushes = {});
  void try_put_key(metadata::UnsyncedCause cause);

  const Environment& environment_;
  InodeTable& inodes_;
  KernelInode& node_;
  std::atomic<bool> is_first_save_checked_ = false;
  std::atomic<bool> has_marked_stores_ = false;
};

}  // namespace sparsefs::vfs
