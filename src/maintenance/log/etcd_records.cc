#include "maintenance/log/etcd_records.h"

#include <charconv>
#include <ranges>

#include "etcd/compaction_retry.h"
#include "etcd/restore_generation.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"

namespace sparsefs::maintenance {
namespace {

namespace keys = metadata::keys;

constexpr uint64_t kMaxPageSize = 2048;
constexpr etcd::Sequence kLookbackFactor = 16;

std::string format_record_key(const etcd::LogPosition& position) { return etcd::kLogRecordPrefix + position.id; }

etcd::LogPosition get_position(const etcd::KeyValue& key) {
  return {key.mod_revision, key.key.substr(std::string_view(etcd::kLogRecordPrefix).size())};
}

etcd::Sequence get_mod_revision(const etcd::KeyValue* key) { return key == nullptr ? 0 : key->mod_revision; }

Result<std::string> decode_generation_id(const etcd::KeyValue* key) {
  return TRY(etcd::decode_restore_generation(key == nullptr ? "" : key->value)).random_id;
}

LogRelation find_relation(const LogState& state, const std::string& generation_id, const etcd::KeyValue* last_record,
                          const etcd::KeyValue* confirmed) {
  etcd::Sequence confirmed_sequence = 0;
  if (confirmed != nullptr) {
    std::from_chars(confirmed->value.data(), confirmed->value.data() + confirmed->value.size(), confirmed_sequence);
  }
  const bool is_ahead = confirmed_sequence > state.last_record.sequence;
  if (state.generation_id.empty()) return LogRelation::kIsAhead;
  if (generation_id != state.generation_id) {
    return confirmed == nullptr || is_ahead ? LogRelation::kIsDetached : LogRelation::kIsBehind;
  }
  if (is_ahead) return LogRelation::kIsAhead;
  const bool has_last_record = last_record != nullptr && last_record->mod_revision == state.last_record.sequence;
  return has_last_record ? LogRelation::kContinues : LogRelation::kIsBehind;
}

struct Page {
  PendingRecords pending;
  uint64_t expected_count = 0;  // Of all records after the last one of the state.
};

Result<Page> read_page(etcd::KeyValueStore& etcd, const LogState& state, etcd::Sequence min_known_sequence,
                       uint64_t limit, const CallContext& context) {
  etcd::Transaction read;
  const auto generation = read.add_get({etcd::kRestoreGenerationKey});
  const auto last_record = read.add_get({format_record_key(state.last_record)});
  const auto counter = read.add_get({etcd::kLogCounterKey});
  const auto confirmed = read.add_get({keys::kLogConfirmedSequence});
  const auto refusal = read.add_get({keys::kLogRefusal});
  const auto location = read.add_get({keys::kS3Location});
  const auto records = read.add_get({.key = etcd::format_min_log_record_key(min_known_sequence),
                                     .range_end = etcd::get_prefix_end(etcd::kLogRecordPrefix),
                                     .limit = limit,
                                     .oldest_first = true,
                                     .min_mod_revision = state.last_record.sequence + 1});
  const etcd::TransactionResult result = TRY(etcd.execute(read, context));
  const std::string generation_id = TRY(decode_generation_id(result.find_key(generation)));
  Page page{{.relation = find_relation(state, generation_id, result.find_key(last_record), result.find_key(confirmed)),
             .has_refusal = result.find_key(refusal) != nullptr,
             .generation_revision = get_mod_revision(result.find_key(generation)),
             .location_revision = get_mod_revision(result.find_key(location))}};
  if (page.pending.relation != LogRelation::kContinues) return page;
  page.expected_count =
      (result.find_key(counter) == nullptr ? 0 : result.find_key(counter)->version) - state.record_count;
  for (const etcd::KeyValue& key : result.get_keys(records))
    page.pending.records.push_back({get_position(key), key.value});
  return page;
}

}  // namespace

// A read of all keys would visit every record since etcd's last compaction, so it starts with the newest IDs. The
// counter shows whether it has missed the record of a client that knew only an older sequence.
Result<PendingRecords> PendingRecordReader::read_records(const LogState& state, const CallContext& context) {
  const etcd::Sequence last_sequence = state.last_record.sequence;
  etcd::Sequence lookback = std::min(lookback_, last_sequence);
  lookback_ = std::max(kMinLookback, lookback_ - lookback_ / kLookbackFactor);
  for (uint64_t limit = kMaxPageSize;;) {
    Result<Page> reply = read_page(etcd_, state, last_sequence - lookback, limit, context);
    if (has_error_code(reply, ErrorCode::kTooLarge) && limit > 1) {
      limit /= 2;
      continue;
    }
    auto [pending, expected_count] = TRY(std::move(reply));
    const bool covers_all_keys = lookback == last_sequence;
    pending.has_more_records = covers_all_keys && pending.records.size() == limit && expected_count > limit;
    if (pending.records.size() == expected_count || pending.has_more_records) return std::move(pending);
    if (covers_all_keys) {
      return make_error(ErrorCode::kCorrupt, "etcd has counted {} log records after sequence {}, but holds {}",
                        expected_count, last_sequence, pending.records.size());
    }
    if (expected_count > limit || lookback > UINT32_MAX / kLookbackFactor) {
      lookback = last_sequence;
    } else {
      lookback_ = lookback * kLookbackFactor;
      lookback = std::min(lookback_, last_sequence);
    }
  }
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
    for (const etcd::LogPosition& record : batch)
      deletion.on_success.emplace_back(etcd::Delete{format_record_key(record)});
    if (!TRY(etcd.execute(deletion, context)).succeeded) break;
  } while (!records.empty());
  return {};
}

}  // namespace sparsefs::maintenance
