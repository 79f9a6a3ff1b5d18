#pragma once

#include "metadata/history/unsynced_writes.h"
#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

struct SavedWriteMarker;

// For metadata::UnsyncedWrite::host_name. Mounts can share a host name, but not the directory of their discard log.
std::string get_mount_name(const Services& services);

// Stores the metadata::UnsyncedWrite of one open file, which keeps other hosts from publishing the
// file without this host's writes. The caller holds a reference to the file, and no lock. Thread-safe.
class UnsyncedWriteMarker {
 public:
  // Longer than an election or a stall of etcd's disk. In an outage it is added to the io_timeout of the commit.
  static constexpr Duration kKeyTimeout{20000};

  UnsyncedWriteMarker(const Environment& environment, InodeTable& inodes, KernelInode& node)
      : environment_(environment), inodes_(inodes), node_(node) {}

  // Must precede each change. If the base is empty, the first one stores the key, so that it outlives a crash.
  Status mark_first_save(const Caller& caller);
  // For a close. Until then, other hosts may publish a base that has bytes, which is a whole file.
  // `wait_for_commits` returns once the flushes of the file that have taken their cuts on this host have ended.
  // With `may_publish`, the closer has stored its draft, and no earlier discard is pending.
  Status mark_closed_file(const Caller& caller, ProcessPhase phase, bool may_publish,
                          const std::function<void()>& wait_for_commits);
  // Whether the last mark_closed_file() has found a first save, and the file has not changed since its draft.
  bool is_publication_due() const;
  // For the writeback of a mapping whose descriptors may all be closed, so that no close follows. Gives up after
  // resolution_timeout.
  void mark_late_stores();
  // For such stores that arrived during a commit, which has deleted their key. `state` must follow that commit, and
  // precede any commit of the stores.
  void remark_late_stores(const InodeState& state, const Caller& caller);
  // These two are for any policy, and give up after kKeyTimeout. The first follows the discard, and needs no reference.
  // The key applies to this host's base, or with `covers_later_head`, to what another host has committed since.
  void mark_failed_close(bool covers_later_head) {
    try_put_key(metadata::UnsyncedCause::kFailedClose, covers_later_head);
  }
  void mark_background_commit() {
    try_put_key(metadata::UnsyncedCause::kBackgroundCommit, /*covers_later_head=*/false);
  }
  // After a discard. Returns the key that etcd still lacks, if any.
  std::optional<metadata::UnsyncedWrite> take_missing_write();
  // The file is empty, whatever any host has written to an empty base.
  void remove_first_save(const Caller& caller);
  bool may_have_first_save_key() const { return is_first_save_checked_; }
  // Deletes this mount's key of an empty file that has no changes, unless it may stand for an earlier save.
  Status remove_unused_key(const Caller& caller);
  // The key may have been deleted. Does not wait.
  void reset() { is_first_save_checked_ = has_marked_stores_ = is_first_save_closed_ = false; }

  // For a handover.
  SavedWriteMarker export_state() const;
  void import_state(const SavedWriteMarker& saved);

 private:
  // A close follows every commit so far, so its key names the head, also if an open handle has kept this host at an
  // older base. Nothing if the file was removed.
  Result<std::optional<etcd::Sequence>> read_head_sequence(InodeId inode_id, const CallContext& context);
  Result<bool> has_first_save(const InodeState& state, const CallContext& context);
  Status put_key(const InodeState& state, etcd::Sequence base_sequence, bool is_closed, const CallContext& context,
                 metadata::UnsyncedCause cause = metadata::UnsyncedCause::kPolicy, Timestamp publication_deadline = {});
  Status put_key_of_late_stores(const CallContext& context);
  void record_missing_key(const Status& status);
  void try_put_key(metadata::UnsyncedCause cause, bool covers_later_head);

  const Environment& environment_;
  InodeTable& inodes_;
  KernelInode& node_;
  std::atomic<bool> is_first_save_checked_ = false;
  std::atomic<bool> has_marked_stores_ = false;
  std::atomic<bool> is_first_save_closed_ = false;
  std::atomic<bool> is_key_missing_ = false;
};

}  // namespace sparsefs::vfs
