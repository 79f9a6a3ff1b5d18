#pragma once

#include "base/thread_pool.h"
#include "overlay/chunk_references.h"
#include "overlay/memory_budget.h"

namespace sparsefs::overlay {

// What the uploaders and committers of all files of a mount share. Its destructor waits for their tasks.
struct OverlayResources {
  static constexpr size_t kTreeThreadCount = 8;

  OverlayResources(const OverlayOptions& options, const OverlayServices& services)
      : options(options), services(services), budget(options), upload_pool("upload", options.upload_concurrency) {}

  const OverlayOptions options;
  const OverlayServices services;
  MemoryBudget budget;
  ChunkReferenceTable references;
  std::atomic<bool> are_retries_paused = false;  // See Overlay::set_retries_paused().
  // Tree nodes have their own threads, so that a commit does not queue behind the data of later epochs.
  ThreadPool tree_pool{"tree", kTreeThreadCount};
  ThreadPool upload_pool;
};

}  // namespace sparsefs::overlay
