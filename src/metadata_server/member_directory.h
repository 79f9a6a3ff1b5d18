#pragma once

#include "base/file.h"
#include "metadata_server/raft_log.h"
#include "metadata_server/supervisor.h"

namespace sparsefs::metadata_server {

struct DiskState {
  LogSummary log;           // Without position and cluster ID if `is_joining`: a learner's log decides no election.
  bool is_joining = false;  // The member gave up its data on purpose, and does not know that it votes again.
  // etcd's files have keys of a filesystem although `log` has no data, so the start of the log is corrupt or missing.
  bool has_unreadable_data = false;
  std::string
      peer_address;  // Of the member whose log this is. Empty until that has served under release 0.4.0 or later.

  bool operator==(const DiskState&) const = default;
};

// The data directory of a metadata node: etcd's own directory, and marker files that survive a power loss.
class MemberDirectory {
 public:
  using DirectoryCreator = std::function<Status(const std::filesystem::path&)>;

  // Creates and locks the directory. It waits briefly for the etcd of a killed supervisor to exit.
  static Result<MemberDirectory> open(const std::filesystem::path& path);

  const File& get_lock() const { return lock_; }
  std::filesystem::path get_etcd_path() const;
  Result<DiskState> read_state() const;

  // Moves etcd's directory to "etcd.previous", or deletes it if neither its log nor any other file has data.
  Status discard_data() const;
  // Moves etcd's directory to "etcd.diverged", where it stays until an operator removes it.
  Status discard_diverged_data() const;
  bool has_diverged_data() const;
  // Makes check_start_allowed() fail until a recovery is requested or the directory is emptied.
  Status block_start() const;
  Status check_start_allowed() const;
  // Leaves a log of the voter `identity` whose term is at least `term`. Unreadable data, and that of another identity,
  // is discarded.
  Status prepare_voter(const MemberIdentity& identity, uint64_t term) const;
  // Discards the data, and marks the directory as that of a learner until finish_join().
  Status begin_join() const;
  Status finish_join() const;
  // Stores the address inside etcd's directory, so that a copy or a move of the log has it too.
  Status record_peer_address(const std::string& peer_address) const;
  Status remove_defragmentation_files() const;

  std::optional<RecoveryMode> find_recovery_request() const;
  // Copies etcd's directory to "etcd.original" before a recovery first changes it.
  Status preserve_original_data() const;
  // Atomically and durably replaces etcd's directory with the one that `create` makes at the path that it receives.
  Status replace_data(const DirectoryCreator& create) const;
  // Whether a recovery has begun and not ended.
  bool is_recovering() const;
  // Also removes the backup that a recovery made, moves its original data to "etcd.previous", and undoes block_start().
  Status clear_recovery_request() const;
  // Removes only the request, for a recovery that has not begun.
  Status drop_recovery_request() const;
  std::filesystem::path get_recovery_backup_path() const;

 private:
  MemberDirectory(std::filesystem::path path, File lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Status move_data(const std::filesystem::path& source, const std::filesystem::path& destination) const;
  Result<std::filesystem::path> create_synced_directory(const DirectoryCreator& create) const;
  Status remove_durably(const std::filesystem::path& path) const;

  std::filesystem::path path_;
  File lock_;
};

}  // namespace sparsefs::metadata_server
