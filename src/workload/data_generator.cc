#include "workload/data_generator.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>

namespace sparsefs::workload {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kWordSize = sizeof(uint64_t);
constexpr uint64_t kExponentBits = 0x7f807f807f807f80;  // The exponents of the four bf16 values in a word.
constexpr int kExponentShift = 7;
constexpr int kTableIndexBitCount = 11;

// Returns the biased exponent of a weight. The weights are close to normal with a deviation of 0.025 to 0.1, as the
// rows of a trained matrix have different scales. Only integers are used, because math libraries round differently.
constexpr uint64_t draw_exponent(uint64_t random_bits) {
  int64_t sum = -2558;  // Centers the sum of five 10-bit numbers, whose deviation is 661.
  for (int index = 0; index < 5; ++index, random_bits >>= 10) sum += static_cast<int64_t>(random_bits % 1024);
  const uint64_t scale = 80 + random_bits % 240;
  return 104 + std::bit_width(static_cast<uint64_t>(std::abs(2 * sum + 1)) * scale);
}

// One lookup in this table gives a word its four exponents, which keeps bf16 nearly as fast as random bytes.
using ExponentTable = std::array<uint64_t, size_t{1} << kTableIndexBitCount>;

ExponentTable make_exponent_table() {
  ExponentTable table{};
  for (size_t index = 0; index < 4 * table.size(); ++index) {
    table[index / 4] |= draw_exponent(mix_seed(0, index)) << (index % 4 * 16 + kExponentShift);
  }
  return table;
}

template <typename WordFunction>
void fill_with_words(uint64_t offset, MutableByteSpan output, WordFunction make_word) {
  const auto fill_partial_word = [&] {
    const auto bytes = std::bit_cast<std::array<uint8_t, kWordSize>>(make_word(offset / kWordSize));
    const size_t length = std::min(output.size(), kWordSize - offset % kWordSize);
    std::copy_n(&bytes[offset % kWordSize], length, output.begin());
    output = output.subspan(length);
    offset += length;
  };
  fill_partial_word();
  const size_t word_count = output.size() / kWordSize;
  for (size_t index = 0; index < word_count; ++index) {
    const uint64_t word = make_word(offset / kWordSize + index);
    std::memcpy(&output[index * kWordSize], &word, kWordSize);
  }
  output = output.subspan(word_count * kWordSize);
  offset += word_count * kWordSize;
  fill_partial_word();
}

}  // namespace

// Output number `index` of the SplitMix64 generator.
uint64_t mix_seed(uint64_t seed, uint64_t index) {
  uint64_t value = seed + (index + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

void generate_bytes(uint64_t seed, uint64_t offset, MutableByteSpan output, DataKind kind) {
  if (kind == DataKind::kRandom) {
    return fill_with_words(offset, output, [seed](uint64_t index) { return mix_seed(seed, index); });
  }
  static const ExponentTable table = make_exponent_table();
  fill_with_words(offset, output, [seed](uint64_t index) {
    const uint64_t word = mix_seed(seed, index);
    // The multiplication gathers the bits that the exponents replace.
    return (word & ~kExponentBits) | table[(word & kExponentBits) * 0x101 << 1 >> (64 - kTableIndexBitCount)];
  });
}

}  // namespace sparsefs::workload
