#pragma once

#include <cstdint>

namespace sparsefs::vfs {

using KernelInodeId = uint64_t;

// The kernel keeps one page cache and one inode lock for each FUSE node ID, and writeback does not say whose mapping
// dirtied a page. So a KernelInode whose revoked handles may still be mapped gets a new node ID for its next writer.
// The generation is the high bits of that ID (journal/mappings-and-exits.md).
using CacheGeneration = uint16_t;

inline constexpr int kGenerationShift = 48;

constexpr KernelInodeId add_generation(KernelInodeId id, CacheGeneration generation) {
  return id | KernelInodeId{generation} << kGenerationShift;
}
constexpr KernelInodeId remove_generation(KernelInodeId id) {
  return id & ((KernelInodeId{1} << kGenerationShift) - 1);
}
constexpr CacheGeneration extract_generation(KernelInodeId id) { return id >> kGenerationShift; }

}  // namespace sparsefs::vfs
