#pragma once

#include <array>
#include <string_view>

#include "base/buffer.h"

// Endless byte streams that are a function of a seed and an offset, and equal on every machine.
namespace sparsefs::workload {

enum class DataKind : uint32_t {
  kRandom,  // Incompressible.
  kBf16,    // Values with the exponents of pretrained weights, which compress to 68%.
};

inline constexpr std::array<std::string_view, 2> kDataKindNames{"random", "bf16"};

inline std::string_view get_data_kind_name(DataKind kind) { return kDataKindNames.at(static_cast<size_t>(kind)); }

uint64_t mix_seed(uint64_t seed, uint64_t index);
// Fills `output` with the bytes at `offset` of the stream that `seed` and `kind` name.
void generate_bytes(uint64_t seed, uint64_t offset, MutableByteSpan output, DataKind kind = DataKind::kRandom);

}  // namespace sparsefs::workload
