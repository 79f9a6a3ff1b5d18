#pragma once

#include "base/context_factory.h"
#include "maintenance/log/log_writer.h"

// How a recovery or a rollback moves the log to a new restore generation: seal_log(), replay_log(), fill etcd,
// attach_log(), and only then let clients in. After a failure, begin again with another generation ID.
namespace sparsefs::maintenance {

// Returns the state of a log that begins now, with etcd's durable keys as its checkpoint. Renews `turn` meanwhile.
Result<LogState> start_log(const LogServices& services, bool stores_checkpoint, const ContextFactory& contexts,
                           LogTurn* turn = nullptr);

// Gives the log to the generation `generation_id`, and returns it. No earlier etcd confirms anything from then on.
// Fails with kNotFound if there is no anchor.
// It calls `on_conflict`, if any, after each lost race.
Result<VersionedLogState> seal_log(store::Anchor& anchor, const std::string& generation_id, const CallContext& context,
                                   const std::function<void()>& on_conflict = {});

struct LogAttachment {
  // The result of seal_log(). If absent, the store must have no anchor, and gets one.
  std::optional<VersionedLogState> sealed;
  // False if etcd has exactly the replayed state of `sealed`, which needs no space in the store. Otherwise etcd's
  // durable keys become the checkpoint, in the same update of the anchor.
  bool replaces_state = false;
  bool is_rollback = false;  // Sets LogState::rollback_sequence.
};

// Continues the log in the generation `generation_id`, which `etcd` holds with `is_restoring` set, and whose sequences
// are above the log's. `etcd` is a client with `is_restorer`, which writes no records by itself. Fails with kConflict
// if another restore has begun in etcd or has sealed the log.
Status attach_log(etcd::KeyValueStore& etcd, store::ChunkStore& store, store::Anchor& anchor,
                  const std::string& generation_id, const LogAttachment& attachment, const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
