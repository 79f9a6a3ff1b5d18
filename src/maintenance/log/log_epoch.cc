#include "maintenance/log/log_epoch.h"

#include "etcd/compaction_hold.h"
#include "etcd/restore_generation.h"
#include "maintenance/log/log_compactor.h"
#include "metadata/log_keys.h"
#include "net/retry.h"

namespace sparsefs::maintenance {
namespace {

std::unexpected<Error> make_superseded_error() {
  return make_error(ErrorCode::kConflict, "another metadata restore has started meanwhile");
}

// Deletes what the log of an earlier generation has left in etcd. Returns the generation's sequence offset.
Result<etcd::Sequence> delete_old_records(etcd::KeyValueStore& etcd, const std::string& generation_id,
                                          const CallContext& context) {
  const std::optional<etcd::KeyValue> key = TRY(etcd.get(etcd::kRestoreGenerationKey, context));
  const etcd::RestoreGeneration generation = TRY(etcd::decode_restore_generation(key ? key->value : ""));
  if (!key || generation.random_id != generation_id) return make_superseded_error();
  // The second condition stops a delayed copy.
  const std::optional<etcd::KeyValue> counter = TRY(etcd.get(etcd::kLogCounterKey, context));
  TRY(etcd.execute({{etcd::require_mod_revision(key->key, key->mod_revision),
                     etcd::require_mod_revision(etcd::kLogCounterKey, counter ? counter->mod_revision : 0)},
                    {etcd::make_prefix_delete(etcd::kLogRecordPrefix), etcd::Delete{metadata::keys::kLogRefusal},
                     etcd::Delete{metadata::keys::kLogComparison}}},
                   context));
  return generation.sequence_offset;
}

}  // namespace

Result<LogState> start_log(const LogServices& services, bool stores_checkpoint, const ContextFactory& contexts,
                           LogTurn* turn) {
  return etcd::retry_with_compaction_hold(
      services.etcd, contexts.make_context(), [&](const CallContext& context) -> Result<LogState> {
        LogState state = TRY(write_checkpoint_record(services.etcd, context));
        if (stores_checkpoint) state.checkpoint = TRY(store_etcd_checkpoint(services, state.upload_id, contexts, turn));
        return state;
      });
}

Result<VersionedLogState> seal_log(store::Anchor& anchor, const std::string& generation_id, const CallContext& context,
                                   const std::function<void()>& on_conflict) {
  for (net::Backoff backoff(Duration(2), Duration(100));;) {
    VersionedLogState sealed = TRY(read_log_state(anchor, context));
    sealed.state.generation_id = generation_id;
    const auto version = anchor.compare_and_swap(sealed.version, encode_log_state(sealed.state), context);
    if (has_error_code(version, ErrorCode::kConflict) && on_conflict) on_conflict();
    if (has_error_code(version, ErrorCode::kConflict) && backoff.wait(context)) continue;
    sealed.version = TRY(version);
    return sealed;
  }
}

Status attach_log(etcd::KeyValueStore& etcd, store::ChunkStore& store, store::Anchor& anchor,
                  const std::string& generation_id, const LogAttachment& attachment, const ContextFactory& contexts) {
  const std::optional<VersionedLogState>& sealed = attachment.sealed;
  const bool replaces_state = attachment.replaces_state || !sealed;
  const etcd::Sequence sequence_offset = TRY(delete_old_records(etcd, generation_id, contexts.make_context()));
  LogState state = TRY(start_log({etcd, store, anchor}, replaces_state, contexts));
  if (state.generation_id != generation_id) return make_superseded_error();
  if (sealed) state.rollback_sequence = sealed->state.rollback_sequence;
  if (attachment.is_rollback) state.rollback_sequence = sequence_offset;
  if (!replaces_state) {
    state.checkpoint = sealed->state.checkpoint;
    state.segments = sealed->state.segments;
    state.tail = sealed->state.tail;
  }
  const std::string content = encode_log_state(state);
  const auto version = sealed ? anchor.compare_and_swap(sealed->version, content, contexts.make_context())
                              : anchor.create(content, contexts.make_context());
  if (has_error_code(version, ErrorCode::kConflict)) return make_superseded_error();
  TRY(version);
  return delete_records(etcd, {}, state.last_record, contexts.make_context());
}

}  // namespace sparsefs::maintenance
