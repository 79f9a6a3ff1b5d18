#pragma once

#include "maintenance/recovery/log_recovery.h"

// Chooses how a restore proceeds: through the metadata log, beside it, or in a cluster that has none.
namespace sparsefs::maintenance {

struct RestoreEnvironment {
  store::StoreOptions store;
  etcd::EtcdOptions etcd;
  net::HttpClient& http;
  ContextFactory contexts;
};

// With neither `path` nor `backup_id`, it asks for the newest state that the chunk store has.
struct RestoreRequest {
  std::filesystem::path path;
  std::optional<etcd::Sequence> backup_id;
  bool overwrite = false;
};

struct RestoreOutcome {
  enum class Kind {
    kRecovery,
    kRollback,
    kCopy,       // A file in an etcd cluster that the store does not use. The log stays with the original cluster.
    kWithoutLog  // Before format version 5.
  };

  Kind kind = Kind::kRecovery;
  RecoverySummary summary;
};

// Fails with kExists if the request needs `overwrite`.
Result<RestoreOutcome> restore_metadata(const RestoreEnvironment& environment, const RestoreRequest& request);

// Returns the backups that the chunk store lists, oldest first. etcd may be empty.
Result<std::vector<metadata::ImageRoot>> list_stored_backups(const RestoreEnvironment& environment);

// Calls `operation` with the metadata log of the store. Returns false if the store has none.
Result<bool> run_log_operation(const RestoreEnvironment& environment,
                               const std::function<Status(LogRecovery&)>& operation);

}  // namespace sparsefs::maintenance
