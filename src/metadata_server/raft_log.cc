#include "metadata_server/raft_log.h"

#include <array>
#include <cstring>
#include <optional>
#include <set>

#include "base/checksum.h"
#include "base/file.h"

namespace sparsefs::metadata_server {
namespace {

// Record types of etcd's wal package.
constexpr uint64_t kMetadataRecord = 1;
constexpr uint64_t kEntryRecord = 2;
constexpr uint64_t kChecksumRecord = 4;
constexpr uint64_t kSnapshotRecord = 5;

// A protobuf message: its varint fields with small numbers, and its last length-delimited field.
struct Message {
  std::array<uint64_t, 4> integers{};
  std::string_view bytes;
};

std::optional<uint64_t> consume_varint(std::string_view& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

std::optional<Message> parse_message(std::string_view input) {
  constexpr uint64_t kVarint = 0;
  constexpr uint64_t kLengthDelimited = 2;
  Message message;
  while (!input.empty()) {
    const auto tag = consume_varint(input);
    const auto value = consume_varint(input);
    if (!tag || !value) return std::nullopt;
    if (*tag % 8 == kLengthDelimited && *value <= input.size()) {
      message.bytes = input.substr(0, *value);
      input.remove_prefix(*value);
    } else if (*tag % 8 != kVarint) {
      return std::nullopt;
    } else if (*tag / 8 < message.integers.size()) {
      message.integers.at(*tag / 8) = *value;
    }
  }
  return message;
}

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
  return parse_message(record);
}

void replay_segment(std::string_view segment, LogSummary& summary) {
  LogPosition& position = summary.position;
  uint32_t checksum = 0;  // A running CRC-32C of the records' data.
  while (const auto record = consume_record(segment)) {
    const uint64_t type = record->integers[1];
    if (type == kChecksumRecord) checksum = record->integers[2];
    checksum = compute_crc32c(as_byte_span(record->bytes), checksum);
    const auto fields = parse_message(record->bytes);
    if (checksum != record->integers[2] || !fields) return;
    if (type == kMetadataRecord) summary.cluster_id = fields->integers[2];
    // An entry also discards any earlier records with a higher index.
    if (type == kEntryRecord) position = {.term = fields->integers[2], .index = fields->integers[3]};
    if (type == kSnapshotRecord)
      position = std::max(position, {.term = fields->integers[2], .index = fields->integers[1]});
  }
}

}  // namespace

Result<LogSummary> read_log_summary(const std::filesystem::path& etcd_directory) {
  const std::filesystem::path directory = etcd_directory / "member" / "wal";
  std::set<std::filesystem::path> segments;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".wal") segments.insert(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.string(), error.message());
  }
  LogSummary summary;
  for (const std::filesystem::path& segment : segments) replay_segment(TRY(read_file(segment)), summary);
  return summary;
}

}  // namespace sparsefs::metadata_server
