#include "maintenance/log/log_state.h"

#include "base/checksum.h"
#include "format/byte_codec.h"

namespace sparsefs::maintenance {
namespace {

using format::ByteDecoder;
using format::ByteEncoder;

constexpr std::string_view kStateMagic = "SFLA";
constexpr std::string_view kSegmentMagic = "SFLS";
constexpr uint8_t kVersion = 1;
constexpr size_t kMaxVarintSize = 10;

ByteEncoder start_encoding(std::string_view magic) {
  ByteEncoder encoder;
  encoder.write_bytes(as_byte_span(magic));
  encoder.write_fixed(kVersion);
  return encoder;
}

Result<ByteDecoder> start_decoding(std::string_view magic, ByteSpan bytes) {
  if (bytes.size() <= magic.size() || !as_string_view(bytes).starts_with(magic)) {
    return make_error(ErrorCode::kCorrupt, "a part of the metadata log does not start with {}", magic);
  }
  if (const uint8_t version = bytes[magic.size()]; version != kVersion) {
    return make_error(ErrorCode::kUnsupported, "the metadata log has version {}, and this sparsefs supports up to {}",
                      version, kVersion);
  }
  return ByteDecoder(bytes.subspan(magic.size() + 1));
}

void write_chunk_ref(const format::ChunkRef& chunk, ByteEncoder& encoder) {
  encoder.write_hash(chunk.key.id);
  encoder.write_varint(chunk.key.upload_id);
  encoder.write_varint(chunk.length);
}

format::ChunkRef read_chunk_ref(ByteDecoder& decoder) {
  const Hash id = decoder.read_hash();
  return {{decoder.read_varint(), id}, static_cast<uint32_t>(decoder.read_varint(format::kMaxChunkSize))};
}

void write_checkpoint(const std::optional<LogCheckpoint>& checkpoint, ByteEncoder& encoder) {
  encoder.write_varint(checkpoint ? checkpoint->sequence : 0);
  if (!checkpoint) return;
  const format::Revision& image = checkpoint->image;
  for (const uint64_t field : {image.size, image.data_bytes, image.extent_count}) encoder.write_varint(field);
  if (image.root) write_chunk_ref(*image.root, encoder);
}

std::optional<LogCheckpoint> read_checkpoint(ByteDecoder& decoder) {
  const etcd::Sequence sequence = decoder.read_varint();
  if (sequence == 0) return std::nullopt;
  format::Revision image{decoder.read_varint(), decoder.read_varint(), decoder.read_varint()};
  if (image.extent_count > 0) image.root = read_chunk_ref(decoder);
  return LogCheckpoint{sequence, image};
}

void write_records(std::span<const LogRecord> records, ByteEncoder& encoder) {
  for (const LogRecord& record : records) {
    encoder.write_varint(record.position.sequence);
    encoder.write_string(record.position.id);
    encoder.write_string(record.body);
  }
}

// Reads to the end of the input.
Result<std::vector<LogRecord>> read_records(ByteDecoder& decoder) {
  std::vector<LogRecord> records;
  while (decoder.is_valid() && decoder.get_remaining_size() > 0) {
    records.push_back({{decoder.read_varint(), decoder.read_string()}, decoder.read_string()});
  }
  if (!decoder.is_valid()) return make_error(ErrorCode::kCorrupt, "a part of the metadata log is malformed");
  return records;
}

}  // namespace

std::set<format::UploadId> LogState::list_upload_ids() const {
  std::set<format::UploadId> ids{upload_id};
  if (checkpoint) ids.insert(checkpoint->sequence);
  for (const LogSegment& segment : segments) ids.insert(segment.chunk.key.upload_id);
  return ids;
}

bool LogState::has_chunks_of(const LogState& earlier) const {
  return checkpoint == earlier.checkpoint && std::ranges::includes(list_upload_ids(), earlier.list_upload_ids());
}

std::string encode_log_state(const LogState& state) {
  ByteEncoder encoder = start_encoding(kStateMagic);
  encoder.write_string(state.generation_id);
  encoder.write_varint(state.rollback_sequence);
  encoder.write_varint(state.last_record.sequence);
  encoder.write_string(state.last_record.id);
  encoder.write_varint(state.record_count);
  encoder.write_varint(state.upload_id);
  write_checkpoint(state.checkpoint, encoder);
  encoder.write_varint(state.segments.size());
  for (const LogSegment& segment : state.segments) {
    write_chunk_ref(segment.chunk, encoder);
    encoder.write_varint(segment.last_sequence);
  }
  write_records(state.tail, encoder);
  encoder.write_fixed(compute_crc32c(encoder.get_bytes()));
  return std::string(as_string_view(encoder.get_bytes()));
}

Result<LogState> decode_log_state(std::string_view content) {
  const ByteSpan bytes = as_byte_span(content.substr(0, content.size() - std::min(content.size(), sizeof(uint32_t))));
  ByteDecoder decoder = TRY(start_decoding(kStateMagic, bytes));
  if (ByteDecoder(as_byte_span(content.substr(bytes.size()))).read_fixed<uint32_t>() != compute_crc32c(bytes)) {
    return make_error(ErrorCode::kCorrupt, "the anchor of the metadata log does not match its checksum");
  }
  LogState state{.generation_id = decoder.read_string(),
                 .rollback_sequence = decoder.read_varint(),
                 .last_record = {decoder.read_varint(), decoder.read_string()},
                 .record_count = decoder.read_varint(),
                 .upload_id = decoder.read_varint(),
                 .checkpoint = read_checkpoint(decoder)};
  state.segments.resize(decoder.read_varint(decoder.get_remaining_size()));
  for (LogSegment& segment : state.segments) segment = {read_chunk_ref(decoder), decoder.read_varint()};
  state.tail = TRY(read_records(decoder));
  return state;
}

Buffer encode_log_segment(std::span<const LogRecord> records) {
  ByteEncoder encoder = start_encoding(kSegmentMagic);
  write_records(records, encoder);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<std::vector<LogRecord>> decode_log_segment(ByteSpan bytes) {
  ByteDecoder decoder = TRY(start_decoding(kSegmentMagic, bytes));
  return read_records(decoder);
}

size_t get_encoded_size(const LogRecord& record) {
  return 2 * kMaxVarintSize + record.position.id.size() + record.body.size();
}

Result<VersionedLogState> read_log_state(store::Anchor& anchor, const CallContext& context) {
  store::AnchorValue value = TRY(anchor.read(context));
  return VersionedLogState{std::move(value.version), TRY(decode_log_state(value.content))};
}

}  // namespace sparsefs::maintenance
