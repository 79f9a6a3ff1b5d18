#include "store/anchor/anchor_record.h"

#include <random>

#include "base/checksum.h"

namespace sparsefs::store {
namespace {

constexpr uint32_t kFrameMagic = 0x31414653;  // "SFA1"
constexpr size_t kFrameHeaderSize = 3 * sizeof(uint32_t);

AnchorVersion make_version(uint64_t number, WriteId write_id) { return {number, std::format("{:016x}", write_id)}; }

}  // namespace

uint64_t generate_nonzero_id() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

AnchorVersion AnchorRecord::get_version() const {
  return write_ids.empty() ? AnchorVersion() : make_version(number, write_ids.back());
}

Result<AnchorValue> AnchorRecord::get_value() const {
  if (number == 0) return make_error(ErrorCode::kNotFound, "the store has no anchor");
  return AnchorValue{get_version(), content};
}

AnchorRecord AnchorRecord::make_successor(WriteId write_id, std::string_view new_content) const {
  AnchorRecord successor{number + 1, write_ids, std::string(new_content)};
  if (write_ids.size() == kMaxWriteIdCount) successor.write_ids.erase(successor.write_ids.begin());
  successor.write_ids.push_back(write_id);
  return successor;
}

AnchorRecord AnchorRecord::make_forced_successor(WriteId write_id, std::string_view new_content) const {
  return {number + kForcedNumberGap, {write_id}, std::string(new_content)};
}

Status AnchorRecord::check_survivor(const AnchorVersion& expected) const {
  if (get_version() == expected) return {};
  return make_error(ErrorCode::kConflict, "the anchor was not replaced, because it has changed from version {} to {}",
                    expected.number, number);
}

SwapOutcome AnchorRecord::find_outcome(const AnchorVersion& expected, WriteId write_id, bool was_sent) const {
  if (std::ranges::contains(write_ids, write_id)) return SwapOutcome::kApplied;
  const bool lists_successor = number > expected.number && number - expected.number <= write_ids.size();
  return lists_successor || !was_sent ? SwapOutcome::kConflict : SwapOutcome::kUnknown;
}

void AnchorRecord::encode(format::ByteEncoder& encoder) const {
  encoder.write_fixed(number);
  encoder.write_varint(write_ids.size());
  for (const WriteId write_id : write_ids) encoder.write_fixed(write_id);
  encoder.write_string(content);
}

AnchorRecord AnchorRecord::decode(format::ByteDecoder& decoder) {
  AnchorRecord record;
  record.number = decoder.read_fixed<uint64_t>();
  record.write_ids.resize(decoder.read_varint(kMaxWriteIdCount));
  for (WriteId& write_id : record.write_ids) write_id = decoder.read_fixed<WriteId>();
  record.content = decoder.read_string();
  return record;
}

Status check_anchor_size(std::string_view content) {
  if (content.size() <= kMaxAnchorSize) return {};
  return make_error(ErrorCode::kTooLarge, "{} bytes exceed the anchor's limit of {}", content.size(), kMaxAnchorSize);
}

Result<AnchorVersion> make_swap_result(SwapOutcome outcome, const AnchorVersion& expected, WriteId write_id) {
  if (outcome == SwapOutcome::kApplied) return make_version(expected.number + 1, write_id);
  if (outcome == SwapOutcome::kUnknown) {
    return make_error(ErrorCode::kUnavailable, "the anchor no longer shows which update replaced its version {}",
                      expected.number);
  }
  if (expected.number == 0) return make_error(ErrorCode::kExists, "the store already has an anchor");
  return make_error(ErrorCode::kConflict, "the anchor is not at version {}", expected.number);
}

prometheus::Histogram& get_swap_histogram() {
  static auto& histogram = get_latency_histogram("anchor_swap_seconds", "Duration of a compare-and-swap of the anchor");
  return histogram;
}

Buffer make_checked_frame(const format::ByteEncoder& payload) {
  const ByteSpan bytes = payload.get_bytes();
  const std::array header{kFrameMagic, static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes)};
  Buffer frame = Buffer::allocate(kFrameHeaderSize + bytes.size());
  std::memcpy(frame.data(), header.data(), kFrameHeaderSize);
  std::ranges::copy(bytes, frame.data() + kFrameHeaderSize);
  return frame;
}

Result<ByteSpan> parse_checked_frame(ByteSpan bytes) {
  format::ByteDecoder header(bytes);
  const auto magic = header.read_fixed<uint32_t>();
  const auto size = header.read_fixed<uint32_t>();
  const auto checksum = header.read_fixed<uint32_t>();
  if (header.is_valid() && magic == kFrameMagic && size <= header.get_remaining_size()) {
    const ByteSpan payload = bytes.subspan(kFrameHeaderSize, size);
    if (compute_crc32c(payload) == checksum) return payload;
  }
  return make_error(ErrorCode::kCorrupt, "{} bytes of anchor data fail their checksum", bytes.size());
}

}  // namespace sparsefs::store
