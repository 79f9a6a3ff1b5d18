#include "store/policy/put_policy.h"

#include <algorithm>

namespace sparsefs::store {

ErasureScheme select_write_scheme(const ChunkLayout& configured, size_t usable_count) {
  if (configured.count_fragments() <= usable_count || configured.count_data_fragments() == 1) return configured.scheme;
  const uint8_t parity_count = configured.scheme.parity_fragments;
  return {static_cast<uint8_t>(std::max<size_t>(usable_count, parity_count + 1) - parity_count), parity_count};
}

size_t count_required_fragments(const ChunkLayout& layout, size_t reachable_count) {
  if (layout.count_data_fragments() > 1) return layout.count_fragments();
  return std::min<size_t>(layout.count_fragments(), std::max<size_t>(reachable_count, 2));
}

}  // namespace sparsefs::store
