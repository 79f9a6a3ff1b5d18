#pragma once

#include <memory>

#include "base/buffer_list.h"
#include "base/call_context.h"
#include "format/chunk.h"

namespace sparsefs::store {

struct StoreUsage {
  uint64_t capacity_bytes = 0;  // In file bytes, after redundancy.
  uint64_t available_bytes = 0;
};

// A new chunk that has been hashed, and made ready for one store. Not thread-safe.
class PreparedChunk {
 public:
  virtual ~PreparedChunk() = default;

  virtual const Hash& get_id() const = 0;
  // As ChunkStore::put().
  virtual Status put(format::UploadId upload_id, const CallContext& context) = 0;
  // Returns the erasure scheme of the last successful put, if the store has schemes.
  virtual format::SchemeHint get_scheme_hint() const { return {}; }
  // Makes put() fail with kUnavailable if an outage leaves the chunk on fewer nodes or racks than the store allows.
  virtual void require_full_redundancy() {}
};

// Immutable, durable chunks. Calls fail over and retry until their context expires. Thread-safe.
class ChunkStore {
 public:
  virtual ~ChunkStore() = default;

  // Stores a whole chunk under (upload_id, chunk.chunk_id()) and returns once it is durable. Idempotent.
  // Fails with kNoSpace if the store is full.
  virtual Status put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) = 0;
  // For a chunk of 1 to kMaxChunkSize bytes. Does no I/O. The default joins and hashes `data`; a store may instead
  // encode it in the same pass, and send it from its parts.
  virtual std::unique_ptr<PreparedChunk> prepare_chunk(const BufferList& data);
  // True while a new put would only wait behind others that have not started. Does not block.
  virtual bool has_put_backlog() const { return false; }
  // True while puts of data use the uplink, and for a moment after the last. Does not block.
  virtual bool is_uploading() const { return false; }
  // The parity count of the configured code, if the store has one.
  virtual std::optional<uint64_t> get_parity_count() const { return std::nullopt; }
  // For a store that can be moved: returns an etcd sequence, at least `min_sequence`, at which the cluster used this
  // copy of it, or fails with kConflict. Makes no request if it knows such a sequence.
  virtual Result<std::optional<uint64_t>> verify_location(uint64_t /*min_sequence*/, const CallContext& /*context*/) {
    return std::nullopt;
  }
  // True while this process has postponed a move of the cluster to its copy of the store, because that refused a put.
  virtual bool has_pending_move() const { return false; }

  // Returns align_to_blocks(range, chunk.length). Fails with kNotFound or kCorrupt only if every place that could
  // hold the chunk has answered.
  virtual Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                             const CallContext& context) = 0;

  // True if the chunk's bytes were just read back intact where they are stored, with the redundancy that a put
  // requires. False in case of doubt.
  virtual bool is_stored(const format::ChunkRef& chunk, const CallContext& context) = 0;

  virtual Result<StoreUsage> get_usage(const CallContext& context) = 0;
};

}  // namespace sparsefs::store
