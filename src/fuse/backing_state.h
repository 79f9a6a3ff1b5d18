#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace sparsefs::fuse {

// What a handover carries of a BackingFileTable. Node IDs include the cache generation.
struct BackingState {
  struct Node {
    int32_t backing_id = 0;  // The kernel's number for the registered backing file; 0 until then.
    uint64_t handle_count = 0;
    uint64_t initial_size = 0;
    bool has_outer_pages = false;
    std::vector<uint64_t> unclaimed_handle_ids;  // Those whose OPEN has not reached the backing mount, oldest first.
  };
  struct Handle {
    uint64_t node_id = 0;
    uint64_t kernel_handle_count = 1;  // The outer one, and that of the backing mount.
  };

  std::map<uint64_t, Node> nodes;
  std::map<uint64_t, Handle> handles;  // By the ID of HandleTable.
};

}  // namespace sparsefs::fuse
