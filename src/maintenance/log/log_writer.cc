#include "maintenance/log/log_writer.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "etcd/restore_generation.h"
#include "maintenance/collection/mark.h"
#include "maintenance/log/log_epoch.h"
#include "maintenance/log/log_replay.h"
#include "metadata/log_keys.h"
#include "metadata/session/pins.h"
#include "net/retry.h"

namespace sparsefs::maintenance {
namespace {

// Beyond this size an append first stores a segment. LogCompactor normally does that much earlier.
constexpr size_t kMaxTailSize = store::kMaxAnchorSize / 2;
constexpr Duration kPauseDuration = std::chrono::seconds(2);  // See request_log_pause().
constexpr size_t kMaxRecentRecordCount = 32768;
constexpr size_t kMaxInheritedRecordCount = 1024;
// For the header of a segment, or the growth of the integers in a state.
constexpr size_t kEncodingMargin = 256;

// Returns how many of the first `records` fit in `size` bytes.
size_t count_fitting_records(std::span<const LogRecord> records, size_t size) {
  size_t count = 0;
  for (size_t total = kEncodingMargin; count < records.size() && (total += get_encoded_size(records[count])) <= size;) {
    ++count;
  }
  return count;
}

bool contains_record(std::span<const LogRecord> records, const etcd::LogPosition& position) {
  return std::ranges::find(records, position, &LogRecord::position) != records.end();
}

}  // namespace

prometheus::Counter& get_checkpoint_counter() {
  return get_counter("log_checkpoints", "Checkpoints of the metadata log that this process stored");
}

Result<size_t> add_log_segment(store::ChunkStore& store, std::span<const LogRecord> records, LogState& state,
                               const CallContext& context) {
  records = records.first(count_fitting_records(records, format::kMaxChunkSize));
  CHECK(!records.empty());
  const Buffer bytes = encode_log_segment(records);
  const auto chunk = format::VerifiedBlocks::create_chunk(bytes);
  TRY(store.put(state.upload_id, chunk, context));
  state.segments.push_back(
      {{{state.upload_id, chunk.chunk_id()}, static_cast<uint32_t>(bytes.size())}, records.back().position.sequence});
  return records.size();
}

Status LogWriter::confirm_record(const etcd::LogPosition& record, const CallContext& context,
                                 const etcd::RecordChain& chain) {
  if (has_appended(record)) return {};
  Status status;
  {
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    status = append_chain(chain, context);
    if (status) status = append_until(record.sequence, context);
  }
  if (has_appended(record)) return {};
  TRY(status);
  return find_record(get_last_state()->state, record, context);
}

Status LogWriter::append_records(const CallContext& context) {
  auto ownership = TRY(mutex_.lock(context));
  const TimedMutexLock lock(mutex_, std::move(ownership));
  return append_until(UINT64_MAX, context);
}

// The etcd that wrote the chain had the log's last record at that time, and so every confirmed update.
Status LogWriter::append_chain(const etcd::RecordChain& chain, const CallContext& context) {
  if (!accepts_chains_ || chain.generation_id.empty()) return {};
  const auto loaded = load_state(context);
  if (has_error_code(loaded, ErrorCode::kCorrupt)) return {};
  const auto current = TRY(loaded);
  if (!current || !current->state.checkpoint || current->state.generation_id != chain.generation_id) return {};
  const auto last = std::ranges::find(chain.records, current->state.last_record, &LogRecord::position);
  if (last == chain.records.end() || std::next(last) == chain.records.end()) return {};
  LogState state = current->state;
  apply_proposed_segments(state);
  TRY(store_records(*current, std::move(state), {std::next(last), chain.records.end()}, context));
  return {};
}

Status LogWriter::append_until(etcd::Sequence sequence, const CallContext& context) {
  for (net::Backoff backoff(Duration(2), Duration(200));;) {
    const uint64_t conflict_count = conflict_count_;
    const auto loaded = load_state(context);
    if (has_error_code(loaded, ErrorCode::kCorrupt)) {
      TRY(replace_erased_anchor(context));
    } else {
      const auto current = TRY(loaded);
      if (current && current->state.checkpoint && current->state.last_record.sequence >= sequence) return {};
      if (TRY(append_page(current, context))) return {};
    }
    if (conflict_count_ != conflict_count) backoff.wait(context);
    TRY(metadata::check_context(context, "appending to the metadata log"));
  }
}

Result<bool> LogWriter::append_page(const std::shared_ptr<const VersionedLogState>& current,
                                    const CallContext& context) {
  if (!current) return restart_log(nullptr, context).transform([] { return false; });
  const PendingRecords pending = TRY(reader_.read_records(current->state, context));
  if (pending.relation != LogRelation::kContinues) return handle_divergence(*current, pending, context);
  // A request from before the first read of this writer is probably over. Otherwise it is repeated.
  if (std::exchange(pause_revision_, pending.pause_revision).value_or(pending.pause_revision) !=
      pending.pause_revision) {
    sleep_unless_stopped(std::min<SteadyClock::duration>(kPauseDuration, context.deadline - SteadyClock::now()),
                         context.stop_token);
    needs_reload_ = true;
    return false;
  }
  if (!current->state.checkpoint) return restart_log(current.get(), context).transform([] { return false; });
  if (pending.has_refusal)
    TRY(services_.etcd.execute({.on_success = {etcd::Delete{metadata::keys::kLogRefusal}}}, context));

  LogState state = current->state;
  if (!apply_proposed_segments(state) && pending.records.empty()) return true;
  // A prefix that the cluster has left keeps its anchor.
  TRY(services_.store.verify_location(pending.location_revision, context));
  return TRY(store_records(*current, std::move(state), pending.records, context)) && !pending.has_more_records;
}

Result<bool> LogWriter::store_records(const VersionedLogState& current, LogState state,
                                      std::span<const LogRecord> records, const CallContext& context) {
  static auto& append_count = get_counter("log_appends", "Updates of the anchor that added records");
  static auto& record_count = get_counter("log_records", "Records that this process appended to the metadata log");
  const size_t count = TRY(add_records(records, state, context));
  if (!TRY(store_state(&current, std::move(state), context))) return false;
  append_count.Increment(count > 0 ? 1 : 0);
  record_count.Increment(static_cast<double>(count));

  const MutexLock lock(cache_mutex_);
  for (const LogRecord& record : records.first(count)) recent_records_.push_back(record.position);
  for (; recent_records_.size() > kMaxRecentRecordCount; recent_records_.pop_front()) {
    has_unknown_records_ |= recent_records_.front().sequence >= deleted_sequence_;
  }
  return count == records.size();
}

// Returns how many of `records` it has added, which in a full store are those that the anchor has room for.
Result<size_t> LogWriter::add_records(std::span<const LogRecord> records, LogState& state, const CallContext& context) {
  const auto add_to_tail = [](std::span<const LogRecord> added, LogState& target) -> Status {
    for (const LogRecord& record : added) {
      if (TRY(etcd::decode_log_record_body(record.position.id, record.body)).starts_checkpoint) {
        target.upload_id = record.position.sequence;
      }
      target.tail.push_back(record);
      target.last_record = record.position;
      ++target.record_count;
    }
    return {};
  };
  LogState extended = state;
  TRY(add_to_tail(records, extended));
  while (count_fitting_records(extended.tail, kMaxTailSize) < extended.tail.size()) {
    Result<size_t> moved_count = add_log_segment(services_.store, extended.tail, extended, context);
    if (has_error_code(moved_count, ErrorCode::kNoSpace)) {
      const size_t count = count_fitting_records(records, store::kMaxAnchorSize - encode_log_state(state).size());
      if (count == 0) return moved_count;
      return add_to_tail(records.first(count), state).transform([count] { return count; });
    }
    extended.tail.erase(extended.tail.begin(), extended.tail.begin() + static_cast<ptrdiff_t>(TRY(moved_count)));
  }
  state = std::move(extended);
  return records.size();
}

// Another writer may have appended and deleted records since `current` was read. The relation counts only if the anchor
// was the same before and after the read from etcd.
Result<bool> LogWriter::handle_divergence(const VersionedLogState& current, const PendingRecords& pending,
                                          const CallContext& context) {
  needs_reload_ = true;
  const auto reloaded = TRY(load_state(context));
  if (!reloaded || reloaded->version != current.version) return false;
  if (pending.relation == LogRelation::kIsAhead) return restart_log(&current, context).transform([] { return false; });
  if (pending.relation == LogRelation::kIsDetached) {
    return make_error(ErrorCode::kConflict, "the metadata log in the chunk store belongs to another etcd cluster");
  }
  const std::string message = std::format(
      "etcd lacks confirmed updates: the metadata log has reached sequence {}, or a restore has given it to another "
      "etcd cluster. Run `sparsefs metadata restore --from-store --overwrite`",
      current.state.last_record.sequence);
  if (!pending.has_refusal) {
    spdlog::error("{}", message);
    TRY(services_.etcd.execute({{etcd::require_mod_revision(etcd::kRestoreGenerationKey, pending.generation_revision)},
                                {etcd::Put{metadata::keys::kLogRefusal, message}}},
                               context));
  }
  return make_error(pending.has_last_record ? ErrorCode::kUnavailable : ErrorCode::kConflict, "{}", message);
}

Result<bool> LogWriter::take_restart_turn(const CallContext& context) {
  needs_reload_ = true;
  if (TRY(restart_turn_.try_take(context))) return true;
  ++conflict_count_;
  return false;
}

// The anchor keeps `outdated` until the new checkpoint is stored, which may take longer than `context` has left.
Status LogWriter::restart_log(const VersionedLogState* outdated, const CallContext& context) {
  const ContextFactory contexts(context);
  TRY(services_.store.verify_location(UINT64_MAX, context));
  if (!TRY(take_restart_turn(context))) return {};
  const LogTurn::Releaser releaser(restart_turn_);
  const auto current = TRY(load_state(context));
  if ((current ? current->version : store::AnchorVersion()) !=
      (outdated ? outdated->version : store::AnchorVersion())) {
    return {};
  }
  Result<LogState> started = start_log(services_, /*stores_checkpoint=*/true, contexts, &restart_turn_);
  // A log that confirms nothing still lets a collection free the space for its checkpoint.
  const bool is_store_full = has_error_code(started, ErrorCode::kNoSpace);
  if (is_store_full && outdated != nullptr && !outdated->state.checkpoint &&
      TRY(reader_.read_records(outdated->state, contexts.make_context())).relation == LogRelation::kContinues) {
    return std::unexpected(started.error());
  }
  LogState state = TRY(is_store_full ? start_log(services_, /*stores_checkpoint=*/false, contexts) : started);
  // The scan is valid only if etcd has not gone back in time since the record.
  if (TRY(reader_.read_records(state, contexts.make_context())).relation != LogRelation::kContinues) return {};
  if (outdated != nullptr) state.rollback_sequence = outdated->state.rollback_sequence;
  // The checkpoint covers the earlier records. Their clients may be waiting, so the log lists their IDs.
  auto records = TRY(list_records_before(services_.etcd, state.upload_id, contexts.make_context()));
  for (auto& record : std::span(records).last(std::min(records.size(), kMaxInheritedRecordCount))) {
    state.tail.push_back({std::move(record)});
  }
  const etcd::Sequence sequence = state.upload_id;
  if (!TRY(store_state(outdated, std::move(state), contexts.make_context()))) return {};
  if (is_store_full) return std::unexpected(started.error());
  spdlog::info("the metadata log starts at sequence {}", sequence);
  get_checkpoint_counter().Increment();
  const MutexLock lock(cache_mutex_);
  has_unknown_records_ = true;
  return {};
}

Result<bool> LogWriter::store_state(const VersionedLogState* expected, LogState state, const CallContext& context) {
  const std::string content = encode_log_state(state);
  if (content.size() > store::kMaxAnchorSize) {
    return make_error(ErrorCode::kNoSpace, "the metadata log has {} segments, and needs a checkpoint",
                      state.segments.size());
  }
  needs_reload_ = true;
  const Result<store::AnchorVersion> version =
      expected == nullptr ? services_.anchor.create(content, context)
                          : services_.anchor.compare_and_swap(expected->version, content, context);
  if (has_error_code(version, ErrorCode::kConflict) || has_error_code(version, ErrorCode::kExists)) {
    ++conflict_count_;
    return false;
  }
  auto stored = std::make_shared<VersionedLogState>(TRY(version), std::move(state));
  needs_reload_ = false;
  const MutexLock lock(cache_mutex_);
  last_state_ = std::move(stored);
  return true;
}

Result<std::shared_ptr<const VersionedLogState>> LogWriter::load_state(const CallContext& context) {
  if (!needs_reload_) return get_last_state();
  Result<VersionedLogState> read = read_log_state(services_.anchor, context);
  if (has_error_code(read, ErrorCode::kNotFound)) return nullptr;
  auto current = std::make_shared<const VersionedLogState>(TRY(std::move(read)));
  needs_reload_ = false;
  const MutexLock lock(cache_mutex_);
  if (!last_state_ || last_state_->version != current->version) has_unknown_records_ = true;
  if (last_state_ && last_state_->state.last_record.sequence > current->state.last_record.sequence) {
    recent_records_.clear();
    deleted_sequence_ = 0;
  }
  return last_state_ = std::move(current);
}

// A surviving value is left to a recovery unless etcd has all its records.
Status LogWriter::replace_erased_anchor(const CallContext& context) {
  const ContextFactory contexts(context);
  const Result<store::AnchorValue> value = services_.anchor.read_surviving_value(context);
  const bool has_survivor = !has_error_code(value, ErrorCode::kNotFound);
  VersionedLogState survivor;
  if (has_survivor) survivor = {TRY(value).version, TRY(decode_log_state(value->content))};
  // `survivor` may be from the anchor that another writer has just created.
  const auto loaded = load_state(context);
  if (!has_error_code(loaded, ErrorCode::kCorrupt)) return loaded.transform([](const auto& /*state*/) {});
  const LogRelation relation = TRY(reader_.read_records(survivor.state, context)).relation;
  if (relation != LogRelation::kContinues && relation != LogRelation::kIsAhead) {
    return make_error(ErrorCode::kCorrupt, "{}, and etcd lacks updates that it had", loaded.error().message);
  }
  if (!TRY(take_restart_turn(context))) return {};
  const LogTurn::Releaser releaser(restart_turn_);
  if (const Status replay = check_log_readable(services_.store, survivor.state, contexts); !replay) {
    if (!is_loss(replay.error())) return replay;
    survivor.state.checkpoint.reset();
  }
  const auto version =
      services_.anchor.force_create(survivor.version, encode_log_state(survivor.state), contexts.make_context());
  if (has_error_code(version, ErrorCode::kConflict)) return {};
  TRY(version);
  spdlog::warn("most disks of the anchor were replaced, so it continues from its surviving copy and from etcd");
  return {};
}

// The read does not hold `mutex_`, so that it delays no confirmation.
Result<LogState> LogWriter::reload_state(const CallContext& context) {
  Result<VersionedLogState> read = read_log_state(services_.anchor, context);
  if (read || has_error_code(read, ErrorCode::kNotFound) || has_error_code(read, ErrorCode::kCorrupt)) {
    if (const auto known = get_last_state(); !read || !known || known->version != read->version) {
      auto ownership = TRY(mutex_.lock(context));
      const TimedMutexLock lock(mutex_, std::move(ownership));
      needs_reload_ = true;
      if (!has_error_code(read, ErrorCode::kCorrupt)) TRY(load_state(context));
    }
  }
  return TRY(std::move(read)).state;
}

std::shared_ptr<const VersionedLogState> LogWriter::get_last_state() const {
  const MutexLock lock(cache_mutex_);
  return last_state_;
}

Status LogWriter::update_state(const std::function<bool(LogState&)>& edit, const CallContext& context) {
  for (net::Backoff backoff;; backoff.wait(context)) {
    TRY(metadata::check_context(context, "updating the anchor"));
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    const auto current = TRY(load_state(context));
    if (!current) return make_error(ErrorCode::kNotFound, "the chunk store has no metadata log");
    LogState state = current->state;
    if (!edit(state) || TRY(store_state(current.get(), std::move(state), context))) return {};
  }
}

void LogWriter::propose_segments(const LogState& base, std::vector<LogSegment> segments) {
  const MutexLock lock(cache_mutex_);
  proposal_ = {base.upload_id, base.segments, std::move(segments)};
}

bool LogWriter::has_proposed_segments() const {
  const MutexLock lock(cache_mutex_);
  return proposal_ && last_state_ && proposal_->upload_id == last_state_->state.upload_id &&
         proposal_->old_segments == last_state_->state.segments;
}

bool LogWriter::apply_proposed_segments(LogState& state) {
  const MutexLock lock(cache_mutex_);
  if (proposal_ && (proposal_->upload_id != state.upload_id || proposal_->old_segments != state.segments)) {
    proposal_.reset();
  }
  if (!proposal_) return false;
  state.segments = proposal_->new_segments;
  std::erase_if(state.tail, [last_sequence = state.segments.back().last_sequence](const LogRecord& record) {
    return record.position.sequence <= last_sequence;
  });
  return true;
}

bool LogWriter::has_appended(const etcd::LogPosition& record) const {
  const MutexLock lock(cache_mutex_);
  const auto found = std::ranges::lower_bound(recent_records_, record.sequence, {}, &etcd::LogPosition::sequence);
  return found != recent_records_.end() && *found == record;
}

Status LogWriter::find_record(const LogState& state, const etcd::LogPosition& record, const CallContext& context) {
  if (contains_record(state.tail, record)) return {};
  const auto segment = std::ranges::lower_bound(state.segments, record.sequence, {}, &LogSegment::last_sequence);
  if (segment != state.segments.end()) {
    {
      const MutexLock lock(cache_mutex_);
      if (read_segment_ == *segment && std::ranges::contains(read_segment_records_, record)) return {};
    }
    const std::vector<LogRecord> records = TRY(read_log_segment(services_.store, *segment, context));
    const MutexLock lock(cache_mutex_);
    read_segment_ = *segment;
    read_segment_records_.clear();
    std::ranges::transform(records, std::back_inserter(read_segment_records_), &LogRecord::position);
    if (contains_record(records, record)) return {};
  }
  return make_error(ErrorCode::kConflict,
                    "etcd has lost the update of sequence {}, or a checkpoint has replaced its record",
                    record.sequence);
}

Status LogWriter::delete_appended_records(size_t min_count, const CallContext& context) {
  std::vector<etcd::LogPosition> records;
  etcd::LogPosition last_record;
  bool has_unknown_records = false;
  {
    const MutexLock lock(cache_mutex_);
    if (!last_state_ || !last_state_->state.checkpoint) return {};
    last_record = last_state_->state.last_record;
    const auto find = [&](etcd::Sequence sequence) REQUIRES(cache_mutex_) {
      return std::ranges::lower_bound(recent_records_, sequence, {}, &etcd::LogPosition::sequence);
    };
    records.assign(find(std::min(deleted_sequence_, last_record.sequence)), find(last_record.sequence));
    if (records.size() < min_count && !(has_unknown_records_ && min_count <= 1)) return {};
    has_unknown_records = std::exchange(has_unknown_records_, false);
  }
  const Status status = [&]() -> Status {
    if (has_unknown_records) records = TRY(list_records_before(services_.etcd, last_record.sequence, context));
    return delete_records(services_.etcd, records, last_record, context);
  }();
  const MutexLock lock(cache_mutex_);
  has_unknown_records_ |= !status;
  deleted_sequence_ = last_record.sequence;
  return status;
}

}  // namespace sparsefs::maintenance
