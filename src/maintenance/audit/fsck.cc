#include "maintenance/audit/fsck.h"

#include <algorithm>

#include "format/chunk_set.h"

namespace sparsefs::maintenance {
namespace {

constexpr size_t kVerifyConcurrency = 32;
constexpr int kMaxMarkRoundCount = 8;
constexpr int kVerifyTimePerMarkTime = 4;

using Chunks = std::vector<format::ChunkRef>;
using Roots = std::vector<metadata::CollectionRoot>;
using DamagedChunks = std::map<format::ChunkRef, store::ChunkHealth>;
using RootKey = std::tuple<metadata::InodeId, etcd::Sequence, std::optional<format::ChunkRef>>;

RootKey get_root_key(const metadata::CollectionRoot& root) {
  return {root.inode_id, root.head.sequence, root.head.revision.root};
}

std::optional<DamagedRevision> find_worst_damage(const metadata::CollectionRoot& root, const Chunks& chunks,
                                                 const DamagedChunks& damaged_chunks) {
  std::optional<DamagedRevision> worst;
  for (const format::ChunkRef& chunk : chunks) {
    const auto damaged = damaged_chunks.find(chunk);
    if (damaged == damaged_chunks.end()) continue;
    const store::ChunkHealth& health = damaged->second;
    if (worst && (health.is_readable || !worst->is_readable)) continue;
    worst = {root, health.is_readable,
             std::format("chunk {}: {}", format::format_chunk_key(chunk.key), health.problem)};
  }
  return worst;
}

// It pins nothing, since a check of hours would retain all garbage of that time. Instead, a chunk counts as damaged
// only if a revision that is listed after its verification refers to it (journal/fsck-under-load.md).
class Checker {
 public:
  Checker(const RootLister& list_roots, store::StoreBackend& store, const ContextFactory& contexts,
          const FsckProgress& progress)
      : list_roots_(list_roots), store_(store), contexts_(contexts), progress_(progress) {}

  Result<FsckReport> run(size_t segment_size) {
    Traversal traversal;
    pending_chunks_ = TRY(mark_retained_chunks(traversal)).take_chunks();
    for (const format::ChunkRef& chunk : pending_chunks_) total_bytes_ += chunk.length;
    FsckReport report{
        .revision_count = traversal.roots.size(), .chunk_count = pending_chunks_.size(), .chunk_bytes = total_bytes_};
    report.file_count =
        std::ranges::count(traversal.roots, metadata::CollectionRoot::Kind::kHead, &metadata::CollectionRoot::kind);
    while (!pending_chunks_.empty()) {
      const auto segment = std::span(pending_chunks_).last(std::min(segment_size, pending_chunks_.size()));
      const Chunks suspect_chunks = store_.find_suspect_chunks(
          segment, [this](const format::ChunkRef& chunk) { report_progress(chunk); }, contexts_.make_pass_context());
      suspect_chunks_.insert(suspect_chunks_.end(), suspect_chunks.begin(), suspect_chunks.end());
      pending_chunks_.resize(pending_chunks_.size() - segment.size());
      if (contexts_.get_stop_token().stop_requested())
        return make_error(ErrorCode::kCancelled, "the check was interrupted");
      if (suspect_chunks_.empty() || (!pending_chunks_.empty() && SteadyClock::now() < next_mark_time_)) continue;
      TRY(drop_unretained_chunks());
      TRY(verify_suspect_chunks());
    }
    if (!damaged_chunks_.empty() || !traversal.unreadable_revisions.empty())
      report.damaged_revisions = TRY(find_damaged_revisions(traversal.unreadable_revisions));
    return report;
  }

 private:
  struct Traversal {
    Roots roots;                                        // As last listed.
    std::vector<DamagedRevision> unreadable_revisions;  // Were still retained after their trees had failed to be read.
  };
  struct Visitor {
    // Receives the chunks of a file, from one thread at a time. Returns true to have each revision visited.
    std::function<bool(const Chunks&)> visit_file;
    std::function<void(const metadata::CollectionRoot&, const Chunks&)> visit_revision;
  };

  // Visits the readable revisions of a file with an unreadable one by themselves.
  Status visit_roots(const Roots& roots, const Visitor& visitor, std::vector<DamagedRevision>& unreadable_revisions) {
    Mutex mutex;
    std::set<metadata::InodeId> selected_files;
    TRY(marker_.mark_files(roots,
                           [&](metadata::InodeId id, const std::expected<FileMark, MarkFailure>& mark) -> Status {
                             if (!mark && !is_loss(mark.error().error)) return std::unexpected(mark.error().error);
                             MutexLock lock(mutex);
                             if (!mark || visitor.visit_file(mark->chunks)) selected_files.insert(id);
                             return {};
                           }));
    for (const metadata::CollectionRoot& root : roots) {
      if (!selected_files.contains(root.inode_id)) continue;
      auto chunks = marker_.mark_revisions({&root.head.revision, 1});
      if (chunks) {
        visitor.visit_revision(root, *chunks);
      } else if (is_loss(chunks.error())) {
        unreadable_revisions.push_back({root, false, "extent tree: " + chunks.error().message});
      } else {
        return std::unexpected(chunks.error());
      }
    }
    return {};
  }

  // Collection may delete the tree of a revision that was dropped meanwhile, which is not damage. Newer revisions and
  // clones may share its chunks, so they are visited in its place.
  Result<Traversal> visit_retained_revisions(const Visitor& visitor) {
    Traversal traversal{TRY(list_roots_())};
    std::set<RootKey> visited_keys;
    for (int round = 0; round < kMaxMarkRoundCount; ++round) {
      Roots new_roots;
      std::ranges::copy_if(traversal.roots, std::back_inserter(new_roots),
                           [&](const auto& root) { return visited_keys.insert(get_root_key(root)).second; });
      TRY(visit_roots(new_roots, visitor, traversal.unreadable_revisions));
      if (traversal.unreadable_revisions.empty()) return traversal;
      traversal.roots = TRY(list_roots_());
      std::set<RootKey> retained_keys;
      for (const metadata::CollectionRoot& root : traversal.roots) retained_keys.insert(get_root_key(root));
      const size_t dropped_count = std::erase_if(traversal.unreadable_revisions, [&](const DamagedRevision& damage) {
        return !retained_keys.contains(get_root_key(damage.root));
      });
      if (dropped_count == 0 || (round > 0 && !traversal.unreadable_revisions.empty())) return traversal;
    }
    return make_error(ErrorCode::kConflict, "revisions were dropped before their extent trees could be read, {} times",
                      kMaxMarkRoundCount);
  }

  Result<format::ChunkSet> mark_retained_chunks(Traversal& traversal) {
    const SteadyClock::time_point start = SteadyClock::now();
    format::ChunkSet chunk_set;
    const auto add_chunks = [&](const Chunks& chunks) {
      for (const format::ChunkRef& chunk : chunks) chunk_set.insert(chunk);
      return false;
    };
    traversal =
        TRY(visit_retained_revisions({add_chunks, [&](const auto&, const Chunks& chunks) { add_chunks(chunks); }}));
    next_mark_time_ = SteadyClock::now() + kVerifyTimePerMarkTime * (SteadyClock::now() - start);
    return chunk_set;
  }

  // The search for a collected chunk asks every node, so it costs far more than the verification of a healthy one.
  Status drop_unretained_chunks() {
    Traversal traversal;
    const format::ChunkSet retained_chunks = TRY(mark_retained_chunks(traversal));
    if (!traversal.unreadable_revisions.empty()) return {};  // Their chunks are retained too, but unknown.
    const auto is_dropped = [&](const format::ChunkRef& chunk) {
      if (retained_chunks.contains(chunk)) return false;
      report_progress(chunk);
      return true;
    };
    std::erase_if(pending_chunks_, is_dropped);
    std::erase_if(suspect_chunks_, is_dropped);
    return {};
  }

  Status verify_suspect_chunks() {
    const Chunks chunks = std::exchange(suspect_chunks_, {});
    Mutex mutex;
    return ThreadPool("fsck", kVerifyConcurrency)
        .run_parallel(chunks.size(), kVerifyConcurrency, [&](size_t index) -> Status {
          store::ChunkHealth health = TRY(store_.verify(chunks[index], contexts_.make_context()));
          report_progress(chunks[index]);
          MutexLock lock(mutex);
          if (!health.is_healthy()) damaged_chunks_.emplace(chunks[index], std::move(health));
          return {};
        });
  }

  // The chunks of `unverified_revisions` were never found, so those count as damaged even if their trees are back.
  Result<std::vector<DamagedRevision>> find_damaged_revisions(
      const std::vector<DamagedRevision>& unverified_revisions) {
    std::map<RootKey, DamagedRevision> damage_by_root;
    const auto add_damage = [&](const DamagedRevision& damage) {
      damage_by_root.emplace(get_root_key(damage.root), damage);
    };
    std::ranges::for_each(unverified_revisions, add_damage);
    const auto has_damaged_chunk = [&](const Chunks& chunks) {
      return std::ranges::any_of(chunks, [&](const auto& chunk) { return damaged_chunks_.contains(chunk); });
    };
    const auto check_revision = [&](const metadata::CollectionRoot& root, const Chunks& chunks) {
      if (const auto damage = find_worst_damage(root, chunks, damaged_chunks_)) add_damage(*damage);
    };
    if (!damaged_chunks_.empty()) {
      const Traversal traversal = TRY(visit_retained_revisions({has_damaged_chunk, check_revision}));
      std::ranges::for_each(traversal.unreadable_revisions, add_damage);
    }
    std::vector<DamagedRevision> revisions;
    revisions.reserve(damage_by_root.size());
    for (auto& [key, damage] : damage_by_root) revisions.push_back(std::move(damage));
    return revisions;
  }

  void report_progress(const format::ChunkRef& finished_chunk) EXCLUDES(progress_mutex_) {
    MutexLock lock(progress_mutex_);
    progress_(finished_bytes_ += finished_chunk.length, total_bytes_);
  }

  const RootLister& list_roots_;
  store::StoreBackend& store_;
  const ContextFactory& contexts_;
  const FsckProgress& progress_;
  // Without a deadline, since a check may take days. The loader bounds each read.
  Marker marker_{make_store_loader(store_, contexts_.get_timeout()),
                 {Deadline::max(), Priority::kMaintenance, contexts_.get_stop_token()}};
  Chunks pending_chunks_;
  Chunks suspect_chunks_;  // The store did not confirm them, and this process has yet to verify them.
  DamagedChunks damaged_chunks_;
  Deadline next_mark_time_;
  uint64_t total_bytes_ = 0;
  Mutex progress_mutex_;
  uint64_t finished_bytes_ GUARDED_BY(progress_mutex_) = 0;
};

}  // namespace

Result<FsckReport> check_roots(const RootLister& list_roots, store::StoreBackend& store, const ContextFactory& contexts,
                               const FsckProgress& progress, size_t segment_size) {
  return Checker(list_roots, store, contexts, progress).run(segment_size);
}

Result<Roots> list_retained_roots(etcd::KeyValueStore& etcd, const ContextFactory& contexts) {
  Roots roots = TRY(metadata::read_root_snapshot(etcd, contexts.make_context())).roots;
  std::erase_if(roots, [](const auto& root) { return root.kind == metadata::CollectionRoot::Kind::kBasePin; });
  return roots;
}

}  // namespace sparsefs::maintenance
