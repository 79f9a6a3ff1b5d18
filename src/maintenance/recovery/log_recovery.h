#pragma once

#include "maintenance/recovery/recovery_store.h"
#include "maintenance/recovery/rollback_plan.h"

namespace sparsefs::maintenance {

struct RecoverySummary {
  etcd::Sequence sequence = 0;  // The metadata is as of this sequence.
  uint64_t key_count = 0;
  std::vector<etcd::Sequence> newer_backup_ids;
  std::set<metadata::InodeId> damaged_files;
};

// Fills etcd from the metadata log or from a backup, in a new restore generation, which fences every host. From then on
// the log confirms nothing for any other etcd cluster. After a failure or a kill, the same call can be made again.
//
// Unless `overwrite`, it fails with kExists if etcd holds a filesystem that the log would serve, or another one.
class LogRecovery {
 public:
  // `etcd` is a client with `is_restorer`, and `store.has_log` is set.
  LogRecovery(etcd::KeyValueStore& etcd, RecoveryStore& store, ContextFactory contexts)
      : etcd_(etcd), store_(store), contexts_(std::move(contexts)) {}

  // Gives the newest confirmed state, and needs no space in the store. Fails with kNotFound if the log has no
  // checkpoint.
  Result<RecoverySummary> recover_confirmed_state(bool overwrite);
  // Gives the state of `backup`; see plan_rollback().
  Result<RecoverySummary> roll_back(metadata::BackupContents backup, bool overwrite);
  // Fails with kConflict if etcd holds a generation that a later one has replaced, as in another etcd cluster.
  Status check_log_not_taken();
  // If etcd was restored without the log, rolls back to its present contents. Otherwise returns nothing.
  Result<std::optional<RecoverySummary>> attach_detached_etcd();

  // Returns the backups of the newest confirmed state, oldest first. Fails like recover_confirmed_state().
  Result<std::vector<metadata::ImageRoot>> list_backups();

  // For an anchor whose majority is lost for good. Returns true if the log has begun again from etcd, and false if etcd
  // lacks updates of the surviving value, so that a recovery must follow. Fails with kExists if the anchor answers.
  Result<bool> replace_lost_anchor();

 private:
  struct Target;
  struct Contents;
  using ContentsReader = std::function<Result<Contents>(const Target&, const LogState& sealed, etcd::Sequence offset)>;

  Result<LogState> read_log();
  Result<Target> inspect_etcd(const LogState& state);
  // Whether the log of a later generation has confirmed more for etcd than `survivor` has.
  Result<bool> has_later_generation(const LogState& survivor);
  Result<Target> prepare_etcd(bool overwrite);
  Result<std::vector<etcd::Put>> replay_keys(const LogState& state);
  Result<std::vector<etcd::Put>> read_etcd_keys();
  Result<std::vector<etcd::Put>> read_present_keys(const Target& target, const LogState& sealed);
  Result<RecoverySummary> start_generation(const Target& target, const ContentsReader& read_contents);

  etcd::KeyValueStore& etcd_;
  RecoveryStore& store_;
  const ContextFactory contexts_;
};

}  // namespace sparsefs::maintenance
