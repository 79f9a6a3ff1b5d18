#include "maintenance/audit/garbage_classifier.h"

#include <ranges>

#include "maintenance/backup/metadata_image.h"

namespace sparsefs::maintenance {
namespace {

size_t compute_fingerprint(const format::ChunkRef& chunk) { return std::hash<format::ChunkKey>()(chunk.key); }

}  // namespace

bool GarbageClassifier::are_garbage(std::span<const format::ChunkRef> chunks) {
  return classify_chunks(chunks).value_or(false);
}

Result<bool> GarbageClassifier::classify_chunks(std::span<const format::ChunkRef> chunks) {
  if (!is_marked_) snapshot_ = TRY(metadata::read_root_snapshot(etcd_, contexts_.make_context()));
  for (const format::ChunkRef& chunk : chunks) {
    const format::UploadId id = chunk.key.upload_id;
    if (id < snapshot_.min_upload_id || id > snapshot_.sequence || snapshot_.pinned_upload_ids.contains(id) ||
        log_upload_ids_.contains(id))
      return false;
  }
  const auto fingerprints = chunks | std::views::transform(compute_fingerprint) | std::ranges::to<std::set>();
  if (is_marked_) {
    return std::ranges::none_of(fingerprints, [&](size_t fingerprint) {
      return std::ranges::binary_search(marked_fingerprints_, fingerprint);
    });
  }
  Mutex mutex;
  const auto add_file = [&](metadata::InodeId id, const std::expected<FileMark, MarkFailure>& mark) -> Status {
    if (!mark) return std::unexpected(mark.error().error);
    const MutexLock lock(mutex);
    for (const format::ChunkRef& chunk : mark->chunks) {
      if (fingerprints.contains(marked_fingerprints_.emplace_back(compute_fingerprint(chunk))))
        return make_error(ErrorCode::kExists, "inode {} retains a chunk", id);
    }
    return {};
  };
  Marker marker(make_store_loader(store_, contexts_.get_timeout()), contexts_.make_pass_context());
  // After a short outage only the newest chunks are degraded, and only the newest revisions can refer to them.
  const format::UploadId max_upload_id =
      std::ranges::max(chunks | std::views::transform([](const auto& chunk) { return chunk.key.upload_id; }));
  const auto older_roots = std::ranges::partition(
      snapshot_.roots, [&](const metadata::CollectionRoot& root) { return root.upload_id_limit > max_upload_id; });
  TRY(marker.mark_files({snapshot_.roots.begin(), older_roots.begin()}, add_file));
  TRY(marker.mark_files(older_roots, add_file));

  format::ChunkSet root_nodes;
  for (const metadata::CollectionRoot& root : snapshot_.roots) {
    if (root.head.revision.root) root_nodes.insert(*root.head.revision.root);
  }
  std::vector<metadata::CollectionRoot> image_revisions;
  for (const metadata::ImageRoot& image : snapshot_.image_roots) {
    TRY(append_image_revisions(store_, image, root_nodes, image_revisions, contexts_));
  }
  TRY(marker.mark_files(image_revisions, add_file));
  std::ranges::sort(marked_fingerprints_);
  is_marked_ = true;
  return true;
}

}  // namespace sparsefs::maintenance
