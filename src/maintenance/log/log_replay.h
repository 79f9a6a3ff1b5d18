#pragma once

#include "base/context_factory.h"
#include "maintenance/log/log_state.h"
#include "metadata/backup/backup.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

Result<std::vector<LogRecord>> read_log_segment(store::ChunkStore& store, const LogSegment& segment,
                                                const CallContext& context);

// Visits, in key order, the durable keys as of `sequence`, with their portable values: those of a backup, and the
// image roots of all backups. `sequence` is from that of the checkpoint to that of the last record. The memory use is
// that of the records, whatever the size of the checkpoint.
//
// Fails with kInvalidArgument if `state` has no checkpoint. Once a later checkpoint has replaced that of `state`, a
// sweep may delete its chunks; that cannot happen to a sealed log.
Status replay_log(store::ChunkStore& store, const LogState& state, etcd::Sequence sequence,
                  const metadata::BackupKeyVisitor& visitor, const ContextFactory& contexts);

// Reads every chunk of `state`, if it has a checkpoint.
Status check_log_readable(store::ChunkStore& store, const LogState& state, const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
