#include "maintenance/redundancy_check.h"

#include <set>

#include "maintenance/mark.h"

namespace sparsefs::maintenance {
namespace {

// A store that lost every fragment of its chunks looks like an empty one, and marking a small store is cheap.
constexpr uint64_t kSmallStoreFragmentCount = 10'000;
// Collection may delete the chunks of a revision that is dropped during the mark.
constexpr int kMaxMarkCount = 3;

// Fails with kCorrupt or kNotFound if a retained revision has an unreadable tree or one of `incomplete_chunks`.
Status check_retained_revisions(const std::set<format::ChunkRef>& incomplete_chunks, etcd::KeyValueStore& etcd,
                                store::ChunkStore& store, const MaintenanceContexts& contexts) {
  auto snapshot = metadata::read_root_snapshot(etcd, contexts.make_request_context());
  if (has_error_code(snapshot, ErrorCode::kNotFound)) return {};  // No mount has created the filesystem yet.
  std::vector<metadata::CollectionRoot> roots = TRY(std::move(snapshot)).roots;
  std::erase_if(roots, [](const auto& root) { return root.kind == metadata::CollectionRoot::Kind::kBasePin; });
  Marker marker(make_store_loader(store, contexts.io_timeout), contexts.make_pass_context());
  return marker.mark_files(roots, [&](metadata::InodeId, const std::expected<FileMark, MarkFailure>& mark) -> Status {
    if (!mark) return std::unexpected(mark.error().error);
    for (const format::ChunkRef& chunk : mark->chunks) {
      if (incomplete_chunks.contains(chunk)) {
        return make_error(ErrorCode::kCorrupt, "chunk {} has too few fragments", format::format_chunk_key(chunk.key));
      }
    }
    return {};
  });
}

}  // namespace

Result<std::string> explain_census(const store::CensusReport& census, etcd::KeyValueStore& etcd,
                                   store::ChunkStore& store, const MaintenanceContexts& contexts) {
  if (census.degraded_chunk_count > 0) {
    return std::format("At least {} chunks lack full redundancy. Take no store node down until repair has restored it.",
                       census.degraded_chunk_count);
  }
  if (census.incomplete_chunks.empty() && census.fragment_count > kSmallStoreFragmentCount) return "";
  const std::set<format::ChunkRef> incomplete_chunks(census.incomplete_chunks.begin(), census.incomplete_chunks.end());
  for (int mark_count = 1;; ++mark_count) {
    const Status status = check_retained_revisions(incomplete_chunks, etcd, store, contexts);
    if (!has_error_code(status, ErrorCode::kCorrupt) && !has_error_code(status, ErrorCode::kNotFound)) {
      return status.transform([] { return std::string(); });
    }
    if (mark_count == kMaxMarkCount) {
      return std::format("Data is lost: {}. `sparsefs fsck` names the files.", status.error().message);
    }
  }
}

}  // namespace sparsefs::maintenance
