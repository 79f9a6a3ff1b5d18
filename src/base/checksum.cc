#include "base/checksum.h"

#include <isa-l/crc.h>

#include <utility>

#include "base/result.h"

namespace sparsefs {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous) {
  CHECK(std::in_range<int>(bytes.size()));
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous);
}

}  // namespace sparsefs
