#pragma once

#include <set>
#include <span>

#include "base/context_factory.h"
#include "format/revision.h"
#include "store/s3/s3_bucket.h"

namespace sparsefs::store {

// Returns up to 4,096 of the chunks of `revisions` that the prefix lacks, or holds as a damaged tree node. It lists
// every object, with 8 bytes of memory for each, and reads each tree node once.
Result<std::set<format::ChunkKey>> find_missing_chunks(S3Bucket& bucket, std::span<const format::Revision> revisions,
                                                       const ContextFactory& contexts);

}  // namespace sparsefs::store
