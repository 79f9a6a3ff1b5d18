#pragma once

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "format/chunk_codec.h"
#include "format/compaction.h"

namespace sparsefs::format {

inline CallContext make_test_context() { return {make_deadline(std::chrono::minutes(5))}; }

// The chunks behind a tree under test, with request counters. Thread-safe.
class MemoryChunks {
 public:
  TreeNodeLoader make_loader() {
    return [this](const ChunkRef& chunk, const CallContext&) {
      ++read_count;
      read_bytes += chunk.length;
      return get_chunk(chunk);
    };
  }

  TreeNodeWriter make_writer(UploadId upload_id) {
    return [this, upload_id](const VerifiedBlocks& chunk) {
      ++write_count;
      written_bytes += chunk.data().size();
      put_chunk(upload_id, chunk);
      return Status();
    };
  }

  DataChunkWriter make_data_writer(UploadId upload_id) {
    return [writer = make_writer(upload_id), upload_id](Buffer data, bool should_compress) -> Result<ChunkRef> {
      const BufferList plain(std::move(data));
      const StoredChunk stored = should_compress ? compress_chunk(plain) : StoredChunk{plain};
      const auto chunk = VerifiedBlocks::create_chunk(stored.data.join());
      TRY(writer(chunk));
      return ChunkRef{{upload_id, chunk.chunk_id()}, static_cast<uint32_t>(stored.data.size()), {}, stored.encoding};
    };
  }

  ChunkRef put_chunk(UploadId upload_id, const VerifiedBlocks& chunk) {
    const ChunkRef reference{{upload_id, chunk.chunk_id()}, static_cast<uint32_t>(chunk.data().size())};
    MutexLock lock(mutex_);
    chunks_[reference] = chunk.data();
    return reference;
  }

  Result<Buffer> get_chunk(const ChunkRef& chunk) {
    MutexLock lock(mutex_);
    const auto entry = chunks_.find(chunk);
    if (entry == chunks_.end()) return make_error(ErrorCode::kNotFound, "no chunk {}", format_chunk_key(chunk.key));
    return entry->second;
  }

  std::atomic<size_t> read_count = 0;
  std::atomic<size_t> read_bytes = 0;
  std::atomic<size_t> write_count = 0;
  std::atomic<size_t> written_bytes = 0;

 private:
  Mutex mutex_;
  std::map<ChunkRef, Buffer> chunks_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::format
