#include "maintenance/log/log_compactor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "maintenance/backup/metadata_image.h"
#include "maintenance/collection/mark.h"
#include "maintenance/log/log_replay.h"
#include "metadata/durable_keys.h"

namespace sparsefs::maintenance {
namespace {

// The anchor lists about this many small segments, and one more for each kSmallSegmentSize of the log.
constexpr size_t kMergedSegmentCount = 8;
constexpr uint32_t kSmallSegmentSize = 512 * kKiB;

// Returns how many of the last segments to merge with a tail of `tail_size` bytes. It stops at one that is large
// beside all that follows it, so a record is rewritten only a few times.
size_t count_merged_segments(const std::vector<LogSegment>& segments, uint64_t tail_size) {
  size_t count = 0;
  uint64_t size = tail_size;
  for (const LogSegment& segment : segments | std::views::reverse) {
    const uint64_t length = segment.chunk.length;
    if (length >= kSmallSegmentSize || size >= 2 * kSmallSegmentSize || length > size + tail_size) break;
    size += length;
    ++count;
  }
  return count >= kMergedSegmentCount || size >= kSmallSegmentSize ? count : 0;
}

Result<LogCheckpoint> store_checkpoint(store::ChunkStore& store, etcd::Sequence sequence,
                                       const std::function<Status(const metadata::BackupKeyVisitor&)>& visit_keys,
                                       const ContextFactory& contexts, LogTurn* turn) {
  ImageWriter image(store, sequence, contexts);
  TRY(visit_keys([&](const etcd::Put& key) {
    if (turn != nullptr) turn->renew_if_due();
    return image.add_key(key);
  }));
  return LogCheckpoint{sequence, TRY(image.finish_image())};
}

Result<LogState> start_checkpoint(LogWriter& writer, const CallContext& context) {
  TRY(writer.confirm_record(TRY(write_checkpoint_record(writer.get_services().etcd, context)).last_record, context));
  return writer.get_last_state()->state;
}

Result<LogCheckpoint> store_next_checkpoint(LogWriter& writer, const LogState& state, const ContextFactory& contexts,
                                            LogTurn* turn) {
  store::ChunkStore& store = writer.get_services().store;
  const auto visit_keys = [&](const auto& visitor) {
    return replay_log(store, state, state.upload_id, visitor, contexts);
  };
  Result<LogCheckpoint> checkpoint = store_checkpoint(store, state.upload_id, visit_keys, contexts, turn);
  if (!checkpoint && is_loss(checkpoint.error())) {
    TRY(discard_unreadable_log(writer, state, checkpoint.error(), contexts.make_context()));
  }
  return checkpoint;
}

}  // namespace

Status compact_log_tail(LogWriter& writer, const LogCompactionOptions& options, const CallContext& context) {
  if (writer.has_proposed_segments()) return {};
  const auto current = writer.get_last_state();
  if (!current) return {};
  const LogState& base = current->state;
  uint64_t tail_size = 0;
  for (const LogRecord& record : base.tail) tail_size += get_encoded_size(record);
  if (tail_size <= options.max_tail_size) return {};

  store::ChunkStore& store = writer.get_services().store;
  const size_t merged_count = count_merged_segments(base.segments, tail_size);
  LogState state{.upload_id = base.upload_id, .segments = base.segments};
  state.segments.resize(base.segments.size() - merged_count);
  std::vector<LogRecord> records;
  for (const LogSegment& segment : std::span(base.segments).last(merged_count)) {
    std::vector<LogRecord> merged = TRY(read_log_segment(store, segment, context));
    std::ranges::move(merged, std::back_inserter(records));
  }
  std::ranges::copy(base.tail, std::back_inserter(records));
  for (std::span<const LogRecord> remaining = records; !remaining.empty();) {
    remaining = remaining.subspan(TRY(add_log_segment(store, remaining, state, context)));
  }
  writer.propose_segments(base, std::move(state.segments));
  return {};
}

bool is_checkpoint_due(const LogState& state, const LogCompactionOptions& options) {
  if (!state.checkpoint) return false;  // The next append stores one.
  if (state.has_pending_checkpoint()) return true;
  uint64_t log_size = 0;
  for (const LogSegment& segment : state.segments) log_size += segment.chunk.length;
  return log_size >= std::clamp(state.checkpoint->image.size, options.min_log_size, options.max_log_size);
}

Status write_checkpoint(LogWriter& writer, const LogCompactionOptions& options, const ContextFactory& contexts,
                        LogTurn* turn) {
  TRY(writer.append_records(contexts.make_context()));
  LogState state = writer.get_last_state()->state;
  if (!state.has_pending_checkpoint()) state = TRY(start_checkpoint(writer, contexts.make_context()));
  if (!state.has_pending_checkpoint()) return {};
  const Deadline installation_time = make_deadline(options.min_record_age);
  const LogCheckpoint checkpoint = TRY(store_next_checkpoint(writer, state, contexts, turn));
  sleep_unless_stopped(installation_time - SteadyClock::now(), contexts.get_stop_token());
  const auto install = [&](LogState& current) {
    // A restore that has sealed the log is reading it.
    if (current.upload_id != checkpoint.sequence || current.generation_id != state.generation_id) return false;
    current.checkpoint = checkpoint;
    std::erase_if(current.segments,
                  [&](const LogSegment& segment) { return segment.last_sequence <= checkpoint.sequence; });
    return true;
  };
  TRY(writer.update_state(install, contexts.make_context()));
  get_checkpoint_counter().Increment();
  return {};
}

Status ensure_checkpoint(LogWriter& writer, const ContextFactory& contexts) {
  const CallContext context = contexts.make_context();
  Status status = writer.append_records(context);
  // A large checkpoint outlasts the append that stores it.
  if (const auto last = writer.get_last_state(); !status && context.is_expired() && last && last->state.checkpoint) {
    status = writer.append_records(contexts.make_context());
  }
  TRY(status);
  return writer.delete_appended_records(0, contexts.make_context());
}

Result<LogCheckpoint> store_etcd_checkpoint(const LogServices& services, etcd::Sequence sequence,
                                            const ContextFactory& contexts, LogTurn* turn) {
  const auto visit_keys = [&](const metadata::BackupKeyVisitor& visitor) {
    const auto visit_key = [&](const etcd::KeyValue& key) -> Status {
      return etcd::is_durable_key(key.key) ? visitor({key.key, TRY(metadata::get_portable_value(key))}) : Status();
    };
    return metadata::scan_durable_prefixes(services.etcd, sequence, visit_key, contexts.make_context());
  };
  return store_checkpoint(services.store, sequence, visit_keys, contexts, turn);
}

Status discard_unreadable_log(LogWriter& writer, const LogState& state, const Error& loss, const CallContext& context) {
  if (!TRY(writer.reload_state(context)).has_chunks_of(state)) return {};
  const LogState restarted = TRY(start_checkpoint(writer, context));  // Fails unless etcd has every confirmed update.
  const auto discard = [&](LogState& current) {
    if (current.checkpoint != state.checkpoint || current.generation_id != restarted.generation_id) return false;
    spdlog::error("the metadata log is unreadable, and begins again from etcd: {}", loss.message);
    current.checkpoint.reset();
    std::erase_if(current.segments,
                  [&](const LogSegment& segment) { return segment.last_sequence <= current.upload_id; });
    return true;
  };
  return writer.update_state(discard, context);
}

}  // namespace sparsefs::maintenance
