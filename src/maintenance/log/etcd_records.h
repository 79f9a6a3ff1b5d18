#pragma once

#include "etcd/key_value_store.h"
#include "maintenance/log/log_state.h"

// What a log writer reads and writes in etcd.
namespace sparsefs::maintenance {

// How etcd relates to a LogState.
enum class LogRelation {
  kContinues,  // It has the state's last record, and so every confirmed update.
  kIsAhead,    // It knows of a later confirmation, so the state is an outdated copy.
  kIsBehind,   // It once wrote this log, and lacks confirmed updates.
  kIsDetached  // It was restored without this log, as for the test of a backup.
};

struct PendingRecords {
  LogRelation relation = LogRelation::kContinues;
  std::vector<LogRecord> records;  // With kContinues: the next ones, in order and without a gap.
  bool has_more_records = false;
  bool has_refusal = false;
  bool has_last_record = false;            // With kIsBehind: a restore has sealed the log, and may still give it back.
  etcd::Sequence generation_revision = 0;  // The mod_revision of etcd::kRestoreGenerationKey.
  etcd::Sequence location_revision = 0;    // That of metadata::keys::kS3Location.
  etcd::Sequence pause_revision = 0;       // That of the last request_log_pause(), or 0.
};

// Not thread-safe.
class PendingRecordReader {
 public:
  explicit PendingRecordReader(etcd::KeyValueStore& etcd) : etcd_(etcd) {}

  // Fails with kCorrupt if etcd has lost or damaged one of the records after those of `state`.
  Result<PendingRecords> read_records(const LogState& state, const CallContext& context);

 private:
  static constexpr etcd::Sequence kMinLookback = 256;

  // For more records than one reply holds: lists them once, so that each page is then read by its keys.
  Result<PendingRecords> start_backlog(const LogState& state, const CallContext& context);
  // Returns nothing, and drops the list, unless that continues `state`.
  Result<std::optional<PendingRecords>> read_backlog(const LogState& state, const CallContext& context);

  etcd::KeyValueStore& etcd_;
  etcd::Sequence lookback_ = kMinLookback;  // How far before the last record the IDs of new records have started.
  std::vector<etcd::LogPosition> backlog_;  // Oldest first.
  uint64_t backlog_end_count_ = 0;          // LogState::record_count as of its last record.
};

// For metadata::keys::kLogConfirmedSequence, or null.
etcd::Sequence decode_confirmed_sequence(const etcd::KeyValue* key);
// Returns true if etcd alone proves that the log has `record`, even inside a checkpoint. That needs a writer to have
// called delete_records() since, and etcd to have kept the record's revision.
Result<bool> is_record_confirmed(etcd::KeyValueStore& etcd, const etcd::LogPosition& record,
                                 const CallContext& context);

// Makes each writer pause once. A busy one needs fewer round trips for an update of the anchor than a process that must
// read it first, and so would win every race.
Status request_log_pause(etcd::KeyValueStore& etcd, const CallContext& context);

// Writes a record that starts a checkpoint. Returns the state of a log that begins with it.
Result<LogState> write_checkpoint_record(etcd::KeyValueStore& etcd, const CallContext& context);

// Returns the records in etcd from before `sequence`, oldest first.
Result<std::vector<etcd::LogPosition>> list_records_before(etcd::KeyValueStore& etcd, etcd::Sequence sequence,
                                                           const CallContext& context);

// Deletes `records`, and notes that `last_record` is confirmed. Does nothing in an etcd that lacks `last_record`.
Status delete_records(etcd::KeyValueStore& etcd, std::span<const etcd::LogPosition> records,
                      const etcd::LogPosition& last_record, const CallContext& context);

}  // namespace sparsefs::maintenance
