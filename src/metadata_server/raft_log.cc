#include "metadata_server/raft_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <optional>
#include <ranges>

#include "base/checksum.h"
#include "base/file.h"
#include "etcd/protobuf.h"

namespace sparsefs::metadata_server {
namespace {

// Record types of etcd's wal package.
constexpr uint64_t kMetadataRecord = 1;
constexpr uint64_t kEntryRecord = 2;
constexpr uint64_t kStateRecord = 3;
constexpr uint64_t kChecksumRecord = 4;
constexpr uint64_t kSnapshotRecord = 5;

// Values of raftpb.EntryType and raftpb.ConfChangeType. A promotion is an addition of the learner's ID.
constexpr uint64_t kMembershipEntry = 1;
constexpr uint64_t kAddVoter = 0;
constexpr uint64_t kRemoveMember = 1;

// The `data` fields of walpb.Record and raftpb.Entry.
constexpr uint64_t kRecordData = 3;
constexpr uint64_t kEntryData = 4;

using Message = etcd::ProtobufMessage;

// A frame is a 64-bit length, whose top byte gives the padding, and then the record. Preallocated space is zeros.
std::optional<Message> consume_record(std::string_view& input) {
  uint64_t header = 0;
  if (input.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof header);
  const uint64_t length = header & ((uint64_t{1} << 56) - 1);
  const uint64_t frame_length = sizeof header + length + (header >> 56) % 8;
  if (length == 0 || frame_length > input.size()) return std::nullopt;
  const std::string_view record = input.substr(sizeof header, length);
  input.remove_prefix(frame_length);
  return Message::parse(record);
}

// Encodes varint fields with the numbers 1, 2, ...
std::string encode_integers(std::initializer_list<uint64_t> values) {
  etcd::ProtobufWriter message;
  for (uint64_t number = 1; const uint64_t value : values) message.add_integer(number++, value);
  return message.take_message();
}

// Returns the frame of a record, and advances the running `checksum`.
std::string encode_record(uint64_t type, const std::string& data, uint32_t& checksum) {
  checksum = compute_crc32c(as_byte_span(data), checksum);
  const std::string record =
      encode_integers({type, checksum}) + etcd::ProtobufWriter().add_bytes(kRecordData, data).take_message();
  const uint64_t padding_size = -record.size() % 8;
  const uint64_t header = record.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + record + std::string(padding_size, 0);
}

struct VoterChange {
  uint64_t member_id = 0;
  bool is_addition = false;
};

struct ReplayedLog {
  LogSummary summary;
  // etcd's HardState.
  uint64_t term = 0;
  uint64_t vote = 0;
  uint64_t commit_index = 0;
  LogPosition snapshot;
  std::optional<uint64_t> promotion_index;
  std::map<uint64_t, VoterChange> voter_changes;  // By index.
  // The end of the intact records.
  std::filesystem::path last_segment;
  uint64_t end_offset = 0;
  uint32_t checksum = 0;  // A running CRC-32C of the records' data.
};

void replay_entry(const Message& entry, ReplayedLog& log) {
  const uint64_t index = entry.get_integer(3);
  // An entry also discards any earlier records with the same or a higher index.
  log.summary.position = {.term = entry.get_integer(2), .index = index};
  if (log.promotion_index >= index) log.promotion_index.reset();
  log.voter_changes.erase(log.voter_changes.lower_bound(index), log.voter_changes.end());
  if (entry.get_integer(1) != kMembershipEntry) return;
  const auto change = Message::parse(entry.get_bytes(kEntryData));
  if (!change) return;
  const uint64_t type = change->get_integer(2);
  const uint64_t member_id = change->get_integer(3);
  if (type == kAddVoter || type == kRemoveMember) log.voter_changes[index] = {member_id, type == kAddVoter};
  if (type == kAddVoter && member_id == log.summary.identity.member_id) log.promotion_index = index;
}

void replay_record(uint64_t type, const Message& fields, ReplayedLog& log) {
  if (type == kMetadataRecord) log.summary.identity = {fields.get_integer(2), fields.get_integer(1)};
  if (type == kEntryRecord) replay_entry(fields, log);
  if (type == kSnapshotRecord) log.snapshot = {.term = fields.get_integer(2), .index = fields.get_integer(1)};
  if (type == kStateRecord) {
    log.term = fields.get_integer(1);
    log.vote = fields.get_integer(2);
    log.commit_index = fields.get_integer(3);
  }
  // etcd ignores a snapshot until the commit index has reached it.
  if (log.snapshot.index <= log.commit_index) log.summary.position = std::max(log.summary.position, log.snapshot);
  log.summary.term = std::max(log.term, log.summary.position.term);
  log.summary.was_promoted = log.promotion_index && log.promotion_index <= log.commit_index;
}

void replay_segment(std::string_view segment, ReplayedLog& log) {
  log.end_offset = 0;
  for (std::string_view input = segment; const auto record = consume_record(input);) {
    const uint64_t type = record->get_integer(1);
    const uint64_t checksum = type == kChecksumRecord
                                  ? record->get_integer(2)
                                  : compute_crc32c(as_byte_span(record->get_bytes(kRecordData)), log.checksum);
    const auto fields = Message::parse(record->get_bytes(kRecordData));
    if (checksum != record->get_integer(2) || !fields) return;
    log.checksum = checksum;
    log.end_offset = segment.size() - input.size();
    replay_record(type, *fields, log);
  }
}

// The names of the log's files and of the snapshots sort from the oldest to the newest.
Result<std::set<std::filesystem::path>> list_files(const std::filesystem::path& directory, std::string_view extension) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == extension) paths.insert(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.string(), error.message());
  }
  return paths;
}

// Returns the raftpb.SnapshotMetadata in `contents`, which is a snappb.Snapshot.
std::optional<Message> parse_snapshot_metadata(std::string_view contents) {
  const auto file = Message::parse(contents);
  if (!file || compute_crc32c(as_byte_span(file->get_bytes(2))) != file->get_integer(1)) return std::nullopt;
  return Message::parse(file->get_bytes(2)).and_then([](const Message& snapshot) {
    return Message::parse(snapshot.get_bytes(2));
  });
}

// Applies the log's later changes to the voters of the newest intact snapshot.
Result<std::set<uint64_t>> read_voter_ids(const std::filesystem::path& etcd_directory, const ReplayedLog& log) {
  std::set<uint64_t> ids;
  uint64_t snapshot_index = 0;
  const std::set<std::filesystem::path> paths = TRY(list_files(etcd_directory / "member" / "snap", ".snap"));
  for (const std::filesystem::path& path : paths | std::views::reverse) {
    const std::string contents = read_file(path).value_or("");
    const auto metadata = parse_snapshot_metadata(contents);
    if (!metadata || metadata->get_integer(2) == 0 || metadata->get_integer(2) > log.summary.position.index) continue;
    snapshot_index = metadata->get_integer(2);
    for (const uint64_t id : Message::parse(metadata->get_bytes(1)).value_or(Message()).list_integers(1))
      ids.insert(id);
    break;
  }
  for (const auto& [index, change] : log.voter_changes) {
    if (index <= snapshot_index) continue;
    ids.erase(change.member_id);
    if (change.is_addition) ids.insert(change.member_id);
  }
  return ids;
}

Result<ReplayedLog> replay_log(const std::filesystem::path& etcd_directory) {
  ReplayedLog log;
  for (const std::filesystem::path& segment : TRY(list_files(etcd_directory / "member" / "wal", ".wal"))) {
    log.last_segment = segment;
    replay_segment(TRY(read_file(segment)), log);
  }
  return log;
}

// Replaces any torn tail with a HardState of `term` and `log.commit_index`.
Status append_state(ReplayedLog& log, uint64_t term) {
  const File segment = TRY(File::open(log.last_segment, O_WRONLY));
  if (ftruncate(segment.descriptor(), static_cast<off_t>(log.end_offset)) != 0) {
    return make_system_error("truncate " + log.last_segment.string());
  }
  TRY(segment.sync());
  // A vote for itself binds the member to nothing, since it campaigns only in later terms.
  const std::string state = encode_integers({term, log.summary.identity.member_id, log.commit_index});
  TRY(segment.write_at(log.end_offset, as_byte_span(encode_record(kStateRecord, state, log.checksum))));
  return segment.sync();
}

}  // namespace

Result<LogSummary> read_log_summary(const std::filesystem::path& etcd_directory) {
  ReplayedLog log = TRY(replay_log(etcd_directory));
  log.summary.voter_ids = TRY(read_voter_ids(etcd_directory, log));
  return log.summary;
}

LogSummary summarize_log_segment(std::string_view segment) {
  ReplayedLog log;
  replay_segment(segment, log);
  return log.summary;
}

Status create_empty_log(const std::filesystem::path& etcd_directory, const MemberIdentity& identity) {
  const std::filesystem::path directory = etcd_directory / "member" / "wal";
  for (const auto& path : {etcd_directory, directory.parent_path(), directory}) {
    TRY(create_private_directory(path));
    TRY(TRY(File::open(path.parent_path(), O_RDONLY | O_DIRECTORY)).sync());
  }
  uint32_t checksum = 0;
  std::string segment = encode_record(kChecksumRecord, "", checksum);
  segment += encode_record(kMetadataRecord, encode_integers({identity.member_id, identity.cluster_id}), checksum);
  segment += encode_record(kSnapshotRecord, encode_integers({0, 0}), checksum);
  return write_file(directory / "0000000000000000-0000000000000000.wal", segment);
}

Status raise_log_term(const std::filesystem::path& etcd_directory, uint64_t term) {
  ReplayedLog log = TRY(replay_log(etcd_directory));
  if (log.term > term || (log.term == term && log.vote != 0)) return {};
  return append_state(log, term);
}

Status commit_whole_log(const std::filesystem::path& etcd_directory, uint64_t term) {
  ReplayedLog log = TRY(replay_log(etcd_directory));
  log.commit_index = log.summary.position.index;
  return append_state(log, std::max(term, log.summary.term));
}

}  // namespace sparsefs::metadata_server
