#include "store_server/index_entry.h"

#include <algorithm>

namespace sparsefs::store_server {
namespace {

constexpr uint16_t kDamagedFlag = 1;

}  // namespace

std::array<uint8_t, kIndexEntrySize> encode_index_entry(const IndexEntry& entry) {
  format::ByteEncoder encoder;
  store::encode_fragment_id(entry.id, encoder);
  encoder.write_fixed(entry.offset);
  encoder.write_fixed<uint16_t>(entry.file_index);
  encoder.write_fixed<uint16_t>(entry.is_damaged ? kDamagedFlag : 0);
  encoder.write_fixed(compute_crc32c(encoder.get_bytes()));
  std::array<uint8_t, kIndexEntrySize> bytes{};
  CHECK(encoder.get_bytes().size() == bytes.size());
  std::ranges::copy(encoder.get_bytes(), bytes.begin());
  return bytes;
}

std::optional<IndexEntry> decode_index_entry(ByteSpan bytes) {
  if (bytes.size() != kIndexEntrySize) return std::nullopt;
  format::ByteDecoder decoder(bytes);
  const Result<store::FragmentId> id = store::decode_fragment_id(decoder);
  const auto offset = decoder.read_fixed<uint64_t>();
  const auto file_index = decoder.read_fixed<uint16_t>();
  const auto flags = decoder.read_fixed<uint16_t>();
  if (!id || decoder.read_fixed<uint32_t>() != compute_crc32c(bytes.first(kIndexEntrySize - sizeof(uint32_t))) ||
      file_index >= kDataFileCount || flags > kDamagedFlag || offset % kPageSize != 0 || offset >= kMaxDataOffset) {
    return std::nullopt;
  }
  return IndexEntry{*id, offset, static_cast<uint8_t>(file_index), flags == kDamagedFlag};
}

}  // namespace sparsefs::store_server
