#include "maintenance/audit/chunk_audit.h"

#include "maintenance/backup/metadata_image.h"

namespace sparsefs::maintenance {
namespace {

constexpr int kMaxPassCount = 8;
constexpr size_t kMaxSampleSize = 100'000;

// Descriptions of lost chunks and unreadable trees.
struct Losses {
  std::map<metadata::InodeId, std::string> first_by_file;
  std::set<std::string> sample;  // The least ones, so that the samples of two passes overlap.

  void add_loss(metadata::InodeId id, const std::string& description) {
    first_by_file.try_emplace(id, description);
    sample.insert(description);
    if (sample.size() > kMaxSampleSize) sample.erase(std::prev(sample.end()));
  }
  bool empty() const { return sample.empty(); }
};

using Roots = std::vector<metadata::CollectionRoot>;

// Checks revisions, and skips those that an earlier call has found whole.
class RevisionAuditor {
 public:
  RevisionAuditor(store::ChunkStore& store, const LostChunkFinder& find_lost_chunks, const ContextFactory& contexts,
                  size_t batch_size)
      : marker_(make_store_loader(store, contexts.get_timeout()), contexts.make_pass_context()),
        find_lost_chunks_(find_lost_chunks),
        batch_size_(batch_size) {}

  Result<Losses> find_losses(Roots roots) EXCLUDES(mutex_) {
    std::erase_if(roots, [&](const auto& root) { return whole_trees_.contains(root.head.revision.root); });
    TRY(marker_.mark_files(roots, std::bind_front(&RevisionAuditor::add_file, this)));
    TRY(check_batch(0));
    const MutexLock lock(mutex_);
    for (const metadata::CollectionRoot& root : roots) {
      if (!losses_.first_by_file.contains(root.inode_id)) whole_trees_.insert(root.head.revision.root);
    }
    return std::exchange(losses_, {});
  }

 private:
  struct Batch {
    std::vector<format::ChunkRef> chunks;
    std::vector<metadata::InodeId> inode_ids;  // By index in `chunks`.
  };

  Status add_file(metadata::InodeId id, const std::expected<FileMark, MarkFailure>& mark) EXCLUDES(mutex_) {
    if (const MutexLock lock(mutex_); mark) {
      batch_.chunks.insert(batch_.chunks.end(), mark->chunks.begin(), mark->chunks.end());
      batch_.inode_ids.resize(batch_.chunks.size(), id);
    } else {
      const Error& error = mark.error().error;
      if (!is_loss(error)) return std::unexpected(error);
      losses_.add_loss(id, error.message);
    }
    return check_batch(batch_size_);
  }

  Status check_batch(size_t min_size) EXCLUDES(mutex_) {
    Batch batch;
    if (const MutexLock lock(mutex_); batch_.chunks.size() >= min_size) std::swap(batch, batch_);
    if (batch.chunks.empty()) return {};
    const std::vector<format::ChunkRef> lost_chunks = TRY(find_lost_chunks_(batch.chunks));
    const MutexLock lock(mutex_);
    for (size_t index = 0; index < batch.chunks.size(); ++index) {
      if (!std::ranges::binary_search(lost_chunks, batch.chunks[index])) continue;
      losses_.add_loss(batch.inode_ids[index], std::format("chunk {} has too few fragments",
                                                           format::format_chunk_key(batch.chunks[index].key)));
    }
    return {};
  }

  Marker marker_;
  const LostChunkFinder& find_lost_chunks_;
  const size_t batch_size_;
  std::set<std::optional<format::ChunkRef>> whole_trees_;
  Mutex mutex_;
  Batch batch_ GUARDED_BY(mutex_);
  Losses losses_ GUARDED_BY(mutex_);
};

// Removes the base pins from `roots`, and returns them.
Roots extract_base_pins(Roots& roots) {
  const auto pins = std::ranges::partition(
      roots, [](const auto& root) { return root.kind != metadata::CollectionRoot::Kind::kBasePin; });
  Roots base_pins(pins.begin(), pins.end());
  roots.erase(pins.begin(), pins.end());
  return base_pins;
}

// Adds the revisions that only snapshots retain to `roots`. An image is one of them, so the audit finds its loss.
Status append_snapshot_revisions(store::ChunkStore& store, std::span<const metadata::ImageRoot> images, Roots& roots,
                                 const ContextFactory& contexts) {
  format::ChunkSet root_nodes;
  for (const metadata::CollectionRoot& root : roots) {
    if (root.head.revision.root) root_nodes.insert(*root.head.revision.root);
  }
  for (const metadata::ImageRoot& image : images) {
    const Status status = image.origin ? append_image_revisions(store, image, root_nodes, roots, contexts) : Status();
    if (!status && !is_loss(status.error())) return std::unexpected(status.error());
  }
  return {};
}

// Returns a loss that collection cannot have caused, because its file still has every revision that was checked, or an
// empty string.
std::string find_confirmed_loss(std::map<metadata::InodeId, std::string> losses, const Roots& checked_roots,
                                const Roots& current_roots) {
  if (losses.empty()) return "";
  std::set<std::optional<format::ChunkRef>> retained_trees;
  for (const metadata::CollectionRoot& root : current_roots) retained_trees.insert(root.head.revision.root);
  for (const metadata::CollectionRoot& root : checked_roots) {
    if (!retained_trees.contains(root.head.revision.root)) losses.erase(root.inode_id);
  }
  return losses.empty() ? "" : losses.begin()->second;
}

}  // namespace

Result<AuditReport> audit_retained_chunks(etcd::KeyValueStore& etcd, store::ChunkStore& store,
                                          const LostChunkFinder& find_lost_chunks, const ContextFactory& contexts,
                                          size_t batch_size) {
  RevisionAuditor auditor(store, find_lost_chunks, contexts, batch_size);
  Losses losses;
  Roots checked_roots;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    auto result = metadata::read_root_snapshot(etcd, contexts.make_context());
    if (has_error_code(result, ErrorCode::kNotFound)) return AuditReport();  // There is no filesystem yet.
    metadata::RootSnapshot snapshot = TRY(std::move(result));
    Roots base_pins = extract_base_pins(snapshot.roots);
    if (std::string loss = find_confirmed_loss(losses.first_by_file, checked_roots, snapshot.roots); !loss.empty()) {
      return AuditReport{std::move(loss)};
    }
    checked_roots = std::move(snapshot.roots);
    TRY(append_snapshot_revisions(store, snapshot.image_roots, checked_roots, contexts));
    const Losses previous_losses = std::exchange(losses, TRY(auditor.find_losses(checked_roots)));
    if (losses.empty()) {
      const std::set<format::UploadId>& upload_ids = snapshot.pinned_upload_ids;
      const bool are_base_pins_whole = TRY(auditor.find_losses(std::move(base_pins))).empty();
      return AuditReport{"", snapshot.sequence, are_base_pins_whole,
                         upload_ids.empty() ? UINT64_MAX : *upload_ids.begin()};
    }
    // A busy file drops a revision during every pass. But this snapshot refers to a chunk that was missing before it.
    for (const std::string& loss : previous_losses.sample) {
      if (losses.sample.contains(loss)) return AuditReport{loss};
    }
  }
  return make_error(ErrorCode::kConflict, "revisions were dropped during each of {} checks; in the last one, {}",
                    kMaxPassCount, *losses.sample.begin());
}

}  // namespace sparsefs::maintenance
