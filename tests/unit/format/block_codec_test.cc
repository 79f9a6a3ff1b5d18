#include "format/block_codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "base/hash.h"
#include "support/sample_bytes.h"

namespace sparsefs::format {
namespace {

using Bytes = std::vector<uint8_t>;  // Always of the exact size, so that AddressSanitizer detects any overrun.

Bytes encode_bytes(ByteSpan plain, uint8_t fill_byte = 0) {
  Bytes output(get_encode_buffer_size(plain.size()), fill_byte);
  const size_t size = encode_block(plain, output);
  EXPECT_LE(size, plain.size() + 1);
  return {output.data(), output.data() + size};
}

// Runs with each instruction set of this processor, down to the one that every x86-64 processor has.
class BlockCodec : public testing::TestWithParam<int64_t> {
 protected:
  static constexpr int kBlockCount = 200;

  BlockCodec() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~BlockCodec() override { hwy::SetSupportedTargetsForTest(0); }

  size_t draw_below(size_t limit) { return random_() % limit; }

  Bytes draw_block() {
    const std::array sizes{kMaxPlainBlockSize - draw_below(4), 1 + draw_below(kMaxPlainBlockSize),
                           1 + draw_below(2100)};
    const size_t size = sizes.at(draw_below(sizes.size()));
    const Buffer samples = make_mixed_bytes(size + 3, 4 * size, random_());
    const ByteSpan shifted = samples.span().subspan(draw_below(4), size);
    Bytes bytes(shifted.begin(), shifted.end());
    // The bytes of NaNs, infinities and signed zeros.
    for (size_t count = draw_below(3) * draw_below(20); count > 0; --count) {
      const size_t index = draw_below(size);
      bytes[index] = std::array<uint8_t, 5>{0x00, 0x7f, 0x80, 0xc0, 0xff}.at(draw_below(5));
    }
    if (size >= 1024 && draw_below(8) == 0) {  // Random bytes everywhere except in the encoder's sample.
      const size_t stride = (size / 4 - 4) / 63 * 4;
      for (size_t index = 0; index < size; ++index) bytes[index] = index % stride < 16 ? bytes[index] : random_();
    }
    return bytes;
  }

  const Bytes other_block_ = encode_bytes(make_sample_bytes(SampleKind::kSparseBytes, kMaxPlainBlockSize, 1).span());
  Bytes other_output_ = Bytes(kMaxPlainBlockSize);
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(BlockCodec, DecodesTheDocumentedLayout) {
  const Bytes encoded{1,                                   // A planar block.
                      0,    'a',  'b', 'c', 'd',           // A raw plane.
                      1,    '-',                           // A constant plane.
                      2,    0x20, 2,   'X', 'Y',           // A unary plane with one raw bit and two symbols.
                      0x08, 0,    0,   0,   0,   0, 0, 0,  // The raw bit.
                      0x06, 0,    0,   0,   0,   0, 0, 0,  // Bytes 1 and 2 are not 'X'.
                      0x01, 0,    0,   0,   0,   0, 0, 0,  // The first of those is not 'Y'.
                      '?',                                 // Its literal.
                      1,    ' ',                           // A constant plane.
                      '.'};                                // The tail.
  Bytes plain(17);
  ASSERT_TRUE(decode_block(encoded, plain.size(), 0, plain));
  EXPECT_EQ(as_string_view(plain), "a-X b-? c-Y d-x .");
}

// A change of these bytes makes every unchanged chunk look new, and may make stored ones unreadable.
TEST_P(BlockCodec, ProducesTheGoldenBytes) {
  std::vector<std::string> summaries;
  for (const SampleKind kind : kSampleKinds) {
    const Bytes encoded = encode_bytes(make_sample_bytes(kind, kMaxPlainBlockSize - 1, 1).span());
    summaries.push_back(std::format("{} {:.16}", encoded.size(), encode_hex(compute_hash({encoded}).bytes)));
  }
  EXPECT_EQ(summaries,
            (std::vector<std::string>{"65536 0c690d88a27e91fa", "12 12c637a85a87b243", "41898 4cf92ce054a5983c",
                                      "53490 2a5492aaaf9c6eed", "21016 5f59e17b35307b1f", "12264 bed2d5934cb92036"}));
}

TEST_P(BlockCodec, EncodingDependsOnlyOnTheInput) {
  for (int index = 0; index < kBlockCount; ++index) {
    const Bytes plain = draw_block();
    hwy::SetSupportedTargetsForTest(0);
    const Bytes expected = encode_bytes(plain);
    hwy::SetSupportedTargetsForTest(GetParam());
    ASSERT_EQ(encode_bytes(plain, random_()), expected) << index;
  }
}

TEST_P(BlockCodec, DecodesTheWholeBlockAndAnyAlignedRange) {
  int compressed_count = 0;
  for (int index = 0; index < kBlockCount; ++index) {
    const Bytes plain = draw_block();
    Bytes encoded = encode_bytes(plain);
    compressed_count += encoded.size() < plain.size() ? 1 : 0;
    if (index % 2 == 0) encoded.resize(encoded.size() + 100, random_());
    Bytes whole(plain.size());
    ASSERT_TRUE(decode_block(encoded, plain.size(), 0, whole) && whole == plain) << index;
    for (int count = 0; count < 10; ++count) {
      // Otherwise the decoder's stack buffers would still hold the right bytes outside the range.
      ASSERT_TRUE(decode_block(other_block_, kMaxPlainBlockSize, 0, other_output_));
      const size_t offset = draw_below(plain.size()) / kDecodeAlignment * kDecodeAlignment;
      Bytes part(std::min(plain.size() - offset, (1 + draw_below(40)) * kDecodeAlignment));
      ASSERT_TRUE(decode_block(encoded, plain.size(), offset, part));
      ASSERT_TRUE(std::ranges::equal(part, std::span(plain).subspan(offset, part.size()))) << index << " at " << offset;
    }
  }
  EXPECT_GT(compressed_count, kBlockCount / 2);
}

TEST_P(BlockCodec, RejectsTruncatedInputAndSurvivesCorruptInput) {
  int rejected_count = 0;
  for (int index = 0; index < kBlockCount; ++index) {
    Bytes plain = draw_block();
    const Bytes encoded = encode_bytes(plain);
    for (const size_t size : {encoded.size() - 1, draw_below(encoded.size())}) {
      ASSERT_FALSE(decode_block(Bytes(encoded.data(), encoded.data() + size), plain.size(), 0, plain)) << index;
    }
    for (size_t plane = 0; plane < 4; ++plane) {  // Each plane header follows at most three raw planes.
      Bytes corrupt = encoded;
      const size_t offset = (plane * (plain.size() / 4 + 1) + draw_below(6)) % corrupt.size();
      corrupt[offset] ^= 1 << draw_below(8);
      rejected_count += decode_block(corrupt, plain.size(), 0, plain) ? 0 : 1;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, BlockCodec, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& test) { return hwy::TargetName(test.param); });

}  // namespace
}  // namespace sparsefs::format
