#include "maintenance/log/log_replay.h"

#include <map>

#include "maintenance/backup/metadata_image.h"

namespace sparsefs::maintenance {
namespace {

// What records have changed since a checkpoint.
class ChangeSet {
 public:
  Status apply_record(const LogRecord& record) {
    const etcd::Sequence sequence = record.position.sequence;
    for (etcd::Operation& write : TRY(etcd::decode_log_record_body(record.position.id, record.body)).writes) {
      if (auto* put = std::get_if<etcd::Put>(&write)) {
        values_.insert_or_assign(std::move(put->key), Value{std::move(put->value), sequence});
      } else {
        const auto& [key, range_end] = std::get<etcd::Delete>(write);
        delete_range(key, range_end.empty() ? key + '\0' : range_end);
      }
    }
    return {};
  }

  // Call it for each key of the checkpoint, in order. It also visits the keys that records have put before that one.
  Status merge_key(const etcd::Put& key, const metadata::BackupKeyVisitor& visitor) {
    while (!values_.empty() && values_.begin()->first < key.key) TRY(visit_first_value(visitor));
    return values_.contains(key.key) || is_deleted(key.key) ? Status() : visitor(key);
  }

  Status visit_remaining_keys(const metadata::BackupKeyVisitor& visitor) {
    while (!values_.empty()) TRY(visit_first_value(visitor));
    return {};
  }

 private:
  struct Value {
    std::string bytes;
    etcd::Sequence sequence = 0;
  };

  void delete_range(std::string begin, std::string end) {
    if (end <= begin) return;
    values_.erase(values_.lower_bound(begin), values_.lower_bound(end));
    auto range = deleted_ranges_.lower_bound(begin);
    if (range != deleted_ranges_.begin() && std::prev(range)->second >= begin) begin = (--range)->first;
    for (; range != deleted_ranges_.end() && range->first <= end; range = deleted_ranges_.erase(range)) {
      end = std::max(end, range->second);
    }
    deleted_ranges_.emplace(std::move(begin), std::move(end));
  }

  bool is_deleted(const std::string& key) const {
    const auto next = deleted_ranges_.upper_bound(key);
    return next != deleted_ranges_.begin() && key < std::prev(next)->second;
  }

  Status visit_first_value(const metadata::BackupKeyVisitor& visitor) {
    auto entry = values_.extract(values_.begin());
    const etcd::KeyValue key{std::move(entry.key()), std::move(entry.mapped().bytes), 0, entry.mapped().sequence};
    return visitor({key.key, TRY(metadata::get_portable_value(key))});
  }

  std::map<std::string, Value> values_;
  std::map<std::string, std::string> deleted_ranges_;  // Disjoint; from the first key to the end.
};

}  // namespace

Result<std::vector<LogRecord>> read_log_segment(store::ChunkStore& store, const LogSegment& segment,
                                                const CallContext& context) {
  return decode_log_segment(TRY(store.get(segment.chunk, {0, segment.chunk.length}, context)).data().span());
}

Status replay_log(store::ChunkStore& store, const LogState& state, etcd::Sequence sequence,
                  const metadata::BackupKeyVisitor& visitor, const ContextFactory& contexts) {
  if (!state.checkpoint || sequence < state.checkpoint->sequence) {
    return make_error(ErrorCode::kInvalidArgument, "the metadata log has no checkpoint from before sequence {}",
                      sequence);
  }
  ChangeSet changes;
  const auto apply_records = [&](const std::vector<LogRecord>& records) -> Status {
    for (const LogRecord& record : records) {
      const etcd::Sequence position = record.position.sequence;
      if (position > state.checkpoint->sequence && position <= sequence) TRY(changes.apply_record(record));
    }
    return {};
  };
  for (const LogSegment& segment : state.segments) {
    TRY(apply_records(TRY(read_log_segment(store, segment, contexts.make_context()))));
    if (segment.last_sequence >= sequence) break;
  }
  TRY(apply_records(state.tail));
  const auto merge_key = [&](const etcd::Put& key) { return changes.merge_key(key, visitor); };
  TRY(read_image(store, state.checkpoint->image, merge_key, contexts));
  return changes.visit_remaining_keys(visitor);
}

Status check_log_readable(store::ChunkStore& store, const LogState& state, const ContextFactory& contexts) {
  if (!state.checkpoint) return {};
  return replay_log(store, state, state.last_record.sequence, [](const etcd::Put&) { return Status(); }, contexts);
}

}  // namespace sparsefs::maintenance
