#include "maintenance/log/log_verification.h"

#include "maintenance/collection/mark.h"

namespace sparsefs::maintenance {
namespace {

Result<store::ChunkHealth> verify_state(const LogState& state, store::StoreBackend& store,
                                        const ContextFactory& contexts) {
  Result<std::vector<format::ChunkRef>> marked;
  if (state.checkpoint) {
    Marker marker(make_store_loader(store, contexts.get_timeout()), contexts.make_pass_context());
    marked = marker.mark_revisions({&state.checkpoint->image, 1});
    if (!marked && is_loss(marked.error()))
      return store::ChunkHealth{.problem = "extent tree: " + marked.error().message};
  }
  std::vector<format::ChunkRef> chunks = TRY(std::move(marked));
  for (const LogSegment& segment : state.segments) chunks.push_back(segment.chunk);
  for (const format::ChunkRef& chunk : chunks) {
    store::ChunkHealth health = TRY(store.verify(chunk, contexts.make_context()));
    if (health.is_healthy()) continue;
    health.problem = std::format("chunk {}: {}", format::format_chunk_key(chunk.key), health.problem);
    return health;
  }
  return store::ChunkHealth{true, true};
}

}  // namespace

// A sweep deletes what a newer checkpoint has replaced, which is no damage.
Result<store::ChunkHealth> verify_log_chunks(LogWriter& writer, store::StoreBackend& store,
                                             const ContextFactory& contexts) {
  const Result<LogState> first = writer.reload_state(contexts.make_context());
  if (has_error_code(first, ErrorCode::kNotFound)) return store::ChunkHealth{true, true};
  for (LogState state = TRY(first);;) {
    store::ChunkHealth health = TRY(verify_state(state, store, contexts));
    if (health.is_healthy()) return health;
    LogState latest = TRY(writer.reload_state(contexts.make_context()));
    if (latest.has_chunks_of(state)) return health;
    state = std::move(latest);
  }
}

}  // namespace sparsefs::maintenance
