#pragma once

#include <optional>
#include <set>
#include <span>

#include "etcd/log_record.h"
#include "format/extent_tree.h"
#include "store/anchor/anchor.h"

// The metadata log is a checkpoint and the records after it. The anchor holds the newest records, and references to
// the rest. docs/metadata.md has the protocol, and docs/formats.md the encodings.
namespace sparsefs::maintenance {

using etcd::LogRecord;

// One chunk of consecutive records.
struct LogSegment {
  format::ChunkRef chunk;
  etcd::Sequence last_sequence = 0;

  bool operator==(const LogSegment&) const = default;
};

// An image of the durable keys. Its chunks have `sequence` as their upload ID.
struct LogCheckpoint {
  etcd::Sequence sequence = 0;
  format::Revision image;

  bool operator==(const LogCheckpoint&) const = default;
};

// The content of the anchor.
struct LogState {
  // The `random_id` of the one restore generation whose records may be appended. A recovery or a rollback first stores
  // the ID of its new generation here, which seals the log against the previous etcd.
  std::string generation_id;
  // The sequence offset of the generation that the last rollback began, or 0. A log writer only preserves it.
  etcd::Sequence rollback_sequence = 0;

  etcd::LogPosition last_record;
  uint64_t record_count = 0;  // The version of etcd::kLogCounterKey as of `last_record`.

  // The sequence of the last record that started a checkpoint. Only chunks with this upload ID may enter the log. A
  // sweep spares list_upload_ids() as of a state that has its record, and any later value exceeds its sequence.
  format::UploadId upload_id = 0;
  std::optional<LogCheckpoint> checkpoint;  // Without one, the log cannot be replayed.
  std::vector<LogSegment> segments;         // Oldest first. They may start with records that `checkpoint` covers.
  std::vector<LogRecord> tail;              // The records after `segments`.

  bool has_pending_checkpoint() const { return !checkpoint || checkpoint->sequence != upload_id; }
  std::set<format::UploadId> list_upload_ids() const;
  // Whether no sweep can have deleted a chunk of the `earlier` state yet.
  bool has_chunks_of(const LogState& earlier) const;

  bool operator==(const LogState&) const = default;
};

struct VersionedLogState {
  store::AnchorVersion version;
  LogState state;
};

// The decoders fail with kUnsupported for a newer version, and otherwise with kCorrupt.
std::string encode_log_state(const LogState& state);
Result<LogState> decode_log_state(std::string_view content);
Buffer encode_log_segment(std::span<const LogRecord> records);
Result<std::vector<LogRecord>> decode_log_segment(ByteSpan bytes);
// An upper bound on what `record` adds to either encoding.
size_t get_encoded_size(const LogRecord& record);

// Fails with kNotFound if there is no anchor.
Result<VersionedLogState> read_log_state(store::Anchor& anchor, const CallContext& context);

}  // namespace sparsefs::maintenance
