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
  return net::retry_while_unavailable(context, [&]() -> Status {
    if (TRY(services_.confirm_record(record, context))) return {};
    const CallContext attempt = context.with_timeout(kRequestTimeout);
    Status status = TRY(open_writer(attempt))->confirm_record(record.position, attempt, record.chain);
    schedule_compaction(/*is_idle=*/false);
    // Another writer may be replacing an erased anchor, or another etcd member may have an intact record.
    if (has_error_code(status, ErrorCode::kCorrupt)) status.error().code = ErrorCode::kUnavailable;
    return status;
  });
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
  }
}

void MetadataLog::run_checkpoints(const std::stop_token& stop_token) {
  const ContextFactory contexts(kRequestTimeout, Priority::kDemandRead, stop_token);
  for (bool has_failed = false;;) {
    {
      const MutexLock lock(mutex_);
      while (!needs_checkpoint_ && !stop_token.stop_requested()) checkpoint_condition_.wait(mutex_);
      if (stop_token.stop_requested()) return;
      needs_checkpoint_ = false;
    }
    LogWriter& writer = *writer_;
    const Status status = writer.reload_state(contexts.make_context()).and_then([&](const LogState& state) {
      return is_checkpoint_due(state, options_) ? write_checkpoint(writer, options_, contexts) : Status();
    });
    handle_outcome("a checkpoint", status, has_failed, kCheckpointRetryDelay, stop_token);
  }
}

}  // namespace sparsefs::maintenance
