#pragma once

#include "format/chunk_codec.h"
#include "store/chunk_store.h"

namespace sparsefs::store {

// File data that becomes one chunk, compressed if that is allowed and makes it smaller. Not thread-safe.
class DataChunk {
 public:
  // Does no I/O. `format_version` is the cluster's: below 3, a chunk has neither an encoding nor a scheme hint.
  DataChunk(ChunkStore& store, BufferList plain, bool should_compress, uint64_t format_version);

  // Whether `chunk` has the same plain bytes. False in case of doubt.
  bool is_equal_to(const format::ChunkRef& chunk) const;
  // Before put(), this is a prediction: the put may change the encoding or the erasure scheme.
  format::ChunkRef get_reference(format::UploadId upload_id) const;
  // As ChunkStore::put(). It first decodes and checks every encoded block, and stores the plain bytes if one fails.
  Result<format::ChunkRef> put(format::UploadId upload_id, const CallContext& context);
  void require_full_redundancy() { requires_full_redundancy_ = true; }

 private:
  ChunkStore& store_;
  const BufferList plain_;
  const bool has_version_3_;
  format::StoredChunk stored_;
  std::unique_ptr<PreparedChunk> prepared_;
  bool requires_full_redundancy_ = false;
};

}  // namespace sparsefs::store
