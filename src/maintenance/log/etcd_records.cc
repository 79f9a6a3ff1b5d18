#include "maintenance/log/etcd_records.h"

#include <charconv>
#include <ranges>

#include "base/context_factory.h"
#include "etcd/compaction_retry.h"
#include "etcd/restore_generation.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"

namespace sparsefs::maintenance {
namespace {

namespace keys = metadata::keys;

constexpr uint64_t kMaxPageSize = 2048;
constexpr size_t kMaxPageByteCount = 4 * kMiB;
constexpr size_t kStateReadCount = 7;  // The gets of read_page().
constexpr etcd::Sequence kLookbackFactor = 16;
constexpr const char* kPauseKey = "sparsefs-log-pause";

std::string format_record_key(const etcd::LogPosition& position) { return etcd::kLogRecordPrefix + position.id; }

etcd::LogPosition get_position(const etcd::KeyValue& key) {
  return {key.mod_revision, key.key.substr(std::string_view(etcd::kLogRecordPrefix).size())};
}

etcd::Sequence get_mod_revision(const etcd::KeyValue* key) { return key == nullptr ? 0 : key->mod_revision; }

Result<std::string> decode_generation_id(const etcd::KeyValue* key) {
  return TRY(etcd::decode_restore_generation(key == nullptr ? "" : key->value)).random_id;
}

LogRelation find_relation(const LogState& state, const std::string& generation_id, bool has_last_record,
                          const etcd::KeyValue* confirmed) {
  const bool is_ahead = decode_confirmed_sequence(confirmed) > state.last_record.sequence;
  if (state.generation_id.empty()) return LogRelation::kIsAhead;
  if (generation_id != state.generation_id) {
    return confirmed == nullptr || is_ahead ? LogRelation::kIsDetached : LogRelation::kIsBehind;
  }
  if (is_ahead) return LogRelation::kIsAhead;
  return has_last_record ? LogRelation::kContinues : LogRelation::kIsBehind;
}

struct Page {
  PendingRecords pending;
  uint64_t expected_count = 0;  // Of all records after the last one of the state.
  etcd::Sequence revision = 0;
  bool has_run_gets = false;
};

// `read` has only gets of records, in its success branch.
Result<Page> read_page(etcd::KeyValueStore& etcd, const LogState& state, etcd::Transaction read,
                       const CallContext& context) {
  const size_t get_count = read.on_success.size();
  const etcd::Branch branch = read.conditions.empty() ? etcd::Branch::kSuccess : etcd::Branch::kBoth;
  const auto generation = read.add_get({etcd::kRestoreGenerationKey}, branch);
  const auto last_record = read.add_get({format_record_key(state.last_record)}, branch);
  const auto counter = read.add_get({etcd::kLogCounterKey}, branch);
  const auto confirmed = read.add_get({keys::kLogConfirmedSequence}, branch);
  const auto refusal = read.add_get({keys::kLogRefusal}, branch);
  const auto location = read.add_get({keys::kS3Location}, branch);
  const auto pause = read.add_get({kPauseKey}, branch);
  etcd::TransactionResult result = TRY(etcd.execute(read, context));
  const std::string generation_id = TRY(decode_generation_id(result.find_key(generation)));
  const etcd::KeyValue* last_key = result.find_key(last_record);
  const bool has_last_record = last_key != nullptr && last_key->mod_revision == state.last_record.sequence;
  Page page{.pending = {.relation = find_relation(state, generation_id, has_last_record, result.find_key(confirmed)),
                        .has_refusal = result.find_key(refusal) != nullptr,
                        .has_last_record = has_last_record,
                        .generation_revision = get_mod_revision(result.find_key(generation)),
                        .location_revision = get_mod_revision(result.find_key(location)),
                        .pause_revision = get_mod_revision(result.find_key(pause))},
            .revision = result.revision,
            .has_run_gets = result.succeeded};
  if (page.pending.relation != LogRelation::kContinues) return page;
  page.expected_count =
      (result.find_key(counter) == nullptr ? 0 : result.find_key(counter)->version) - state.record_count;
  for (etcd::KeyValue& key : std::span(result.results).first(result.succeeded ? get_count : 0) | std::views::join) {
    page.pending.records.push_back({get_position(key), std::move(key.value)});
  }
  return page;
}

std::unexpected<Error> make_count_error(uint64_t expected_count, const LogState& state, size_t count) {
  return make_error(ErrorCode::kCorrupt, "etcd has counted {} log records after sequence {}, but holds {}",
                    expected_count, state.last_record.sequence, count);
}

}  // namespace

// A read of all keys would visit every record since etcd's last compaction, so it starts with the newest IDs. The
// counter shows whether it has missed the record of a client that knew only an older sequence.
//
// To sort or filter a range, etcd loads all its values whatever the limit. So that read runs only while it is known to
// cover at most one page.
Result<PendingRecords> PendingRecordReader::read_records(const LogState& state, const CallContext& context) {
  if (auto pending = TRY(read_backlog(state, context))) return *std::move(pending);
  const etcd::Sequence last_sequence = state.last_record.sequence;
  etcd::Sequence lookback = std::min(lookback_, last_sequence);
  lookback_ = std::max(kMinLookback, lookback_ - lookback_ / kLookbackFactor);
  for (etcd::Sequence max_sequence = last_sequence + kMaxPageSize;;) {
    const etcd::Get get{.key = etcd::format_min_log_record_key(last_sequence - lookback),
                        .range_end = etcd::get_prefix_end(etcd::kLogRecordPrefix),
                        .oldest_first = true,
                        .min_mod_revision = last_sequence + 1};
    Result<Page> reply =
        read_page(etcd_, state, {{etcd::require_unchanged_since(etcd::kLogCounterKey, max_sequence)}, {get}}, context);
    if (has_error_code(reply, ErrorCode::kTooLarge)) return start_backlog(state, context);
    if (!reply) return std::unexpected(reply.error());
    Page& page = *reply;
    if (page.pending.records.size() == page.expected_count) return std::move(page.pending);
    if (page.expected_count > kMaxPageSize) return start_backlog(state, context);
    if (!page.has_run_gets) {
      max_sequence = page.revision + kMaxPageSize;
    } else if (lookback == last_sequence) {
      return make_count_error(page.expected_count, state, page.pending.records.size());
    } else if (lookback > UINT32_MAX / kLookbackFactor) {
      lookback = last_sequence;
    } else {
      lookback_ = lookback * kLookbackFactor;
      lookback = std::min(lookback_, last_sequence);
    }
  }
}

Result<PendingRecords> PendingRecordReader::start_backlog(const LogState& state, const CallContext& context) {
  const ContextFactory contexts(context);
  Page page = TRY(read_page(etcd_, state, {}, context));
  if (page.expected_count == 0) return std::move(page.pending);
  backlog_ = TRY(list_records_before(etcd_, page.revision + 1, context));
  backlog_end_count_ = state.record_count + page.expected_count;
  const auto count = std::ranges::count_if(
      backlog_, [&](const etcd::LogPosition& record) { return record.sequence > state.last_record.sequence; });
  if (auto pending = TRY(read_backlog(state, contexts.make_context()))) return *std::move(pending);
  // Another writer deletes the last record of `state` before any later one.
  Page later_page = TRY(read_page(etcd_, state, {}, contexts.make_context()));
  if (later_page.pending.relation != LogRelation::kContinues) return std::move(later_page.pending);
  return make_count_error(page.expected_count, state, count);
}

Result<std::optional<PendingRecords>> PendingRecordReader::read_backlog(const LogState& state,
                                                                        const CallContext& context) {
  std::span<const etcd::LogPosition> remaining(
      std::ranges::upper_bound(backlog_, state.last_record.sequence, {}, &etcd::LogPosition::sequence), backlog_.end());
  std::optional<PendingRecords> pending;
  if (state.record_count + remaining.size() != backlog_end_count_) remaining = {};
  size_t byte_count = 0;
  for (size_t batch_size = etcd::kMaxOperationCount - kStateReadCount;
       !remaining.empty() && byte_count < kMaxPageByteCount;) {
    const auto batch = remaining.first(std::min(batch_size, remaining.size()));
    etcd::Transaction read;
    for (const etcd::LogPosition& record : batch) read.add_get({format_record_key(record)});
    Result<Page> reply = read_page(etcd_, state, std::move(read), context);
    if (has_error_code(reply, ErrorCode::kTooLarge) && batch.size() > 1) {
      batch_size = batch.size() / 2;
      continue;
    }
    if (!reply) return std::unexpected(reply.error());
    PendingRecords& page = reply->pending;
    // The list still serves once the caller has the state of the writer that was faster.
    if (page.relation != LogRelation::kContinues) return std::move(page);
    if (!std::ranges::equal(page.records, batch, {}, &LogRecord::position)) break;
    for (const LogRecord& record : page.records) byte_count += get_encoded_size(record);
    remaining = remaining.subspan(batch.size());
    if (pending) {
      std::ranges::move(page.records, std::back_inserter(pending->records));
    } else {
      pending = std::move(page);
      pending->has_more_records = true;
    }
  }
  if (!pending) backlog_ = std::vector<etcd::LogPosition>();
  return pending;
}

etcd::Sequence decode_confirmed_sequence(const etcd::KeyValue* key) {
  etcd::Sequence sequence = 0;
  if (key != nullptr) std::from_chars(key->value.data(), key->value.data() + key->value.size(), sequence);
  return sequence;
}

// The confirmed sequence is written only to an etcd that has the log's last record. So the log has every earlier record
// of this etcd's history.
Result<bool> is_record_confirmed(etcd::KeyValueStore& etcd, const etcd::LogPosition& record,
                                 const CallContext& context) {
  etcd::Transaction read;
  const auto confirmed = read.add_get({keys::kLogConfirmedSequence});
  const auto stored = read.add_get({.key = format_record_key(record), .revision = record.sequence});
  const Result<etcd::TransactionResult> reply = etcd.execute(read, context);
  if (has_error_code(reply, ErrorCode::kConflict)) return false;
  const etcd::TransactionResult result = TRY(reply);
  return decode_confirmed_sequence(result.find_key(confirmed)) >= record.sequence &&
         get_mod_revision(result.find_key(stored)) == record.sequence;
}

Status request_log_pause(etcd::KeyValueStore& etcd, const CallContext& context) {
  TRY(etcd.execute({.on_success = {etcd::Put{kPauseKey}}}, context));
  return {};
}

Result<LogState> write_checkpoint_record(etcd::KeyValueStore& etcd, const CallContext& context) {
  for (;;) {
    const etcd::Sequence known_sequence =
        TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, context)).revision;
    const std::string id = etcd::generate_log_record_id(known_sequence);
    // A second copy would give the record another sequence. So would one after the record's deletion, but then the
    // counter includes both.
    etcd::Transaction write{{etcd::require_absent(etcd::kLogRecordPrefix + id)}};
    etcd::add_log_record(id, {.starts_checkpoint = true}, write.on_success);
    const auto counter = write.add_get({etcd::kLogCounterKey});
    const auto generation = write.add_get({etcd::kRestoreGenerationKey});
    const etcd::TransactionResult result = TRY(etcd.execute(write, context));
    if (!result.succeeded) continue;
    return LogState{.generation_id = TRY(decode_generation_id(result.find_key(generation))),
                    .last_record = {result.revision, id},
                    .record_count = result.find_key(counter)->version,
                    .upload_id = result.revision};
  }
}

Result<std::vector<etcd::LogPosition>> list_records_before(etcd::KeyValueStore& etcd, etcd::Sequence sequence,
                                                           const CallContext& context) {
  return etcd::retry_while_compacted(context, [&]() -> Result<std::vector<etcd::LogPosition>> {
    std::vector<etcd::LogPosition> records;
    const auto add_record = [&](const etcd::KeyValue& key) {
      if (key.mod_revision < sequence) records.push_back(get_position(key));
      return Status();
    };
    TRY(etcd.scan(etcd::kLogRecordPrefix, 0, add_record, context));
    std::ranges::sort(records, {}, &etcd::LogPosition::sequence);
    return records;
  });
}

Status delete_records(etcd::KeyValueStore& etcd, std::span<const etcd::LogPosition> records,
                      const etcd::LogPosition& last_record, const CallContext& context) {
  do {
    const auto batch = records.first(std::min(records.size(), etcd::kMaxOperationCount - 1));
    records = records.subspan(batch.size());
    etcd::Transaction deletion{{etcd::require_mod_revision(format_record_key(last_record), last_record.sequence)},
                               {etcd::Put{keys::kLogConfirmedSequence, std::to_string(last_record.sequence)}}};
    deletion.ignores_quota = true;
    for (const etcd::LogPosition& record : batch)
      deletion.on_success.emplace_back(etcd::Delete{format_record_key(record)});
    if (!TRY(etcd.execute(deletion, context)).succeeded) break;
  } while (!records.empty());
  return {};
}

}  // namespace sparsefs::maintenance
