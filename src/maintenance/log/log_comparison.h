#pragma once

#include "base/context_factory.h"
#include "maintenance/log/log_writer.h"
#include "metadata/collection_roots.h"

// What a collection needs from the log before it may delete anything.
namespace sparsefs::maintenance {

struct LogComparison {
  Timestamp time;
  std::string mismatch;  // Empty if etcd and the log were equal.
};
// Returns the result of the last comparison, if there was one.
Result<std::optional<LogComparison>> read_log_comparison(etcd::KeyValueStore& etcd, const CallContext& context);

struct SnapshotConfirmation {
  Status status;   // Of the wait for the snapshot's record.
  LogState state;  // Directly after that, if it succeeded. A later checkpoint cannot be replayed up to the snapshot.
};

// Makes a sweep of `snapshot` safe: what it deletes is then garbage in every state that a recovery can give, and is no
// part of the log. If the store was too full for the confirmation, the snapshot gains the heads that an unconfirmed
// commit or rename has replaced.
//
// Fails with kCorrupt if the snapshot's keys differ from the replayed log, and with kStale if it needs a new snapshot.
Status protect_log(LogWriter& writer, const SnapshotConfirmation& confirmation, metadata::RootSnapshot& snapshot,
                   const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
