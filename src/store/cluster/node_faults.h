#pragma once

#include "net/http_client.h"

namespace sparsefs::store {

// Tree nodes are smaller, so commits still work while fragments are discarded.
inline constexpr uint64_t kMinDiscardedChunkSize = 512 * kKiB;

// Faults that a store node injects into its requests. The defaults inject none.
struct NodeFaults {
  double latency_ms = 0;
  double bandwidth_mibps = 0;  // Shared by the fragment bytes of puts and gets. 0 is unlimited.
  double error_rate = 0;
  double corrupt_rate = 0;     // Flips one bit in the body of a put or in the reply to a get.
  double drop_reply_rate = 0;  // Applies the request, then closes the connection.
  bool stall_puts = false;     // Holds each request until the flag is cleared, as a hung disk would.
  bool stall_gets = false;
  // Verifies and acknowledges, but does not store, the fragments of chunks of kMinDiscardedChunkSize or more. This
  // loses data; it lets a benchmark measure a mount without the nodes' disks.
  bool discard = false;
};

// Replaces the faults of the node at `address`. Fails with kPermissionDenied unless the node has
// allow_fault_injection, and with kInvalidArgument for a value out of range.
Status set_node_faults(net::HttpClient& http, const std::string& address, const NodeFaults& faults,
                       const CallContext& context);

// Parses and validates the request body that set_node_faults sends.
Result<NodeFaults> parse_node_faults(const net::HttpBody& body);

}  // namespace sparsefs::store
