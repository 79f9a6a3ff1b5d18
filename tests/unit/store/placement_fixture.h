#pragma once

#include "store/cluster/fragment.h"
#include "store/policy/placement.h"

namespace sparsefs::store {

inline Hash make_group_hash(uint32_t group) {
  return {{static_cast<uint8_t>(group >> 8), static_cast<uint8_t>(group)}};
}

// With a `rack_count` of 0, each node is its own failure domain.
inline StoreMember make_member(size_t index, size_t rack_count) {
  return {std::format("store-{}", index), "host:1", rack_count == 0 ? "" : std::format("rack-{}", index % rack_count)};
}

inline PlacementMap make_map(size_t node_count, size_t rack_count = 0) {
  PlacementMap map("cluster");
  for (size_t index = 0; index < node_count; ++index) map.update_member(make_member(index, rack_count));
  return map;
}

inline PlacementMap make_map_with_alternates(size_t node_count, size_t rack_count = 0) {
  PlacementMap map = make_map(node_count, rack_count);
  map.enable_alternates();
  return map;
}

inline ChunkLayout make_layout(uint32_t group, ErasureScheme scheme) {
  return {{{1, make_group_hash(group)}, 48 * format::kBlockSize}, scheme};
}

}  // namespace sparsefs::store
