#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace sparsefs {

// Returns the CRC-32C of `bytes`, appended to the data whose checksum is `previous`. `bytes` is under 2 GiB.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0);

}  // namespace sparsefs
