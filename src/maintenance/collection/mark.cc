#include "maintenance/collection/mark.h"

#include <ranges>
#include <unordered_set>

#include "base/metrics.h"
#include "format/chunk_set.h"

namespace sparsefs::maintenance {
namespace {

constexpr size_t kThreadCount = 64;
constexpr size_t kFileConcurrency = 16;

// The breadth-first traversal of some revisions.
class Traversal {
 public:
  Traversal(const format::TreeNodeLoader& loader, ThreadPool& pool, const CallContext& context)
      : loader_(loader), pool_(pool), context_(context) {}

  // Returns the total length of the chunks that no earlier call has reached.
  Result<uint64_t> add_revisions(std::span<const format::Revision> revisions) EXCLUDES(mutex_) {
    TRY(pool_.run_parallel(revisions.size(), kThreadCount, [&](size_t index) { return visit_root(revisions[index]); }));
    for (auto level = take_next_level(); !level.empty(); level = take_next_level()) {
      TRY(pool_.run_parallel(level.size(), kThreadCount, [&](size_t index) { return visit_child(level[index]); }));
    }
    MutexLock lock(mutex_);
    uint64_t byte_count = 0;
    for (; counted_chunk_count_ < chunks_.get_chunks().size(); ++counted_chunk_count_) {
      byte_count += chunks_.get_chunks()[counted_chunk_count_].length;
    }
    return byte_count;
  }

  std::vector<format::ChunkRef> take_chunks() EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    return chunks_.take_chunks();
  }

 private:
  Status visit_root(const format::Revision& revision) {
    if (!revision.root) return {};
    return format::check_root_summary(revision, TRY(visit_node(*revision.root)));
  }

  Status visit_child(const format::Subtree& child) {
    return format::check_child_summary(child, TRY(visit_node(child.node)));
  }

  std::vector<format::Subtree> take_next_level() EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    return std::exchange(next_level_, {});
  }

  Result<format::SubtreeSummary> visit_node(const format::ChunkRef& chunk) EXCLUDES(mutex_) {
    static auto& read_bytes = get_counter("mark_read_bytes", "Bytes of tree nodes that marks have read");
    const format::TreeNode node = TRY(format::decode_node(TRY(loader_(chunk, context_)).span()));
    read_bytes.Increment(chunk.length);
    const format::SubtreeSummary summary = format::summarize_node(node);

    MutexLock lock(mutex_);
    chunks_.insert(chunk);
    for (const format::Extent& extent : node.extents) chunks_.insert(extent.chunk.strip_encoding());
    for (const format::Subtree& child : node.children) {
      if (scheduled_nodes_.insert(child.node.key).second) next_level_.push_back(child);
    }
    return summary;
  }

  const format::TreeNodeLoader& loader_;
  ThreadPool& pool_;
  const CallContext& context_;
  Mutex mutex_;
  // Separate from `chunks_`: file data can equal a node byte for byte, and the node must still be traversed.
  std::unordered_set<format::ChunkKey> scheduled_nodes_ GUARDED_BY(mutex_);
  std::vector<format::Subtree> next_level_ GUARDED_BY(mutex_);
  format::ChunkSet chunks_ GUARDED_BY(mutex_);
  size_t counted_chunk_count_ GUARDED_BY(mutex_) = 0;
};

Retainer get_retainer(const metadata::CollectionRoot& root) {
  if (root.kind == metadata::CollectionRoot::Kind::kAutomaticImage) return Retainer::kAutomaticImage;
  return root.kind == metadata::CollectionRoot::Kind::kImage ? Retainer::kImage : Retainer::kFilesystem;
}

}  // namespace

format::TreeNodeLoader make_store_loader(store::ChunkStore& store, Duration io_timeout) {
  return [&store, io_timeout](const format::ChunkRef& chunk, const CallContext& context) -> Result<Buffer> {
    return TRY(store.get(chunk, {0, chunk.length}, context.with_timeout(io_timeout))).data();
  };
}

format::TreeNodeWriter make_store_writer(store::ChunkStore& store, format::UploadId upload_id,
                                         const ContextFactory& contexts) {
  return [&store, upload_id, &contexts](const format::VerifiedBlocks& chunk) {
    return store.put(upload_id, chunk, contexts.make_context());
  };
}

Marker::Marker(format::TreeNodeLoader loader, CallContext context)
    : loader_(std::move(loader)), context_(std::move(context)), pool_("mark", kThreadCount) {}

Result<std::vector<format::ChunkRef>> Marker::mark_revisions(std::span<const format::Revision> revisions) {
  Traversal traversal(loader_, pool_, context_);
  TRY(traversal.add_revisions(revisions));
  return traversal.take_chunks();
}

std::expected<FileMark, MarkFailure> Marker::mark_file(std::span<const metadata::CollectionRoot* const> roots) {
  Traversal traversal(loader_, pool_, context_);
  FileMark mark;
  std::set<format::ChunkRef> root_nodes;
  for (auto root = roots.begin(); root != roots.end();) {
    const Retainer retainer = get_retainer(**root);
    std::vector<format::Revision> revisions;
    for (; root != roots.end() && get_retainer(**root) == retainer; ++root) {
      const format::Revision& revision = (*root)->head.revision;
      if (root_nodes.insert(revision.root.value()).second) revisions.push_back(revision);
    }
    const Result<uint64_t> byte_count = traversal.add_revisions(revisions);
    if (!byte_count) return std::unexpected(MarkFailure{roots.front()->inode_id, byte_count.error(), retainer});
    mark.retained_bytes.at(std::to_underlying(retainer)) = *byte_count;
  }
  mark.chunks = traversal.take_chunks();
  return mark;
}

Status Marker::mark_files(std::span<const metadata::CollectionRoot> roots, const FileVisitor& visitor) {
  std::vector<const metadata::CollectionRoot*> sorted_roots;
  for (const metadata::CollectionRoot& root : roots) {
    if (root.head.revision.root) sorted_roots.push_back(&root);
  }
  std::ranges::sort(sorted_roots, {}, [](const auto* root) { return std::pair(root->inode_id, get_retainer(*root)); });
  const auto is_same_file = [](const auto* left, const auto* right) { return left->inode_id == right->inode_id; };
  std::vector<std::span<const metadata::CollectionRoot* const>> files;
  for (const auto file : sorted_roots | std::views::chunk_by(is_same_file)) files.emplace_back(file);
  // A pool of its own: the node tasks of `pool_` would otherwise queue behind file tasks that last the whole mark.
  return ThreadPool("mark-file", kFileConcurrency).run_parallel(files.size(), kFileConcurrency, [&](size_t index) {
    return visitor(files[index].front()->inode_id, mark_file(files[index]));
  });
}

std::expected<MarkedKeys, MarkFailure> Marker::mark_keys(std::span<const metadata::CollectionRoot> roots,
                                                         const std::function<void(uint64_t)>& progress,
                                                         bool skips_lost_trees) {
  Mutex mutex;
  MarkedKeys marked;
  std::optional<MarkFailure> failure;
  std::set<metadata::InodeId> damaged_ids;
  size_t key_count = 0;
  std::vector<std::vector<format::ChunkKey>> keys_by_file;
  const auto add_file = [&](metadata::InodeId id, const std::expected<FileMark, MarkFailure>& mark) -> Status {
    if (!mark) {
      MutexLock lock(mutex);
      if (skips_lost_trees && is_loss(mark.error().error)) {
        if (!marked.loss || mark.error().retainer < marked.loss->retainer) marked.loss = mark.error();
        damaged_ids.insert(id);
        return {};
      }
      if (!failure) failure = mark.error();
      return std::unexpected(mark.error().error);
    }
    std::vector<format::ChunkKey> keys(mark->chunks.size());
    std::ranges::transform(mark->chunks, keys.begin(), &format::ChunkRef::key);
    const auto [filesystem_bytes, image_bytes, automatic_image_bytes] = mark->retained_bytes;
    MutexLock lock(mutex);
    marked.byte_count += filesystem_bytes + image_bytes + automatic_image_bytes;
    marked.image_bytes += image_bytes + automatic_image_bytes;
    marked.automatic_image_bytes += automatic_image_bytes;
    if (filesystem_bytes > 0) marked.files.push_back({id, filesystem_bytes});
    key_count += keys.size();
    keys_by_file.push_back(std::move(keys));
    if (progress) progress(marked.byte_count);
    return {};
  };
  if (!mark_files(roots, add_file)) return std::unexpected(failure.value());
  // Only the lost revisions of a file limit the sweep, and not those that were committed since.
  format::ChunkSet intact_chunks;
  for (const metadata::CollectionRoot& root : roots) {
    if (!damaged_ids.contains(root.inode_id)) continue;
    const auto chunks = mark_revisions({&root.head.revision, 1});
    if (chunks) {
      for (const format::ChunkRef& chunk : *chunks) intact_chunks.insert(chunk);
    } else if (is_loss(chunks.error())) {
      marked.min_upload_id = std::max(marked.min_upload_id, root.upload_id_limit);
    } else {
      return std::unexpected(MarkFailure{root.inode_id, chunks.error(), get_retainer(root)});
    }
  }
  if (!damaged_ids.empty()) std::ignore = add_file(0, FileMark{intact_chunks.take_chunks()});
  // Each file's keys are freed as they are copied, so the peak stays near one copy.
  marked.keys.reserve(key_count);
  for (; !keys_by_file.empty(); keys_by_file.pop_back()) {
    marked.keys.insert(marked.keys.end(), keys_by_file.back().begin(), keys_by_file.back().end());
  }
  return marked;
}

}  // namespace sparsefs::maintenance
