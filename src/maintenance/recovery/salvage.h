#pragma once

#include <set>

#include "base/context_factory.h"
#include "metadata/backup/image_roots.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

// Makes `keys`, those of a backup that the log does not list, safe to restore. A sweep may have condemned any chunk
// that no image of `retained_images` references, and its deletion can arrive at any time. So this copies those chunks
// to `upload_id`, which no earlier sweep covers, and rewrites the revisions and snapshots in `keys`.
//
// Returns the files with a revision that is already gone, in whole or in part. Such a revision stays unreadable.
Result<std::set<metadata::InodeId>> salvage_keys(store::ChunkStore& store,
                                                 std::span<const metadata::ImageRoot> retained_images,
                                                 format::UploadId upload_id, std::vector<etcd::Put>& keys,
                                                 const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
