#include "maintenance/recovery/log_recovery.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "etcd/compaction_hold.h"
#include "maintenance/collection/mark.h"
#include "maintenance/log/log_compactor.h"
#include "maintenance/log/log_epoch.h"
#include "maintenance/log/log_replay.h"
#include "metadata/backup/restore_steps.h"
#include "metadata/durable_keys.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"

namespace sparsefs::maintenance {
namespace {

namespace keys = metadata::keys;

constexpr Duration kAnchorTimeout = std::chrono::seconds(15);
constexpr Duration kUncontendedTimeout = std::chrono::seconds(3);  // After it, the other writers are asked to pause.
constexpr const char* kLockPrefix = "sparsefs-lock/";

// Lets the previous etcd go on, unless another restore has begun.
void unseal_log(store::Anchor& anchor, VersionedLogState sealed, const std::string& generation_id) {
  sealed.state.generation_id = generation_id;
  const auto version =
      anchor.compare_and_swap(sealed.version, encode_log_state(sealed.state), {make_deadline(kAnchorTimeout)});
  if (!version) spdlog::warn("commits fail until a metadata restore succeeds: {}", version.error().message);
}

Result<etcd::Sequence> read_sequence(etcd::KeyValueStore& etcd, const CallContext& context) {
  return TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, context)).revision;
}

}  // namespace

// The etcd cluster that is to be filled.
struct LogRecovery::Target {
  bool has_filesystem = false;  // A whole one.
  bool has_same_store = false;
  LogRelation relation = LogRelation::kIsBehind;
  etcd::Sequence revision = 0;
  etcd::Sequence generation_revision = 0;
  std::string log_generation_id;  // The anchor's, before the seal.

  bool is_current() const { return relation == LogRelation::kContinues || relation == LogRelation::kIsAhead; }
};

struct LogRecovery::Contents {
  std::vector<etcd::Put> keys;
  LogAttachment attachment;
  RecoverySummary summary;
};

Result<LogState> LogRecovery::read_log() {
  auto log = read_log_state(*store_.anchor, contexts_.make_context().with_timeout(kAnchorTimeout));
  if (log) return std::move(log->state);
  return make_error(log.error().code == ErrorCode::kCancelled ? ErrorCode::kCancelled : ErrorCode::kUnavailable,
                    "cannot read the anchor of the metadata log: {}. Bring the chunk store back. If most copies of the "
                    "anchor are lost for good, run `sparsefs metadata recover --new-anchor`",
                    log.error().message);
}

Result<LogRecovery::Target> LogRecovery::inspect_etcd(const LogState& state) {
  const CallContext context = contexts_.make_context();
  etcd::Transaction read;
  const auto format = read.add_get({.key = keys::kFormat, .count_only = true});
  const auto generation_key = read.add_get({etcd::kRestoreGenerationKey});
  const auto result = TRY(etcd_.execute(read, context));
  const etcd::KeyValue* generation = result.find_key(generation_key);
  const bool is_restoring =
      generation != nullptr && TRY(etcd::decode_restore_generation(generation->value)).is_restoring;
  Target target{.has_filesystem = result.get_count(format) > 0 && !is_restoring,
                .revision = result.revision,
                .generation_revision = generation == nullptr ? 0 : generation->mod_revision,
                .log_generation_id = state.generation_id};
  if (!target.has_filesystem) return target;

  const auto find_relation = [&]() -> Status {
    const std::optional<etcd::KeyValue> key = TRY(etcd_.get(store_.identity_key.key, context));
    target.has_same_store = key && TRY(metadata::get_store_identity(std::array{etcd::Put{key->key, key->value}})) ==
                                       TRY(metadata::get_store_identity({&store_.identity_key, 1}));
    target.relation = target.has_same_store ? TRY(PendingRecordReader(etcd_).read_records(state, context)).relation
                                            : LogRelation::kIsDetached;
    return {};
  };
  // An etcd with damaged keys counts as outdated.
  if (const Status status = find_relation(); !has_error_code(status, ErrorCode::kCorrupt)) TRY(status);
  return target;
}

Result<LogRecovery::Target> LogRecovery::prepare_etcd(bool overwrite) {
  const LogState state = TRY(read_log());
  Target target = TRY(inspect_etcd(state));
  if (target.has_filesystem && target.relation != LogRelation::kIsBehind && !overwrite) {
    return make_error(ErrorCode::kExists, "the etcd cluster already holds a filesystem");
  }
  if (!target.is_current()) return target;
  // This saves the updates that nobody has waited for. A full store may refuse them.
  const CallContext context = contexts_.make_context();
  Status status;
  for (Duration timeout = kUncontendedTimeout;; timeout *= 2) {
    const CallContext attempt = target.relation == LogRelation::kContinues ? context.with_timeout(timeout) : context;
    status = LogWriter({etcd_, *store_.chunks, *store_.anchor}).append_records(attempt);
    if (!has_error_code(status, ErrorCode::kUnavailable) || !attempt.is_expired() || context.is_expired()) break;
    TRY(request_log_pause(etcd_, context));
  }
  if (!has_error_code(status, ErrorCode::kNoSpace)) TRY(status);
  return target;
}

Result<std::vector<etcd::Put>> LogRecovery::replay_keys(const LogState& state) {
  if (!state.checkpoint) return make_error(ErrorCode::kNotFound, "the metadata log has no checkpoint yet");
  std::vector<etcd::Put> durable_keys;
  const auto add_key = [&](const etcd::Put& key) {
    durable_keys.push_back(key);
    return Status();
  };
  const Status status = replay_log(*store_.chunks, state, state.last_record.sequence, add_key, contexts_);
  if (status) return durable_keys;
  return make_error(is_loss(status.error()) ? ErrorCode::kCorrupt : status.error().code,
                    "nothing was restored, because the metadata log is unreadable: {}", status.error().message);
}

Result<std::vector<etcd::Put>> LogRecovery::read_etcd_keys() {
  return etcd::retry_with_compaction_hold(
      etcd_, contexts_.make_context(), [&](const CallContext& context) -> Result<std::vector<etcd::Put>> {
        std::vector<etcd::Put> durable_keys;
        const auto add_key = [&](const etcd::KeyValue& key) -> Status {
          if (etcd::is_durable_key(key.key)) durable_keys.push_back({key.key, TRY(metadata::get_portable_value(key))});
          return {};
        };
        const etcd::Sequence sequence = TRY(read_sequence(etcd_, context));
        TRY(metadata::scan_durable_prefixes(etcd_, sequence, add_key, context));
        return durable_keys;
      });
}

// A damaged log must not prevent the return to a backup.
Result<std::vector<etcd::Put>> LogRecovery::read_present_keys(const Target& target, const LogState& sealed) {
  auto durable_keys = replay_keys(sealed);
  if (durable_keys || !is_loss(durable_keys.error())) return durable_keys;
  if (target.is_current()) return read_etcd_keys();
  spdlog::warn("the present state and the list of backups are lost: {}", durable_keys.error().message);
  return std::vector{store_.identity_key};
}

Result<RecoverySummary> LogRecovery::start_generation(const Target& target, const ContentsReader& read_contents) {
  etcd::RestoreGeneration generation{.is_restoring = true, .random_id = generate_random_id()};
  const auto request_pause = [&] { std::ignore = request_log_pause(etcd_, contexts_.make_context()); };
  const VersionedLogState sealed =
      TRY(seal_log(*store_.anchor, generation.random_id, contexts_.make_context(), request_pause));
  generation.sequence_offset =
      metadata::choose_sequence_offset(std::max(target.revision, sealed.state.last_record.sequence + 1));
  Result<Contents> contents = read_contents(target, sealed.state, generation.sequence_offset);
  if (!contents) {
    unseal_log(*store_.anchor, sealed, target.log_generation_id);
    return std::unexpected(contents.error());
  }
  contents->attachment.sealed = sealed;
  contents->summary.key_count = contents->keys.size();
  const auto format = std::ranges::find(contents->keys, keys::kFormat, &etcd::Put::key);
  if (format == contents->keys.end()) return make_error(ErrorCode::kCorrupt, "the metadata log holds no filesystem");
  generation.min_format_version = TRY(metadata::decode_format_version(format->value));

  // The placement map stays, so that a second attempt finds the store nodes.
  std::vector<std::string> retained_prefixes;
  if (store_.identity_key.key == keys::kStorePlacement) retained_prefixes.emplace_back(keys::kStorePlacement);
  std::vector<etcd::Operation> deletions = metadata::make_filesystem_deletions(retained_prefixes);
  // The lock keys of an outdated etcd would vouch for holders that have since lost their locks.
  deletions.emplace_back(etcd::make_prefix_delete(target.is_current() ? etcd::kDurablePrefixes.front() : kLockPrefix));
  TRY(metadata::begin_restore(etcd_, target.generation_revision, generation, std::move(deletions), std::nullopt,
                              contexts_.make_context()));
  TRY(metadata::put_restored_keys(etcd_, generation, std::move(contents->keys), contexts_.make_context()));
  TRY(attach_log(etcd_, *store_.chunks, *store_.anchor, generation.random_id, contents->attachment, contexts_));
  TRY(metadata::finish_restore(etcd_, generation, contexts_.make_context()));
  return std::move(contents->summary);
}

Result<RecoverySummary> LogRecovery::recover_confirmed_state(bool overwrite) {
  const auto read_contents = [&](const Target& target, const LogState& sealed, etcd::Sequence) -> Result<Contents> {
    Contents contents{.summary = {sealed.last_record.sequence}};
    contents.attachment.replaces_state = !sealed.checkpoint && target.is_current();
    contents.keys = TRY(contents.attachment.replaces_state ? read_etcd_keys() : replay_keys(sealed));
    return contents;
  };
  return start_generation(TRY(prepare_etcd(overwrite)), read_contents);
}

Result<RecoverySummary> LogRecovery::roll_back(metadata::BackupContents backup, bool overwrite) {
  const auto format = std::ranges::find(backup.keys, keys::kFormat, &etcd::Put::key);
  if (format == backup.keys.end()) return make_error(ErrorCode::kCorrupt, "the backup holds no filesystem");
  TRY(metadata::decode_format_version(format->value));
  if (TRY(metadata::get_store_identity(backup.keys)) != TRY(metadata::get_store_identity({&store_.identity_key, 1}))) {
    return make_error(ErrorCode::kConflict, "nothing was restored, because the backup is of another chunk store");
  }
  Target etcd_target = TRY(prepare_etcd(overwrite));
  etcd_target.revision = std::max(etcd_target.revision, backup.sequence + 1);
  const auto read_contents = [&](const Target& target, const LogState& sealed,
                                 etcd::Sequence offset) -> Result<Contents> {
    const etcd::Sequence sequence = backup.sequence;
    std::vector<etcd::Put> present = TRY(read_present_keys(target, sealed));
    // After a failure, a current etcd goes on with its own sequences, and its sweeps must cover the new chunks. None
    // starts while the log is sealed.
    format::UploadId upload_id = offset - 1;
    if (target.is_current()) {
      const etcd::Sequence swept_sequence =
          std::max(TRY(read_sequence(etcd_, contexts_.make_context())), sealed.last_record.sequence);
      upload_id = std::min(upload_id, swept_sequence + 1);
    }
    RollbackPlan plan =
        TRY(plan_rollback(*store_.chunks, std::move(present), std::move(backup), offset, upload_id, contexts_));
    return Contents{std::move(plan.keys),
                    {.replaces_state = true, .is_rollback = true},
                    {sequence, 0, std::move(plan.newer_backup_ids), std::move(plan.damaged_files)}};
  };
  return start_generation(etcd_target, read_contents);
}

// The seal of an interrupted restore changes only the generation ID. A finished one also exceeds every earlier
// sequence.
Status LogRecovery::check_log_not_taken() {
  const LogState state = TRY(read_log());
  const CallContext context = contexts_.make_context();
  const etcd::RestoreGeneration generation = TRY(etcd::read_restore_generation(etcd_, context));
  const etcd::Sequence sequence = TRY(read_sequence(etcd_, context));
  if (!generation.has_identity() || generation.random_id == state.generation_id ||
      sequence >= state.last_record.sequence) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "nothing was restored, because a later restore has taken the metadata log from this etcd cluster. "
                    "To test the backup, empty this cluster first. To make it the one that serves and roll back, first "
                    "run `sparsefs metadata restore --from-store --overwrite`");
}

Result<std::optional<RecoverySummary>> LogRecovery::attach_detached_etcd() {
  const Target target = TRY(inspect_etcd(TRY(read_log())));
  if (target.is_current()) return std::nullopt;
  if (!target.has_filesystem || target.relation == LogRelation::kIsBehind) {
    return make_error(ErrorCode::kConflict,
                      "etcd lacks confirmed updates: run `sparsefs metadata restore --from-store`");
  }
  metadata::BackupContents contents{.keys = TRY(read_etcd_keys())};
  std::erase_if(contents.keys, [](const etcd::Put& key) { return !metadata::is_backup_key(key.key); });
  return TRY(roll_back(std::move(contents), /*overwrite=*/true));
}

Result<std::vector<metadata::ImageRoot>> LogRecovery::list_backups() {
  const LogState state = TRY(read_log());
  // A running cluster may replace the checkpoint during a replay.
  if (TRY(inspect_etcd(state)).is_current()) {
    auto roots = TRY(metadata::list_image_roots(etcd_, metadata::kBackupRootPrefix, contexts_.make_context())).roots;
    std::erase_if(roots, [](const metadata::ImageRoot& root) { return !root.image; });
    return roots;
  }
  return decode_backup_roots(TRY(replay_keys(state)));
}

// A node that has left the anchor keeps the value of that time. The test copy of a backup has no confirmed update.
Result<bool> LogRecovery::has_later_generation(const LogState& survivor) {
  const Target target = TRY(inspect_etcd(survivor));
  if (!target.has_same_store || target.relation != LogRelation::kIsDetached) return false;
  return was_attached_to_log(etcd_, contexts_.make_context());
}

Result<bool> LogRecovery::replace_lost_anchor() {
  store::Anchor& anchor = *store_.anchor;
  if (read_log_state(anchor, contexts_.make_context().with_timeout(kAnchorTimeout))) {
    return make_error(ErrorCode::kExists, "nothing was changed, because the anchor of the metadata log is intact");
  }
  const auto value = anchor.read_surviving_value(contexts_.make_context());
  Result<LogState> survivor = value.and_then([](const auto& found) { return decode_log_state(found.content); });
  if (survivor && TRY(has_later_generation(*survivor)))
    survivor = LogState{.rollback_sequence = survivor->rollback_sequence};
  if (!survivor && !is_loss(survivor.error())) return std::unexpected(survivor.error());
  LogState state = survivor.value_or(LogState());
  const bool is_current = TRY(inspect_etcd(state)).is_current();
  const ContextFactory replay_contexts(contexts_.make_context().with_timeout(kAnchorTimeout));
  if (is_current && !check_log_readable(*store_.chunks, state, replay_contexts)) state.checkpoint.reset();
  TRY(anchor.force_create(value.value_or(store::AnchorValue()).version, encode_log_state(state),
                          contexts_.make_context()));
  if (!is_current) return false;
  LogWriter writer({etcd_, *store_.chunks, anchor});
  TRY(ensure_checkpoint(writer, contexts_));
  return true;
}

}  // namespace sparsefs::maintenance
