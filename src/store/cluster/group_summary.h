#pragma once

// What a node reports about its index, so that repair and the redundancy scan list only the parts in which something is
// wrong (journal/index-summaries.md).

#include "store/cluster/protocol.h"

namespace sparsefs::store {

// The six bits of a chunk ID that follow its placement group select one of the group's cells.
inline constexpr uint32_t kCellsPerGroup = 64;
inline uint32_t get_group_cell(const Hash& chunk_id) { return chunk_id.bytes[2] >> 2; }

// A node keeps a tombstone for each fragment that one of its latest sweeps has deleted.
inline constexpr size_t kRememberedSweepCount = 4;
// Identifies a chunk in a tombstone. The highest six bits are the chunk's cell.
uint64_t hash_swept_key(const format::ChunkKey& key);
inline uint32_t get_swept_key_cell(uint64_t key_hash) { return key_hash >> 58; }

// `fragments` are those of one node, in the order of FragmentId. If the digests of all nodes for one group or cell add
// up to zero, then each of its chunks has all its fragments intact on distinct nodes, or none of them.
uint64_t compute_group_digest(std::span<const StoredFragment> fragments);

// Repair can move a fragment to one of its candidates, or convert its chunk to the configured scheme.
inline constexpr uint8_t kMovableFlag = 1;
// A fragment may be one of too many in its rack. Without this flag on any node, no complete chunk depends on a rack.
inline constexpr uint8_t kRackRiskFlag = 2;
// A fragment's scheme has fewer parity fragments than the configured one. Nodes set it from release 0.4.0 on.
inline constexpr uint8_t kLowParityFlag = 4;
// The racks are too few for a fragment's scheme to survive the loss of one. Likewise.
inline constexpr uint8_t kTooFewRacksFlag = 8;
// A fragment's chunk needs every active node. Likewise.
inline constexpr uint8_t kNoSpareNodeFlag = 16;

struct SummaryRequest {
  std::vector<uint16_t> groups;  // Empty for all.
  bool is_by_cell = false;
  // Each adds a digest that also counts the fragments deleted by sweeps with this sequence or a later one.
  std::vector<uint64_t> sweep_cutoffs;
  // The flags refer to the following.
  uint64_t placement_version = 0;
  ErasureScheme scheme;
  std::vector<NodeIndex> unwritable_nodes;

  size_t count_groups() const { return groups.empty() ? kGroupCount : groups.size(); }
  size_t count_rows() const { return count_groups() * (is_by_cell ? kCellsPerGroup : 1); }
  size_t count_digests() const { return sweep_cutoffs.size() + 1; }
};
inline constexpr size_t kMaxSummaryRowCount = kGroupCount;

// The first is of the present fragments, and the others are by SummaryRequest::sweep_cutoffs.
using Digests = std::array<uint64_t, kRememberedSweepCount + 1>;

// The summary of one group or cell, on one node or summed over several.
struct Summary {
  uint8_t flags = 0;
  Digests digests{};

  bool operator==(const Summary&) const = default;
};

// Omits the rows that are all zeros.
Buffer encode_summaries(std::span<const Summary> rows, size_t digest_count);
// Adds the rows of `reply` to `sums`. Changes nothing if it fails.
Status add_summaries(const Buffer& reply, size_t digest_count, std::span<Summary> sums);

struct GroupCells {
  uint16_t group = 0;
  uint64_t cell_mask = 0;
};

struct CellListRequest {
  std::vector<GroupCells> cells;
  uint64_t sweep_cutoff = UINT64_MAX;  // The tombstones of earlier sweeps are omitted.
};

struct CellListing {
  std::vector<StoredFragment> fragments;
  std::vector<uint64_t> swept_keys;  // By hash_swept_key().
};
Buffer encode_cell_listing(const CellListing& listing);
Result<CellListing> decode_cell_listing(const Buffer& body);

}  // namespace sparsefs::store
