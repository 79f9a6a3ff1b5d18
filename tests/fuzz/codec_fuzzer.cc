// A libFuzzer target for compression. An input starts with the choice of a check and of an instruction set.

#include <hwy/targets.h>

#include <array>
#include <cstring>

#include "format/block_codec.h"
#include "format/chunk_codec.h"
#include "format/tree_node.h"

namespace sparsefs::format {
namespace {

// Returns `size` bytes that repeat `pattern`, so that a short input can fill several blocks.
Buffer repeat_bytes(ByteSpan pattern, size_t size) {
  Buffer bytes = Buffer::allocate(size);
  for (size_t offset = 0; offset < size; offset += pattern.size()) {
    std::copy_n(pattern.begin(), std::min(pattern.size(), size - offset), bytes.data() + offset);
  }
  return bytes;
}

struct Parameters {
  uint32_t size;
  uint32_t offset;
  uint32_t length;

  ByteRange choose_range(uint64_t limit, uint64_t alignment) const {
    const uint64_t begin = offset % limit / alignment * alignment;
    return {begin, std::min(limit - begin, (1 + length % limit / alignment) * alignment)};
  }
};

// A part of any block that the decoder accepts equals that part of the whole block.
void check_block_decoding(const Parameters& parameters, ByteSpan input) {
  std::vector<uint8_t> whole(1 + parameters.size % kMaxPlainBlockSize);
  const ByteRange range = parameters.choose_range(whole.size(), kDecodeAlignment);
  std::vector<uint8_t> part(range.length);
  const bool is_valid = decode_block(input, whole.size(), range.offset, part);
  CHECK(decode_block(input, whole.size(), 0, whole) == is_valid);
  CHECK(!is_valid || std::ranges::equal(part, std::span(whole).subspan(range.offset, range.length)));
}

void check_round_trip(const Parameters& parameters, ByteSpan input) {
  const Buffer plain = repeat_bytes(input, 1 + parameters.size % (4 * kBlockSize));
  // A prefix of zeros gives the slots different sizes.
  std::ranges::fill(plain.span().first(parameters.size / (4 * kBlockSize) * 16 % plain.size()), 0);
  const StoredChunk stored = compress_chunk(BufferList(plain));
  const ChunkRef chunk{{}, static_cast<uint32_t>(stored.data.size()), {}, stored.encoding};
  if (!chunk.is_encoded()) return;
  CHECK(is_encoding_valid(chunk) && verify_encoding(stored).has_value());
  const ByteRange range = parameters.choose_range(plain.size(), 1);
  std::vector<uint8_t> output(range.length);
  CHECK(decode_range(chunk, stored.data.slice(find_stored_range(chunk, range)).join().span(), range.offset, output)
            .has_value());
  CHECK(std::ranges::equal(output, plain.span().subspan(range.offset, range.length)));
}

// A read through any leaf that the decoder accepts stays within the stored bytes.
void check_leaf(const Parameters& parameters, ByteSpan input) {
  const std::string bytes = std::string("SFTN\2\0", 6) + std::string(as_string_view(input));
  const auto node = decode_node(as_byte_span(bytes));
  if (!node) return;
  CHECK(as_string_view(encode_node(*node).span()) == bytes);
  const Extent& extent = node->extents[parameters.size % node->extents.size()];
  ByteRange range = parameters.choose_range(extent.range.length, 1);
  range.offset += extent.chunk_offset;
  const ByteRange stored_range = find_stored_range(extent.chunk, range);
  CHECK(stored_range.offset < stored_range.end() && stored_range.end() <= extent.chunk.length);
  if (!extent.chunk.is_encoded()) return;
  std::ignore = decode_range(extent.chunk, repeat_bytes(input, stored_range.length).span(), range.offset,
                             Buffer::allocate(range.length).span());
}

}  // namespace
}  // namespace sparsefs::format

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sparsefs::format;
  static const std::vector<int64_t> kTargets = hwy::SupportedAndGeneratedTargets();
  constexpr std::array kChecks{check_block_decoding, check_round_trip, check_leaf};
  constexpr size_t kHeaderSize = 2 + sizeof(Parameters);
  if (size <= kHeaderSize) return 0;
  hwy::SetSupportedTargetsForTest(kTargets[data[1] % kTargets.size()]);
  Parameters parameters{};
  std::memcpy(&parameters, data + 2, sizeof parameters);
  kChecks.at(data[0] % kChecks.size())(parameters, {data + kHeaderSize, size - kHeaderSize});
  return 0;
}
