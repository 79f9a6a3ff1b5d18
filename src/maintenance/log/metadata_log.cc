#include "maintenance/log/metadata_log.h"

#include <spdlog/spdlog.h>

#include "metadata/format_version.h"
#include "metadata/log_keys.h"
#include "net/retry.h"
#include "store/cluster/cluster_store.h"

namespace sparsefs::maintenance {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(30);
constexpr Duration kPreparationTimeout = std::chrono::seconds(5);
constexpr Duration kMinTurnPollInterval{10};
constexpr Duration kMaxTurnPollInterval{2000};
// Covers LogCompactionOptions::min_record_age, during which the turn is not renewed.
constexpr Duration kCheckpointTurnDuration = std::chrono::seconds(10);
constexpr Duration kCompactionRetryDelay = std::chrono::seconds(1);
constexpr Duration kCheckpointRetryDelay = std::chrono::seconds(5);
// Each deletion is a Raft write, and each record that waits for one slows the reads of the next appends.
constexpr size_t kMinDeletedRecordCount = 64;

// Logs the first failure of a series, and pauses after each.
void handle_outcome(std::string_view task, const Status& status, bool& has_failed, Duration retry_delay,
                    const std::stop_token& stop_token) {
  if (!status && !has_failed && !stop_token.stop_requested()) {
    spdlog::warn("{} of the metadata log failed and will be repeated: {}", task, status.error().message);
  }
  has_failed = !status;
  if (has_failed) sleep_unless_stopped(retry_delay, stop_token);
}

// An older release may have filled the space of the log. With no checkpoint, a recovery would have to write one. The
// chunk of this test is garbage at once.
Status check_checkpoint_space(store::ChunkStore& store, const CallContext& context) {
  if (TRY(store.get_usage(context)).available_bytes >= format::kMaxChunkSize) return {};
  return store.put(1, format::VerifiedBlocks::create_chunk(Buffer::copy_from(std::vector<uint8_t>(kMiB))), context);
}

}  // namespace

MetadataLog::MetadataLog(net::HttpClient& http, etcd::KeyValueStore& etcd, store::StoreOptions store_options)
    : http_(http),
      etcd_(etcd),
      store_options_(std::move(store_options)),
      services_(http, etcd),
      compaction_thread_(std::bind_front(&MetadataLog::run_compactions, this)),
      checkpoint_thread_(std::bind_front(&MetadataLog::run_checkpoints, this)) {}

MetadataLog::~MetadataLog() {
  compaction_thread_.request_stop();
  checkpoint_thread_.request_stop();
  const MutexLock lock(mutex_);
  compaction_condition_.notify_all();
  checkpoint_condition_.notify_all();
}

Status MetadataLog::confirm_record(const etcd::AwaitedRecord& record, const CallContext& context) {
  if (TRY(services_.confirm_record(record, context))) return {};
  return confirm_in_turn(record, /*asks_services=*/true, context);
}

Status MetadataLog::confirm_in_turn(const etcd::AwaitedRecord& record, bool asks_services, const CallContext& context) {
  // One call waits on behalf of the process. The log is ordered, so the others then have little left to wait for.
  auto ownership = TRY(fallback_mutex_.lock(context));
  const TimedMutexLock lock(fallback_mutex_, std::move(ownership));
  etcd::AwaitedRecord awaited = record;
  for (net::Backoff backoff(kMinTurnPollInterval, asks_services ? kMaxTurnPollInterval : kMaxReplyDelay);;) {
    const Result<bool> is_confirmed = try_confirm_record(awaited, asks_services, context);
    if (is_confirmed == true) return {};
    // A recovery may replace an erased anchor, another etcd member may have an intact record, and a bucket's policy may
    // be changing.
    constexpr std::array kTransientCodes{ErrorCode::kUnavailable, ErrorCode::kCorrupt, ErrorCode::kPermissionDenied};
    if (!is_confirmed && !std::ranges::contains(kTransientCodes, is_confirmed.error().code)) {
      return std::unexpected(is_confirmed.error());
    }
    if (backoff.wait(context)) continue;
    return make_error(context.stop_token.stop_requested() ? ErrorCode::kCancelled : ErrorCode::kUnavailable, "{}",
                      is_confirmed ? "no log service works, and other processes have failed to append"
                                   : is_confirmed.error().message);
  }
}

Result<bool> MetadataLog::try_confirm_record(etcd::AwaitedRecord& record, bool asks_services,
                                             const CallContext& context) {
  etcd::Transaction read;
  const auto confirmed = read.add_get({metadata::keys::kLogConfirmedSequence});
  const auto turn = read.add_get({append_turn_.get_key()});
  const auto services = read.add_get(etcd::make_log_service_get());
  const etcd::TransactionResult result = TRY(etcd_.execute(read, context));
  if (decode_confirmed_sequence(result.find_key(confirmed)) >= record.position.sequence &&
      TRY(is_record_confirmed(etcd_, record.position, context))) {
    return true;
  }
  // After a recovery, the services announce themselves only when the hosts are already waiting.
  record.service_addresses = etcd::decode_log_service_addresses(result.get_keys(services));
  if (asks_services && TRY(services_.confirm_record(record, context))) return true;
  if (!TRY(append_turn_.try_take(result.find_key(turn), context))) return false;
  const LogTurn::Releaser releaser(append_turn_);

  const CallContext attempt = context.with_timeout(kRequestTimeout);
  LogWriter& writer = *TRY(open_writer(attempt));
  const Status status = writer.confirm_record(record.position, attempt, record.chain);
  schedule_compaction(/*is_idle=*/false);
  if (!status && status.error().code != ErrorCode::kConflict) return std::unexpected(status.error());
  // This tells the processes that wait for the turn.
  if (const auto last = writer.get_last_state(); last && last->state.checkpoint) {
    std::ignore = delete_records(etcd_, {}, last->state.last_record, attempt);
  }
  if (status || TRY(is_record_confirmed(etcd_, record.position, context))) return true;
  return std::unexpected(status.error());
}

Status MetadataLog::prepare_store(const CallContext& context) {
  if (etcd_.get_format_version() >= etcd::kMinLogFormatVersion) return {};
  const auto format = metadata::read_format_state(etcd_, context);
  const bool has_filesystem = !has_error_code(format, ErrorCode::kNotFound);
  if (has_filesystem && (!TRY(format).needs_anchor || !format->outdated_processes.empty())) return {};
  const CallContext attempt = context.with_timeout(kPreparationTimeout);
  const LogServices& services = TRY(open_writer(attempt))->get_services();
  // A copy of the metadata must not create the anchor. An existing anchor decides by itself which etcd may write.
  Status preparation = has_filesystem ? store::check_store_owner(store_options_, etcd_, attempt) : Status();
  if (preparation || services.anchor.read(attempt)) preparation = services.anchor.prepare_store(attempt);
  if (preparation && has_filesystem) preparation = check_checkpoint_space(services.store, attempt);
  if (!preparation) {
    spdlog::log(has_failed_preparation_.exchange(true) ? spdlog::level::debug : spdlog::level::warn,
                "the format version stays below {}: {}", etcd::kMinLogFormatVersion, preparation.error().message);
    return {};
  }
  TRY(etcd_.execute({.on_success = {etcd::Put{metadata::keys::kAnchorPrepared}}}, context));
  return {};
}

Status MetadataLog::check_no_log(const CallContext& context) {
  if (!store_options_.s3) return {};
  const Result<LogState> state = TRY(open_writer(context))->reload_state(context);
  if (has_error_code(state, ErrorCode::kNotFound)) return {};
  TRY(state);
  return make_error(ErrorCode::kStale,
                    "nothing was deleted, because etcd is older than the metadata log in the bucket");
}

Status MetadataLog::check_no_rollback(etcd::Sequence sequence, const CallContext& context) {
  const auto log = read_log_state(TRY(open_writer(context))->get_services().anchor, context);
  if (has_error_code(log, ErrorCode::kNotFound) || TRY(log).state.rollback_sequence < sequence) return {};
  return make_error(ErrorCode::kFenced, "the metadata was rolled back after sequence {}", sequence);
}

Result<LogWriter*> MetadataLog::open_writer(const CallContext& context) {
  if (LogWriter* writer = writer_) return writer;
  auto ownership = TRY(open_mutex_.lock(context));
  const TimedMutexLock lock(open_mutex_, std::move(ownership));
  if (owned_writer_) return owned_writer_.get();
  if (shared_store_ == nullptr || !store_options_.s3) {
    store::StoreOptions options = store_options_;
    options.keeps_connections_open = false;
    own_store_ = TRY(store::open_chunk_store(options, http_, etcd_, context));
    if (auto* nodes = dynamic_cast<store::ClusterStore*>(own_store_.get())) nodes->use_reserve();
  }
  anchor_ = TRY(store::open_anchor(store_options_, http_, etcd_, context));
  owned_writer_ = std::make_unique<LogWriter>(LogServices{etcd_, own_store_ ? *own_store_ : *shared_store_, *anchor_},
                                              /*accepts_chains=*/!store_options_.s3);
  return writer_ = owned_writer_.get();
}

void MetadataLog::schedule_compaction(bool is_idle) {
  const MutexLock lock(mutex_);
  needs_compaction_ = true;
  is_idle_ |= is_idle;
  compaction_condition_.notify_one();
}

void MetadataLog::run_compactions(const std::stop_token& stop_token) {
  const ContextFactory contexts(kRequestTimeout, Priority::kCommit, stop_token);
  bool has_reported_pruning = false;
  for (bool has_failed = false;;) {
    bool is_idle = false;
    {
      const MutexLock lock(mutex_);
      while (!needs_compaction_ && !stop_token.stop_requested()) compaction_condition_.wait(mutex_);
      if (stop_token.stop_requested()) return;
      needs_compaction_ = false;
      is_idle = std::exchange(is_idle_, false);
    }
    LogWriter& writer = *writer_;
    if (const auto last = writer.get_last_state(); last && is_checkpoint_due(last->state, options_)) {
      const MutexLock lock(mutex_);
      needs_checkpoint_ = true;
      checkpoint_condition_.notify_one();
    }
    const Status deletion =
        writer.delete_appended_records(is_idle ? 1 : kMinDeletedRecordCount, contexts.make_context());
    // Nobody waits for the appends of an idle log, so it needs no small segments.
    const size_t max_tail_size = is_idle ? store::kMaxAnchorSize / 4 : options_.max_tail_size;
    const Status compaction = compact_log_tail(writer, {.max_tail_size = max_tail_size}, contexts.make_context());
    handle_outcome("a compaction", deletion ? compaction : deletion, has_failed, kCompactionRetryDelay, stop_token);
    // Mounts need no permission to delete, so a failure must not delay the compactions.
    if (const Status pruning = writer.get_services().anchor.delete_old_values(contexts.make_context());
        !pruning && !std::exchange(has_reported_pruning, true)) {
      spdlog::warn("cannot delete the old versions of the anchor: {}", pruning.error().message);
    }
  }
}

void MetadataLog::run_checkpoints(const std::stop_token& stop_token) {
  const ContextFactory contexts(kRequestTimeout, Priority::kDemandRead, stop_token);
  LogTurn turn(etcd_, "checkpoint", kCheckpointTurnDuration);
  for (bool has_failed = false;;) {
    {
      const MutexLock lock(mutex_);
      while (!needs_checkpoint_ && !stop_token.stop_requested()) checkpoint_condition_.wait(mutex_);
      if (stop_token.stop_requested()) return;
      needs_checkpoint_ = false;
    }
    LogWriter& writer = *writer_;
    const Status status = [&]() -> Status {
      if (!TRY(turn.try_take(contexts.make_context()))) {
        sleep_unless_stopped(kCompactionRetryDelay, stop_token);
        return {};
      }
      const LogTurn::Releaser releaser(turn);
      if (!is_checkpoint_due(TRY(writer.reload_state(contexts.make_context())), options_)) return {};
      return write_checkpoint(writer, options_, contexts, &turn);
    }();
    handle_outcome("a checkpoint", status, has_failed, kCheckpointRetryDelay, stop_token);
  }
}

}  // namespace sparsefs::maintenance
