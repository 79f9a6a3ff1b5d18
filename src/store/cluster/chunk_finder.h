#pragma once

#include "store/cluster/request_group.h"

namespace sparsefs::store {

// Returns, sorted, those of `chunks` of which no serving node has any fragment in its index. Costs about one key on the
// network for each chunk that exists. Fails unless every node that it asks answers.
Result<std::vector<format::ChunkRef>> find_absent_chunks(NodeClient& client, std::vector<format::ChunkRef> chunks,
                                                         const CallContext& context);

// Returns those of `chunks` that have too few fragments to be read. Asks every serving node about each, and fails
// unless all answer.
Result<std::vector<format::ChunkRef>> find_unreadable_chunks(NodeClient& client,
                                                             std::span<const format::ChunkRef> chunks,
                                                             const CallContext& context);

}  // namespace sparsefs::store
