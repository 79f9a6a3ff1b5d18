#pragma once

#include "store/policy/placement.h"

namespace sparsefs::store {

// The nodes that all clients should avoid. It is a hint: a wrong list costs time, never durability. The monitor sends
// it to the store nodes, which repeat it in every reply (journal/down-list.md).
struct DownList {
  // How long a store node repeats a list that the monitor has not renewed.
  static constexpr Duration kLifetime = std::chrono::seconds(5);
  // Limits the down nodes and the slow nodes each, to keep the list within the size limit of HTTP headers.
  static constexpr size_t kMaxNodeCount = 256;

  std::vector<NodeIndex> down_nodes;  // Silent, or without a working disk.
  std::vector<NodeIndex> slow_nodes;

  // The text form is the node indexes of both kinds: "3,17;5".
  static Result<DownList> parse(std::string_view text);
  std::string serialize() const;
  bool contains(NodeIndex node) const;
  bool operator==(const DownList&) const = default;
};

// A store node's reply to a heartbeat, about its puts and gets of the last seconds.
struct HeartbeatReply {
  uint32_t median_latency_ms = 0;  // Running transfers count with their age.
  uint64_t bytes_per_second = 0;
  bool has_disk_error = false;
  uint64_t capacity_bytes = 0;  // Both with the rebuild reserve. 0 is unknown.
  uint64_t free_bytes = 0;
  uint64_t rebuilt_bytes = 0;  // That rebuilds have stored on the node since its start.
};

}  // namespace sparsefs::store
