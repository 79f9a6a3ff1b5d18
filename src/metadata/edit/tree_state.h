#pragma once

#include <vector>

#include "metadata/inode.h"

namespace sparsefs::metadata {

inline constexpr size_t kMaxTreeEntryCount = 100'000;

struct TreeEntry {
  size_t parent_index = 0;  // Unused in the first entry, like `name`.
  std::string name;
  Inode inode;
  std::string history_key;  // Of a regular file: the entry that retains `inode.head`, if the tree has no other root.
};

// A file, or a directory and all below it, as of one instant.
struct TreeState {
  std::vector<TreeEntry> entries;  // The top first, and each directory before its entries, which are sorted by name.
  etcd::Sequence sequence = 0;
  std::vector<etcd::Compare> retention_conditions;  // Hold while the heads without a `history_key` are retained.

  // The path of an entry from the top, quoted for a message.
  std::string format_path(size_t index) const;
  // Covers the names, inode IDs, commits and attributes, but no time, and nothing that compaction changes.
  std::string compute_hash() const;
};

// Fails with kTooLarge beyond kMaxTreeEntryCount. Each request has the whole timeout of `context`.
Result<TreeState> read_tree_state(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context);

// For each entry of `tree`, the entry that has the same path and file type in `other`, or else the one
// of its lineage, or null. Below a directory that was renamed, the path is that from the directory's match.
std::vector<const TreeEntry*> match_entries(const TreeState& tree, const TreeState& other);

}  // namespace sparsefs::metadata
