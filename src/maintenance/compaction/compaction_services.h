#pragma once

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "format/compaction.h"
#include "maintenance/collection/mark.h"
#include "maintenance/compaction/source_reader.h"
#include "store/data_chunk.h"

namespace sparsefs::maintenance {

// What the compaction of heads and of histories share. Thread-safe.
struct CompactionServices {
  static constexpr uint64_t kTreeCacheSize = 256 * kMiB;
  // New chunks in progress, for one batch. Those of moves are small, and each takes several gets.
  static constexpr size_t kWindowConcurrency = 16;
  static constexpr size_t kMoveConcurrency = 64;
  // After a failure, since an attempt that fails can copy gigabytes for nothing.
  static constexpr int kDelayPassCount = 30;

  // Returns false if `error` is no failure: a file may be removed, and a history entry trimmed, at any time.
  bool report_failure(metadata::InodeId id, const Error& error) const {
    if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kStale) return false;
    if (contexts.get_stop_token().stop_requested()) return true;
    failure_count.Increment();
    spdlog::warn("compaction of inode {} failed: {}", id, error.message);
    return true;
  }

  format::BlockReader make_reader(const ContextFactory& read_contexts) {
    return [this, read_contexts](const format::ChunkRef& chunk, ByteRange range) {
      return sources.read_chunk(chunk, range, read_contexts.make_context());
    };
  }
  format::TreeNodeLoader make_loader() {
    return [this](const format::ChunkRef& chunk, const CallContext& context) -> Result<Buffer> {
      return TRY(sources.read_chunk(chunk, {0, chunk.length}, context.with_timeout(contexts.get_timeout()))).data();
    };
  }
  // The chunks of both writers replace committed ones, which an outage must not leave with less redundancy.
  format::TreeNodeWriter make_writer(format::UploadId upload_id) {
    return [this, upload_id](const format::VerifiedBlocks& node) {
      const std::unique_ptr<store::PreparedChunk> chunk = store.prepare_chunk(BufferList(node.data()));
      chunk->require_full_redundancy();
      return chunk->put(upload_id, contexts.make_context());
    };
  }
  format::DataChunkWriter make_data_writer(format::UploadId upload_id) {
    return [this, upload_id](Buffer plain, bool should_compress) {
      store::DataChunk chunk(store, BufferList(std::move(plain)), should_compress, etcd.get_format_version());
      chunk.require_full_redundancy();
      return chunk.put(upload_id, contexts.make_context());
    };
  }

  etcd::KeyValueStore& etcd;
  metadata::Session& session;
  store::ChunkStore& store;
  const ContextFactory contexts;
  const uint64_t window_size = format::kMaxChunkSize;
  SourceReader sources{store};
  format::ExtentTrees trees{make_loader(), kTreeCacheSize};
  ThreadPool window_pool{"compact-window", kMoveConcurrency};
  prometheus::Counter& failure_count =
      get_counter("compaction_failures", "Compaction batches that ended with an error");
  prometheus::Counter& rewritten_bytes =
      get_counter("compaction_rewritten_bytes", "Bytes of file data that compaction copied");
};

enum class CompactionOutcome {
  kCompact,
  kRewritten,  // The file should be examined once more.
  kDeferred,   // Work is left that has to wait, for free space or for the close of a file.
};

}  // namespace sparsefs::maintenance
