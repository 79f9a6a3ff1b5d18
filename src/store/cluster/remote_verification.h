#pragma once

#include "store/cluster/node_client.h"

namespace sparsefs::store {

inline constexpr size_t kMaxVerifyChunkCount = 16;

// The reply is a list of bytes: 1 for each chunk that is readable and fully redundant, else 0.
struct VerifyRequest {
  uint64_t placement_version = 0;  // The node uses this map or a later one.
  ErasureScheme scheme;            // The likely one of the chunks.
  std::vector<format::ChunkRef> chunks;
};
Buffer encode_verify_request(const VerifyRequest& request);
Result<VerifyRequest> decode_verify_request(const Buffer& body);

// Implements StoreMaintenance::find_suspect_chunks() by handing batches of `chunks` to all nodes, each at its own pace.
// A node that fails gets no more, and its batch is suspect.
std::vector<format::ChunkRef> verify_on_nodes(NodeClient& client, ErasureScheme scheme,
                                              std::span<const format::ChunkRef> chunks, const VerifyProgress& progress,
                                              const CallContext& context);

}  // namespace sparsefs::store
