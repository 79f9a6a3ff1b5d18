#include "maintenance/log/log_comparison.h"

#include <spdlog/spdlog.h>

#include "etcd/etcd_gateway.h"
#include "format/chunk_set.h"
#include "maintenance/collection/mark.h"
#include "maintenance/log/log_compactor.h"
#include "maintenance/log/log_replay.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"
#include "metadata/records.h"

namespace sparsefs::maintenance {
namespace {

using metadata::KeyDigest;

std::unexpected<Error> make_outdated_error() {
  return make_error(ErrorCode::kStale, "the metadata log has changed during the collection");
}

// Names one key of a bucket whose digests differ.
Result<std::string> describe_difference(const LogServices& services, const LogState& state, etcd::Sequence sequence,
                                        size_t bucket_index, const ContextFactory& contexts) {
  std::map<std::string, std::string> logged_values;
  const auto add_logged_key = [&](const etcd::Put& key) -> Status {
    if (KeyDigest::get_bucket_index(key.key) != bucket_index) return {};
    logged_values[key.key] = TRY(metadata::get_portable_value({key.key, key.value}));
    return {};
  };
  TRY(replay_log(services.store, state, sequence, add_logged_key, contexts));
  std::string difference;
  const auto compare_key = [&](const etcd::KeyValue& key) -> Status {
    if (!etcd::is_durable_key(key.key) || KeyDigest::get_bucket_index(key.key) != bucket_index) return {};
    const auto logged = logged_values.extract(key.key);
    if (logged && logged.mapped() == TRY(metadata::get_portable_value(key))) return {};
    difference =
        std::format("etcd has {} key {}", logged ? "another value for" : "the extra", metadata::quote_name(key.key));
    return {};
  };
  TRY(metadata::scan_durable_prefixes(services.etcd, sequence, compare_key, contexts.make_context()));
  if (!logged_values.empty()) return "etcd lacks key " + metadata::quote_name(logged_values.begin()->first);
  return difference.empty() ? "one etcd member returned other keys than the log has" : difference;
}

Status compare_snapshot(LogWriter& writer, const LogState& state, const metadata::RootSnapshot& snapshot,
                        const ContextFactory& contexts) {
  const LogServices& services = writer.get_services();
  if (state.checkpoint->sequence > snapshot.sequence) return make_outdated_error();
  KeyDigest digest;
  const auto add_key = [&](const etcd::Put& key) { return digest.add_key({key.key, key.value}); };
  if (Status status = replay_log(services.store, state, snapshot.sequence, add_key, contexts); !status) {
    if (!is_loss(status.error())) return status;
    TRY(discard_unreadable_log(writer, state, status.error(), contexts.make_context()));
    return make_outdated_error();
  }
  std::string mismatch;
  if (const std::optional<size_t> bucket_index = digest.find_difference(snapshot.digest)) {
    mismatch = std::format(
        "etcd differs from the metadata log at sequence {}: {}. `sparsefs metadata restore --from-store --overwrite` "
        "repairs it",
        snapshot.sequence,
        describe_difference(services, state, snapshot.sequence, *bucket_index, contexts).value_or("in an unknown key"));
  }
  const etcd::Json comparison{{"time", get_wall_time().time_since_epoch().count()}, {"mismatch", mismatch}};
  const etcd::Put put{metadata::keys::kLogComparison,
                      comparison.dump(-1, ' ', false, etcd::Json::error_handler_t::replace)};
  TRY(services.etcd.execute({.on_success = {put}}, contexts.make_context()));
  if (mismatch.empty()) return {};
  return make_error(ErrorCode::kCorrupt, "nothing was deleted, because {}", mismatch);
}

// Returns the records after `state`, up to at least `sequence`.
Result<std::vector<LogRecord>> read_unconfirmed_records(etcd::KeyValueStore& etcd, LogState state,
                                                        etcd::Sequence sequence, const ContextFactory& contexts) {
  std::vector<LogRecord> records;
  for (PendingRecordReader reader(etcd); state.last_record.sequence < sequence;) {
    PendingRecords pending = TRY(reader.read_records(state, contexts.make_context()));
    if (pending.records.empty()) return make_outdated_error();
    state.last_record = pending.records.back().position;
    state.record_count += pending.records.size();
    std::ranges::move(pending.records, std::back_inserter(records));
  }
  return records;
}

// Only a sweep can free the space that the confirmation needs. A recovery before the next append would undo the
// unconfirmed updates, so the sweep spares each head of the log, unless an update that nobody waits for has removed it.
Status protect_unconfirmed_snapshot(LogWriter& writer, const LogState& state, metadata::RootSnapshot& snapshot,
                                    const ContextFactory& contexts) {
  const LogServices& services = writer.get_services();
  LogState complete = state;
  LogState unawaited = state;
  for (const LogRecord& record : TRY(read_unconfirmed_records(services.etcd, state, snapshot.sequence, contexts))) {
    const etcd::LogRecordBody body = TRY(etcd::decode_log_record_body(record.position.id, record.body));
    if (body.starts_checkpoint) snapshot.pinned_upload_ids.insert(record.position.sequence);
    complete.tail.push_back(record);
    if (!body.is_awaited) unawaited.tail.push_back(record);
  }
  if (!state.checkpoint) return {};
  TRY(compare_snapshot(writer, complete, snapshot, contexts));
  format::ChunkSet root_nodes;
  for (const metadata::CollectionRoot& root : snapshot.roots) {
    if (root.head.revision.root) root_nodes.insert(*root.head.revision.root);
  }
  const auto add_head = [&](const etcd::Put& key) -> Status {
    if (!key.key.starts_with(metadata::keys::kInodes) || !metadata::keys::is_head_or_history_entry(key.key)) return {};
    const metadata::CommitRecord commit = TRY(metadata::decode_commit({key.key, key.value}));
    const std::optional<format::ChunkRef>& node = commit.entry.head.revision.root;
    if (node && root_nodes.insert(*node).second) {
      snapshot.roots.push_back(
          {metadata::CollectionRoot::Kind::kHistory, commit.inode_id, commit.entry.head, snapshot.sequence});
    }
    return {};
  };
  return replay_log(services.store, unawaited, snapshot.sequence, add_head, contexts);
}

}  // namespace

Result<std::optional<LogComparison>> read_log_comparison(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::optional<etcd::KeyValue> key = TRY(etcd.get(metadata::keys::kLogComparison, context));
  if (!key) return std::nullopt;
  return etcd::decode_json(key->value, key->key, [](const etcd::Json& json) {
    return std::optional(
        LogComparison{Timestamp(std::chrono::nanoseconds(json.at("time").get<int64_t>())), json.at("mismatch")});
  });
}

Status protect_log(LogWriter& writer, const SnapshotConfirmation& snapshot_confirmation,
                   metadata::RootSnapshot& snapshot, const ContextFactory& contexts) {
  const auto& [confirmation, earlier_state] = snapshot_confirmation;
  const bool is_store_full = has_error_code(confirmation, ErrorCode::kNoSpace);
  if (!confirmation && !is_store_full) {
    return make_error(confirmation.error().code,
                      "nothing was deleted, because the metadata log has not confirmed the collection: {}",
                      confirmation.error().message);
  }
  const Result<LogState> read = writer.reload_state(contexts.make_context());
  if (is_store_full && has_error_code(read, ErrorCode::kNotFound)) return {};
  const LogState state = TRY(read);
  snapshot.pinned_upload_ids.merge(state.list_upload_ids());
  if (is_store_full) return protect_unconfirmed_snapshot(writer, state, snapshot, contexts);
  if (!state.checkpoint) return {};
  const bool needs_earlier_state = state.checkpoint->sequence > snapshot.sequence && earlier_state.checkpoint &&
                                   earlier_state.generation_id == state.generation_id;
  return compare_snapshot(writer, needs_earlier_state ? earlier_state : state, snapshot, contexts);
}

}  // namespace sparsefs::maintenance
