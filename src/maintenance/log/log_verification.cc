#include "maintenance/log/log_verification.h"

#include "maintenance/collection/mark.h"

namespace sparsefs::maintenance {
namespace {

Status verify_state(const LogState& state, store::StoreBackend& store, const ContextFactory& contexts) {
  std::vector<format::ChunkRef> chunks;
  if (state.checkpoint) {
    Marker marker(make_store_loader(store, contexts.get_timeout()), contexts.make_pass_context());
    chunks = TRY(marker.mark_revisions({&state.checkpoint->image, 1}));
  }
  for (const LogSegment& segment : state.segments) chunks.push_back(segment.chunk);
  for (const format::ChunkRef& chunk : chunks) {
    const store::ChunkHealth health = TRY(store.verify(chunk, contexts.make_context()));
    if (health.is_healthy()) continue;
    return make_error(ErrorCode::kCorrupt, "chunk {}: {}", format::format_chunk_key(chunk.key), health.problem);
  }
  return {};
}

}  // namespace

// A sweep deletes what a newer checkpoint has replaced, which is no damage.
Status verify_log_chunks(LogWriter& writer, store::StoreBackend& store, const ContextFactory& contexts) {
  const Result<LogState> first = writer.reload_state(contexts.make_context());
  if (has_error_code(first, ErrorCode::kNotFound)) return {};
  for (LogState state = TRY(first);;) {
    Status status = verify_state(state, store, contexts);
    if (status || !is_loss(status.error())) return status;
    LogState latest = TRY(writer.reload_state(contexts.make_context()));
    if (latest.has_chunks_of(state)) {
      return make_error(ErrorCode::kCorrupt, "the metadata log is damaged, and `sparsefs maintenance` repairs it: {}",
                        status.error().message);
    }
    state = std::move(latest);
  }
}

}  // namespace sparsefs::maintenance
