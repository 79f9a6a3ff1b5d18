#include "support/faulty_chunk_store.h"

#include <thread>

namespace sparsefs {
namespace {

Status wait_while_stalled(const std::function<bool()>& is_stalled, const CallContext& context) {
  while (is_stalled()) {
    if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "cancelled in an injected stall");
    if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "timed out in an injected stall");
    std::this_thread::sleep_for(Duration(1));
  }
  return {};
}

}  // namespace

Status FaultyChunkStore::put(format::UploadId upload_id, const format::VerifiedBlocks& chunk,
                             const CallContext& context) {
  TRY(wait_while_stalled([this] { return stalls_puts.load(); }, context));
  if (before_request) TRY(before_request());
  if (const std::optional<ErrorCode> code = put_error) return make_error(*code, "injected put error");
  TRY(MemoryChunkStore::put(upload_id, chunk, context));
  put_bytes += chunk.data().size();
  return {};
}

Result<format::VerifiedBlocks> FaultyChunkStore::get(const format::ChunkRef& chunk, ByteRange range,
                                                     const CallContext& context) {
  ++get_count;
  ++running_get_count;
  running_get_bytes += range.length;
  const Status status = wait_while_stalled(
      [&] { return stalls_gets || (stalls_read_ahead && context.priority == Priority::kReadAhead); }, context);
  running_get_bytes -= range.length;
  --running_get_count;
  TRY(status);
  if (before_request) TRY(before_request());
  if (get_failure_count-- > 0) return make_error(ErrorCode::kUnavailable, "injected get error");
  if (chunk == unreadable_chunk) return make_error(read_error, "injected unreadable chunk");
  format::VerifiedBlocks blocks = TRY(MemoryChunkStore::get(chunk, range, context));
  get_bytes += blocks.data().size();
  return blocks;
}

bool FaultyChunkStore::is_stored(const format::ChunkRef& chunk, const CallContext& context) {
  if (before_request && !before_request()) return false;
  return chunk != unreadable_chunk && chunk != degraded_chunk && MemoryChunkStore::is_stored(chunk, context);
}

Result<store::SweepResult> FaultyChunkStore::sweep(const store::SweepRequest& request, const CallContext& context) {
  sweeps.push_back(request);
  return MemoryChunkStore::sweep(request, context);
}

Result<store::ChunkHealth> FaultyChunkStore::verify(const format::ChunkRef& chunk, const CallContext& context) {
  ++verify_count;
  if (chunk == unreadable_chunk) return store::ChunkHealth{false, false, "injected unreadable chunk"};
  if (chunk == degraded_chunk) return store::ChunkHealth{true, false, "injected degraded chunk"};
  return MemoryChunkStore::verify(chunk, context);
}

}  // namespace sparsefs
