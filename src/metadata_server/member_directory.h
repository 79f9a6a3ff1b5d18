#pragma once

#include "base/file.h"
#include "metadata_server/raft_log.h"
#include "metadata_server/supervisor.h"

namespace sparsefs::metadata_server {

struct DiskState {
  LogSummary log;           // Without position and cluster ID if `is_joining`: a learner's log decides no election.
  bool is_joining = false;  // The member gave up its data on purpose, and does not know that it votes again.

  bool operator==(const DiskState&) const = default;
};

// The data directory of a metadata node: etcd's own directory, and marker files that survive a power loss.
class MemberDirectory {
 public:
  // Creates and locks the directory. It waits briefly for the etcd of a killed supervisor to exit.
  static Result<MemberDirectory> open(const std::filesystem::path& path);

  const File& get_lock() const { return lock_; }
  std::filesystem::path get_etcd_path() const;
  Result<DiskState> read_state() const;

  // Moves etcd's directory to "etcd.previous", or deletes it if its log has no data.
  Status discard_data() const;
  // Moves etcd's directory to "etcd.diverged", where it stays until an operator removes it.
  Status discard_diverged_data() const;
  bool has_diverged_data() const;
  // Makes check_start_allowed() fail until a recovery is requested or the directory is emptied.
  Status block_start() const;
  Status check_start_allowed() const;
  // Leaves a log of the voter `identity` whose term is at least `term`. Data of another identity is discarded.
  Status prepare_voter(const MemberIdentity& identity, uint64_t term) const;
  // Discards the data, and marks the directory as that of a learner until finish_join().
  Status begin_join() const;
  Status finish_join() const;
  Status remove_defragmentation_files() const;

  std::optional<RecoveryMode> find_recovery_request() const;
  // Also removes the backup that a recovery made, and undoes block_start().
  Status clear_recovery_request() const;
  std::filesystem::path get_recovery_backup_path() const { return path_ / "recovery.backup"; }

 private:
  MemberDirectory(std::filesystem::path path, File lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Status move_data(const std::filesystem::path& destination) const;
  Status remove_durably(const std::filesystem::path& path) const;

  std::filesystem::path path_;
  File lock_;
};

}  // namespace sparsefs::metadata_server
