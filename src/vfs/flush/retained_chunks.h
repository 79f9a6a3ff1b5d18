#pragma once

#include <unordered_map>

#include "vfs/environment.h"

namespace sparsefs::vfs {

// The stored length of each chunk, by a 64-bit fingerprint of its key.
using ChunkLengths = std::unordered_map<uint64_t, uint32_t>;

// Returns the data chunks of the retained revisions and drafts of file `id`. Reads only tree nodes. Fails with
// kTooLarge above 2^22 chunks, which is 16 TiB of full ones.
Result<ChunkLengths> list_retained_chunks(const Environment& environment, metadata::InodeId id, const Caller& caller);

}  // namespace sparsefs::vfs
