#pragma once

#include "base/file.h"
#include "metadata_server/raft_log.h"
#include "metadata_server/supervisor.h"

namespace sparsefs::metadata_server {

// The data directory of a metadata node: etcd's own directory, and marker files that survive a power loss.
class MemberDirectory {
 public:
  // Creates and locks the directory. It waits briefly for the etcd of a killed supervisor to exit.
  static Result<MemberDirectory> open(const std::filesystem::path& path, const std::stop_token& stop_token);

  const File& get_lock() const { return lock_; }
  std::filesystem::path get_etcd_path() const { return path_ / "etcd"; }
  // Zeros during a join, since a learner's log must not decide an election.
  Result<LogSummary> read_log_summary() const;

  // Moves etcd's data to "etcd.previous", or deletes that of an unfinished join, and marks the start of a join.
  Status begin_join() const;
  Status finish_join() const;
  // Leaves an empty directory for a member of a new cluster.
  Status reset_for_bootstrap() const;

  std::optional<RecoveryMode> find_recovery_request() const;
  // Also removes the backup that a recovery made.
  Status clear_recovery_request() const;
  std::filesystem::path get_recovery_backup_path() const { return path_ / "recovery.backup"; }

 private:
  MemberDirectory(std::filesystem::path path, File lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Status remove_durably(const std::filesystem::path& path) const;

  std::filesystem::path path_;
  File lock_;
};

}  // namespace sparsefs::metadata_server
