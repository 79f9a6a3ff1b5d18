#include "support/sample_bytes.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <random>

namespace sparsefs {
namespace {

// Returns two 16-bit floats in which each exponent is half as frequent as the one above it.
uint32_t make_float_pair(uint64_t random_bits, int mantissa_bit_count, uint32_t max_exponent) {
  uint32_t pair = 0;
  for (const int shift : {0, 16}) {
    const auto bits = static_cast<uint32_t>(random_bits >> (2 * shift));
    const uint32_t exponent = max_exponent - std::countl_zero(bits | 1U << 17);
    pair |= ((bits & (0x8000 | ((1U << mantissa_bit_count) - 1))) | exponent << mantissa_bit_count) << shift;
  }
  return pair;
}

uint32_t make_word(SampleKind kind, uint64_t random_bits, uint32_t constant) {
  switch (kind) {
    case SampleKind::kRandom:
      break;
    case SampleKind::kConstant:
      return constant;
    case SampleKind::kBf16:
      return make_float_pair(random_bits, 7, 123);
    case SampleKind::kFp16:
      return make_float_pair(random_bits, 10, 14);
    case SampleKind::kUpcastFp32:
      return make_float_pair(random_bits, 7, 123) << 16;
    case SampleKind::kSparseBytes:
      return random_bits >> 60 == 0 ? random_bits : constant;
  }
  return random_bits;
}

void fill_with_samples(SampleKind kind, MutableByteSpan output, std::mt19937_64& generator) {
  const auto constant = static_cast<uint32_t>(generator());
  for (size_t offset = 0; offset < output.size(); offset += sizeof(uint32_t)) {
    const uint32_t word = make_word(kind, generator(), constant);
    std::memcpy(&output[offset], &word, std::min(sizeof word, output.size() - offset));
  }
}

}  // namespace

Buffer make_sample_bytes(SampleKind kind, size_t size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  Buffer bytes = Buffer::allocate(size);
  fill_with_samples(kind, bytes.span(), generator);
  return bytes;
}

Buffer make_mixed_bytes(size_t size, size_t max_segment_size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  Buffer bytes = Buffer::allocate(size);
  for (MutableByteSpan rest = bytes.span(); !rest.empty();) {
    const size_t length = std::min<size_t>(rest.size(), 1 + generator() % max_segment_size);
    fill_with_samples(kSampleKinds.at(generator() % kSampleKinds.size()), rest.first(length), generator);
    rest = rest.subspan(length);
  }
  return bytes;
}

}  // namespace sparsefs
