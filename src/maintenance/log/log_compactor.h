#pragma once

#include "base/context_factory.h"
#include "maintenance/log/log_writer.h"

// Keeps the anchor small and the replay short. None of it is on the path of a confirmation.
namespace sparsefs::maintenance {

struct LogCompactionOptions {
  size_t max_tail_size = 8 * kKiB;
  // A checkpoint is due once the segments are as large as the last one, within these limits.
  uint64_t min_log_size = kMiB;
  uint64_t max_log_size = 128 * kMiB;
  // A client that fails over to another writer must still find its record, so a checkpoint replaces no younger one.
  Duration min_record_age = std::chrono::seconds(5);
};

// Stores a large tail as a segment, merged with the last segments if those are many and small, and proposes it.
Status compact_log_tail(LogWriter& writer, const LogCompactionOptions& options, const CallContext& context);

bool is_checkpoint_due(const LogState& state, const LogCompactionOptions& options);
// Starts a checkpoint unless one is pending, and stores it. It may leave that to a concurrent call. It is computed from
// the log, so that damage in etcd does not enter it. Renews `turn` meanwhile.
Status write_checkpoint(LogWriter& writer, const LogCompactionOptions& options, const ContextFactory& contexts,
                        LogTurn* turn = nullptr);

// Returns once the log has every update of etcd, and a checkpoint.
Status ensure_checkpoint(LogWriter& writer, const ContextFactory& contexts);

// Stores the durable keys of etcd as of `sequence`.
Result<LogCheckpoint> store_etcd_checkpoint(const LogServices& services, etcd::Sequence sequence,
                                            const ContextFactory& contexts, LogTurn* turn);

// Call it if the replay of `state` has found a chunk to be lost. Unless that is because another checkpoint has replaced
// it, the log gives up its checkpoint and its segments, and the next append takes a checkpoint from etcd.
Status discard_unreadable_log(LogWriter& writer, const LogState& state, const Error& loss, const CallContext& context);

}  // namespace sparsefs::maintenance
