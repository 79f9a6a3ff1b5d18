#pragma once

#include <atomic>

#include "support/memory_chunk_store.h"

namespace sparsefs {

// A MemoryChunkStore with injected faults and request counters. Thread-safe, except where noted.
class FaultyChunkStore : public MemoryChunkStore {
 public:
  using MemoryChunkStore::MemoryChunkStore;

  Status put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) override;
  Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                     const CallContext& context) override;
  bool is_stored(const format::ChunkRef& chunk, const CallContext& context) override;
  Result<store::SweepResult> sweep(const store::SweepRequest& request, const CallContext& context) override;
  Result<store::ChunkHealth> verify(const format::ChunkRef& chunk, const CallContext& context) override;

  std::atomic<std::optional<ErrorCode>> put_error;  // While set, every put fails with it and stores nothing.
  std::atomic<int> get_failure_count = 0;           // This many gets fail next, with kUnavailable.
  // While set, such requests block until their context expires.
  std::atomic<bool> stalls_puts = false;
  std::atomic<bool> stalls_gets = false;
  std::atomic<bool> stalls_read_ahead = false;

  // Change these only while no request runs.
  std::function<Status()> before_request;  // Runs in each put, get and is_stored; its error fails the request.
  std::optional<format::ChunkRef> unreadable_chunk;
  ErrorCode read_error = ErrorCode::kNotFound;  // Of a get of `unreadable_chunk`.
  std::optional<format::ChunkRef> degraded_chunk;

  std::atomic<uint64_t> put_bytes = 0;  // Of successful puts.
  std::atomic<uint64_t> get_count = 0;
  std::atomic<uint64_t> get_bytes = 0;  // Of successful gets.
  std::atomic<uint64_t> running_get_count = 0;
  std::atomic<uint64_t> running_get_bytes = 0;
  std::atomic<uint64_t> verify_count = 0;
  std::vector<store::SweepRequest> sweeps;  // Sweeps must not run concurrently.
};

}  // namespace sparsefs
