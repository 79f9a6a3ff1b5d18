#include "maintenance/mark.h"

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
  Traversal(const format::TreeNodeLoader& loader, const CallContext& context) : loader_(loader), context_(context) {}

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

  std::vector<format::ChunkRef> take_chunks() EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    return chunks_.take_chunks();
  }

 private:
  Result<format::SubtreeSummary> visit_node(const format::ChunkRef& chunk) EXCLUDES(mutex_) {
    static auto& read_bytes = get_counter("mark_read_bytes", "Bytes of tree nodes that marks have read");
    const format::TreeNode node = TRY(format::decode_node(TRY(loader_(chunk, context_)).span()));
    read_bytes.Increment(chunk.length);
    const format::SubtreeSummary summary = format::summarize_node(node);

    MutexLock lock(mutex_);
    chunks_.insert(chunk);
    for (const format::Extent& extent : node.extents) chunks_.insert(extent.chunk);
    for (const format::Subtree& child : node.children) {
      if (scheduled_nodes_.insert(child.node.key).second) next_level_.push_back(child);
    }
    return summary;
  }

  const format::TreeNodeLoader& loader_;
  const CallContext& context_;
  Mutex mutex_;
  // Separate from `chunks_`: file data can equal a node byte for byte, and the node must still be traversed.
  std::unordered_set<format::ChunkKey> scheduled_nodes_ GUARDED_BY(mutex_);
  std::vector<format::Subtree> next_level_ GUARDED_BY(mutex_);
  format::ChunkSet chunks_ GUARDED_BY(mutex_);
};

}  // namespace

format::TreeNodeLoader make_store_loader(store::ChunkStore& store, Duration io_timeout) {
  return [&store, io_timeout](const format::ChunkRef& chunk, const CallContext& context) -> Result<Buffer> {
    return TRY(store.get(chunk, {0, chunk.length}, context.with_timeout(io_timeout))).data();
  };
}

Marker::Marker(format::TreeNodeLoader loader, CallContext context)
    : loader_(std::move(loader)), context_(std::move(context)), pool_("mark", kThreadCount) {}

Result<std::vector<format::ChunkRef>> Marker::mark_revisions(std::span<const format::Revision> revisions) {
  Traversal traversal(loader_, context_);
  TRY(pool_.run_parallel(revisions.size(), kThreadCount,
                         [&](size_t index) { return traversal.visit_root(revisions[index]); }));
  for (auto level = traversal.take_next_level(); !level.empty(); level = traversal.take_next_level()) {
    TRY(pool_.run_parallel(level.size(), kThreadCount,
                           [&](size_t index) { return traversal.visit_child(level[index]); }));
  }
  return traversal.take_chunks();
}

Status Marker::mark_files(std::span<const metadata::CollectionRoot> roots, const FileVisitor& visitor) {
  std::map<metadata::InodeId, std::map<format::ChunkRef, format::Revision>> revisions_by_inode;
  for (const metadata::CollectionRoot& root : roots) {
    const format::Revision& revision = root.head.revision;
    if (revision.root) revisions_by_inode[root.inode_id].emplace(*revision.root, revision);
  }
  std::vector<metadata::InodeId> inode_ids;
  inode_ids.reserve(revisions_by_inode.size());
  for (const auto& entry : revisions_by_inode) inode_ids.push_back(entry.first);
  // A pool of its own: the node tasks of `pool_` would otherwise queue behind file tasks that last the whole mark.
  return ThreadPool("mark-file", kFileConcurrency).run_parallel(inode_ids.size(), kFileConcurrency, [&](size_t index) {
    std::vector<format::Revision> revisions;
    for (const auto& entry : revisions_by_inode.at(inode_ids[index])) revisions.push_back(entry.second);
    return visitor(inode_ids[index], mark_revisions(revisions));
  });
}

std::expected<MarkedKeys, MarkFailure> Marker::mark_keys(std::span<const metadata::CollectionRoot> roots,
                                                         const std::function<void(uint64_t)>& progress) {
  Mutex mutex;
  MarkedKeys marked;
  std::optional<MarkFailure> failure;
  size_t key_count = 0;
  std::vector<std::vector<format::ChunkKey>> keys_by_file;
  const Status status =
      mark_files(roots, [&](metadata::InodeId id, const Result<std::vector<format::ChunkRef>>& chunks) -> Status {
        if (!chunks) {
          MutexLock lock(mutex);
          if (!failure) failure = {id, chunks.error()};
          return std::unexpected(chunks.error());
        }
        std::vector<format::ChunkKey> keys(chunks->size());
        std::ranges::transform(*chunks, keys.begin(), &format::ChunkRef::key);
        MutexLock lock(mutex);
        for (const format::ChunkRef& chunk : *chunks) marked.byte_count += chunk.length;
        key_count += keys.size();
        keys_by_file.push_back(std::move(keys));
        if (progress) progress(marked.byte_count);
        return {};
      });
  if (!status) return std::unexpected(failure.value());
  // Each file's keys are freed as they are copied, so the peak stays near one copy.
  marked.keys.reserve(key_count);
  for (; !keys_by_file.empty(); keys_by_file.pop_back()) {
    marked.keys.insert(marked.keys.end(), keys_by_file.back().begin(), keys_by_file.back().end());
  }
  return marked;
}

}  // namespace sparsefs::maintenance
