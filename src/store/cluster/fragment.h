#pragma once

#include <functional>
#include <tuple>

#include "base/checksum.h"
#include "format/byte_codec.h"
#include "format/chunk.h"

namespace sparsefs::store {

inline constexpr uint8_t kMaxDataFragments = 16;
inline constexpr uint8_t kMaxParityFragments = 8;

// The configured k+m of a Reed-Solomon code.
struct ErasureScheme {
  uint8_t data_fragments = 1;
  uint8_t parity_fragments = 0;

  bool operator==(const ErasureScheme&) const = default;
  // A complete set of fragments supersedes those of the same chunk under a lesser scheme.
  std::strong_ordering operator<=>(const ErasureScheme& other) const {
    return std::tie(parity_fragments, data_fragments) <=> std::tie(other.parity_fragments, other.data_fragments);
  }
};

// How one chunk is cut. Data fragment i is the i-th run of get_stride() bytes, a whole number of blocks. A chunk with
// too few blocks has fewer data fragments than its scheme; with one, every fragment is a copy of the chunk.
struct ChunkLayout {
  format::ChunkRef chunk;
  ErasureScheme scheme;

  uint32_t get_stride() const;
  uint32_t count_data_fragments() const;
  uint32_t count_fragments() const { return count_data_fragments() + scheme.parity_fragments; }
  uint32_t get_payload_size(uint32_t index) const;
  bool operator==(const ChunkLayout&) const = default;
};

struct FragmentId {
  ChunkLayout layout;
  uint8_t index = 0;

  uint32_t get_payload_size() const { return layout.get_payload_size(index); }
  uint32_t get_trailer_size() const;
  uint32_t get_record_size() const { return get_payload_size() + get_trailer_size(); }

  bool operator==(const FragmentId&) const = default;
  // By chunk ID first, so that a placement group is one contiguous range.
  bool operator<(const FragmentId& other) const { return get_sort_key() < other.get_sort_key(); }

 private:
  std::tuple<const Hash&, format::UploadId, uint32_t, ErasureScheme, uint8_t> get_sort_key() const {
    return {layout.chunk.key.id, layout.chunk.key.upload_id, layout.chunk.length, layout.scheme, index};
  }
};

inline constexpr size_t kEncodedFragmentIdSize = 48;
std::array<uint8_t, kEncodedFragmentIdSize> pack_fragment_id(const FragmentId& id);
void encode_fragment_id(const FragmentId& id, format::ByteEncoder& encoder);
// Fails with kUnsupported for a newer format, and otherwise with kInvalidArgument.
Result<FragmentId> decode_fragment_id(format::ByteDecoder& decoder);

// A record, on disk and on the wire, is a payload followed by a trailer. The trailer has the chunk's block hashes, a
// CRC-32C of each block of the payload, the fragment ID and its own CRC-32C.
struct FragmentRecord {
  Buffer payload;
  Buffer trailer;
};

std::vector<uint32_t> compute_block_checksums(ByteSpan payload);
Buffer build_trailer(const FragmentId& id, std::span<const Hash> block_hashes, std::span<const uint32_t> checksums);
// Returns the ID at the end of an unverified record.
Result<FragmentId> read_record_id(ByteSpan record);
// Splits a buffer that holds some payload bytes and then the trailer of `id`. Fails with kCorrupt.
Result<FragmentRecord> split_record(const FragmentId& id, const Buffer& bytes);
// Checks the trailer against `id`, and record.payload, which holds `range` of the payload, against the trailer.
// Returns the chunk's block hashes. Fails with kCorrupt.
// The payload's checksums are skipped if `matches_hashes`, given the chunk's verified block hashes, returns true.
Result<std::vector<Hash>> verify_record(const FragmentId& id, ByteRange range, const FragmentRecord& record,
                                        const std::function<bool(const std::vector<Hash>&)>& matches_hashes = {});

}  // namespace sparsefs::store
