#pragma once

#include <functional>

#include "base/clock.h"
#include "cache/chunk_reader.h"
#include "format/extent_tree.h"
#include "metadata/session/session.h"
#include "store/chunk_store.h"

namespace sparsefs::overlay {

struct OverlayOptions {
  Duration io_timeout = std::chrono::minutes(5);
  uint64_t staging_size = 2 * kGiB;
  uint64_t chunk_size = format::kMaxChunkSize;
  uint64_t upload_concurrency = 146;  // Of which one file gets 128.
  // The memory of the range maps of all files.
  uint64_t write_memory_size = 256 * kMiB;
  // The part of staging_size that is in memory.
  uint64_t staging_memory_size = kGiB;
  bool compression = true;
  // A layer is sealed at this size if the file's uploads have caught up, and otherwise at a quarter of staging_size.
  uint64_t min_layer_bytes = 16 * kMiB;
  // Also limits the extents of one clone, and of one step of a seek or a tree merge.
  size_t max_layer_range_count = 16384;
  // Writers wait while a file has this many sealed layers.
  size_t max_sealed_layer_count = 32;
  // Uploaded ranges past this count are folded into an uncommitted tree; writers wait at twice as many.
  size_t max_uploaded_range_count = 400000;
  // They are also folded once this many uploaded bytes, and half as many as are still in use, have been overwritten.
  uint64_t min_garbage_bytes = 32 * kMiB;
  Duration slow_flush_threshold = std::chrono::seconds(5);
};

struct OverlayServices {
  store::ChunkStore& store;
  format::ExtentTrees& trees;
  cache::ChunkReader& reader;
  metadata::Session& session;
  Clock& clock = get_system_clock();  // Decides when to seal and when to look for a compaction, not timeouts.
};

// Session::commit(), after filling in the mtime and what depends on the file's name. Called without the file's mutex.
using CommitFunction = std::function<Result<metadata::CommitResult>(metadata::CommitRequest&, const CallContext&)>;

}  // namespace sparsefs::overlay
