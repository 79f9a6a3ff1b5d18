#include "maintenance/fsck.h"

#include <algorithm>

#include "format/chunk_set.h"

namespace sparsefs::maintenance {
namespace {

constexpr size_t kVerifyConcurrency = 32;
constexpr int kMaxRecheckCount = 8;

using DamagedChunks = std::map<format::ChunkRef, store::ChunkHealth>;

// Tells damage from a failure of the check itself, such as an unreachable store.
bool is_damage(const Error& error) { return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt; }

Result<DamagedChunks> verify_chunks(const std::vector<format::ChunkRef>& chunks, uint64_t total_bytes,
                                    store::StoreMaintenance& store, const MaintenanceContexts& contexts,
                                    const FsckProgress& progress) {
  Mutex mutex;
  DamagedChunks damaged_chunks;
  uint64_t verified_bytes = 0;
  TRY(ThreadPool("fsck", kVerifyConcurrency)
          .run_parallel(chunks.size(), kVerifyConcurrency, [&](size_t index) -> Status {
            store::ChunkHealth health = TRY(store.verify(chunks[index], contexts.make_request_context()));
            MutexLock lock(mutex);
            if (!health.is_readable || !health.is_fully_redundant)
              damaged_chunks.emplace(chunks[index], std::move(health));
            progress(verified_bytes += chunks[index].length, total_bytes);
            return {};
          }));
  return damaged_chunks;
}

std::optional<DamagedRevision> find_worst_damage(const metadata::CollectionRoot& root,
                                                 const std::vector<format::ChunkRef>& chunks,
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

Result<std::vector<metadata::CollectionRoot>> list_retained_roots(etcd::KeyValueStore& etcd,
                                                                  const MaintenanceContexts& contexts) {
  std::vector<metadata::CollectionRoot> roots =
      TRY(metadata::read_root_snapshot(etcd, contexts.make_request_context())).roots;
  std::erase_if(roots, [](const metadata::CollectionRoot& root) {
    return root.kind == metadata::CollectionRoot::Kind::kBasePin;
  });
  return roots;
}

}  // namespace

// The first mark finds the chunks, so that each is verified once however many revisions and clones share it. Only if
// something is damaged does a second mark, of each revision by itself, find which revisions are affected.
Result<FsckReport> check_roots(std::span<const metadata::CollectionRoot> roots, store::StoreBackend& store,
                               const MaintenanceContexts& contexts, const FsckProgress& progress) {
  Marker marker(make_store_loader(store, contexts.io_timeout), contexts.make_pass_context());
  Mutex mutex;
  format::ChunkSet chunk_set;
  const auto add_chunks = [&](const std::vector<format::ChunkRef>& chunks) {
    for (const format::ChunkRef& chunk : chunks) chunk_set.insert(chunk);
  };
  std::set<metadata::InodeId> unmarked_files;
  const auto add_file = [&](metadata::InodeId id, const std::expected<FileMark, MarkFailure>& mark) -> Status {
    if (!mark && !is_damage(mark.error().error)) return std::unexpected(mark.error().error);
    MutexLock lock(mutex);
    mark ? add_chunks(mark->chunks) : void(unmarked_files.insert(id));
    return {};
  };
  TRY(marker.mark_files(roots, add_file));
  // One unreadable tree must not hide the state of the file's other revisions.
  for (const metadata::CollectionRoot& root : roots) {
    if (!unmarked_files.contains(root.inode_id)) continue;
    const auto chunks = marker.mark_revisions({&root.head.revision, 1});
    if (chunks || !is_damage(chunks.error())) add_chunks(TRY(chunks));
  }

  const std::vector<format::ChunkRef> chunks = chunk_set.take_chunks();
  FsckReport report{.revision_count = roots.size(), .chunk_count = chunks.size()};
  report.file_count = std::ranges::count(roots, metadata::CollectionRoot::Kind::kHead, &metadata::CollectionRoot::kind);
  for (const format::ChunkRef& chunk : chunks) report.chunk_bytes += chunk.length;
  const DamagedChunks damaged_chunks = TRY(verify_chunks(chunks, report.chunk_bytes, store, contexts, progress));

  for (const metadata::CollectionRoot& root : roots) {
    if (damaged_chunks.empty() && !unmarked_files.contains(root.inode_id)) continue;
    const auto root_chunks = marker.mark_revisions({&root.head.revision, 1});
    if (!root_chunks && is_damage(root_chunks.error())) {
      report.damaged_revisions.push_back({root, false, "extent tree: " + root_chunks.error().message});
    } else if (auto damage = find_worst_damage(root, TRY(root_chunks), damaged_chunks)) {
      report.damaged_revisions.push_back(*std::move(damage));
    }
  }
  return report;
}

Result<FsckReport> check_filesystem(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                                    const MaintenanceContexts& contexts, const FsckProgress& progress) {
  FsckReport report = TRY(check_roots(TRY(list_retained_roots(etcd, contexts)), store, contexts, progress));
  // Collection may have deleted chunks of a revision that was dropped during the check, which is not damage. Its
  // successors may share real damage with it, so the current revisions of such a file are checked in its place.
  for (int round = 0; !report.damaged_revisions.empty(); ++round) {
    const std::vector<metadata::CollectionRoot> current_roots = TRY(list_retained_roots(etcd, contexts));
    std::set<std::pair<metadata::InodeId, std::optional<format::ChunkRef>>> retained;
    for (const metadata::CollectionRoot& root : current_roots) retained.emplace(root.inode_id, root.head.revision.root);
    std::set<metadata::InodeId> changed_files;
    std::set<metadata::InodeId> confirmed_files;
    std::erase_if(report.damaged_revisions, [&](const DamagedRevision& damage) {
      const bool is_retained = retained.contains({damage.root.inode_id, damage.root.head.revision.root});
      (is_retained ? confirmed_files : changed_files).insert(damage.root.inode_id);
      return !is_retained;
    });
    std::vector<metadata::CollectionRoot> successors;
    std::ranges::copy_if(current_roots, std::back_inserter(successors), [&](const metadata::CollectionRoot& root) {
      return changed_files.contains(root.inode_id) && !confirmed_files.contains(root.inode_id);
    });
    if (successors.empty()) {
      if (!confirmed_files.empty())
        report.paths = TRY(metadata::find_inode_paths(etcd, confirmed_files, contexts.make_request_context()));
      break;
    }
    if (round == kMaxRecheckCount) {
      return make_error(ErrorCode::kConflict,
                        "the revisions of inode {} were replaced faster than they could be verified, {} times; each "
                        "had a missing or degraded chunk",
                        successors.front().inode_id, kMaxRecheckCount + 1);
    }
    std::ranges::move(TRY(check_roots(successors, store, contexts, progress)).damaged_revisions,
                      std::back_inserter(report.damaged_revisions));
  }
  return report;
}

}  // namespace sparsefs::maintenance
