#pragma once

#include "cache/block_cache.h"
#include "cache/chunk_reader.h"
#include "cache/plain_reader.h"
#include "cache/written_chunk_cache.h"
#include "format/extent_tree.h"

namespace sparsefs::cache {

// What the readers of all files share. It outlives them and their read-ahead tasks.
struct FileReaderServices {
  BlockCache& cache;
  format::ExtentTrees& trees;
  ThreadPool& read_ahead_pool;  // Looks up the extents to read ahead, which may load tree nodes.
  std::shared_ptr<BlockSource> store_source;
  uint64_t max_window = 0;
  uint64_t written_memory_size = 0;
  mutable PlainReader plain_reader{cache};
  mutable WrittenChunkCache written_chunks{written_memory_size};
};

// Small files and isolated small reads are fetched from the store, and everything else from `bulk_source`.
std::unique_ptr<FileChunkReader> create_file_reader(const FileReaderServices& services,
                                                    std::shared_ptr<BlockSource> bulk_source);

}  // namespace sparsefs::cache
