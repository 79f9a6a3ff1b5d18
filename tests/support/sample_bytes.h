#pragma once

#include <array>

#include "base/buffer.h"

// Data that takes each encoding of the block codec. The bytes depend only on the arguments, on every machine.
namespace sparsefs {

enum class SampleKind {
  kRandom,       // A raw block, or a chunk without an encoding.
  kConstant,     // Constant planes.
  kBf16,         // Raw planes, and unary planes whose sign is a raw bit.
  kFp16,         // Unary planes with several raw bits.
  kUpcastFp32,   // Constant, raw and unary planes in one block.
  kSparseBytes,  // Unary planes with one symbol, no raw bit and many literals.
};

inline constexpr std::array kSampleKinds{SampleKind::kRandom, SampleKind::kConstant,   SampleKind::kBf16,
                                         SampleKind::kFp16,   SampleKind::kUpcastFp32, SampleKind::kSparseBytes};

Buffer make_sample_bytes(SampleKind kind, size_t size, uint64_t seed);
// Returns segments of random kinds and of up to `max_segment_size` bytes, so at every byte phase.
Buffer make_mixed_bytes(size_t size, size_t max_segment_size, uint64_t seed);

}  // namespace sparsefs
