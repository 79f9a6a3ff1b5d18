#pragma once

#include <optional>

#include "store/cluster/fragment.h"
#include "store/policy/placement.h"

namespace sparsefs::store_server {

inline constexpr size_t kIndexEntrySize = 64;  // Divides a sector, so an entry is written whole or not at all.
inline constexpr std::array<uint8_t, kIndexEntrySize> kEmptyIndexEntry{};
inline constexpr size_t kDataFileCount = 4;
inline constexpr uint64_t kMaxDataOffset = uint64_t{1} << 60;

// An entry of a node's `index` file (docs/store.md).
struct IndexEntry {
  store::FragmentId id;
  uint64_t offset = 0;
  uint8_t file_index = 0;
  bool is_damaged = false;  // Only from format version 3: an older node drops such an entry.

  bool operator==(const IndexEntry&) const = default;
};

std::array<uint8_t, kIndexEntrySize> encode_index_entry(const IndexEntry& entry);
// Returns nothing unless `bytes` are one entry with a valid checksum and valid fields.
std::optional<IndexEntry> decode_index_entry(ByteSpan bytes);
// Returns the placement group of an entry without validating it.
inline uint32_t peek_placement_group(ByteSpan bytes) {
  constexpr size_t kChunkIdOffset = store::kEncodedFragmentIdSize - sizeof(Hash);
  return store::get_placement_group({{bytes[kChunkIdOffset], bytes[kChunkIdOffset + 1]}});
}

}  // namespace sparsefs::store_server
