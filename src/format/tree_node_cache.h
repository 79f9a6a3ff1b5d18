#pragma once

#include <list>
#include <unordered_map>
#include <unordered_set>

#include "base/thread_pool.h"
#include "format/extent_tree.h"
#include "format/load_context.h"
#include "format/tree_node.h"

namespace sparsefs::format {

struct CachedTreeNode : TreeNode {
  explicit CachedTreeNode(TreeNode node) : TreeNode(std::move(node)), summary(summarize_node(*this)) {}

  const SubtreeSummary summary;
};
using TreeNodePointer = std::shared_ptr<const CachedTreeNode>;

// Requests in flight for one batch of nodes.
inline constexpr size_t kNodeConcurrency = 128;
// Nodes that one traversal holds at a level, outside the cache's budget.
inline constexpr size_t kNodeBatchSize = 256;

// A single-flight LRU cache of decoded nodes. Every returned node matches its parent's summary. Thread-safe.
class TreeNodeCache {
 public:
  TreeNodeCache(TreeNodeLoader loader, uint64_t capacity_bytes, ThreadPool& pool)
      : loader_(std::move(loader)), capacity_bytes_(capacity_bytes), pool_(pool) {}

  // `revision` must have a root.
  Result<TreeNodePointer> load_root(const Revision& revision, const LoadContext& context) EXCLUDES(mutex_);
  Result<TreeNodePointer> load_child(const Subtree& child, const LoadContext& context) EXCLUDES(mutex_);
  // Fetches the missing nodes in parallel.
  Result<std::vector<TreeNodePointer>> load_children(std::span<const Subtree> children, const LoadContext& context)
      EXCLUDES(mutex_);
  void insert(const ChunkKey& key, TreeNodePointer node) EXCLUDES(mutex_);

 private:
  using LruList = std::list<std::pair<ChunkKey, TreeNodePointer>>;

  Result<TreeNodePointer> load(const ChunkRef& chunk, const LoadContext& context) EXCLUDES(mutex_);
  Result<TreeNodePointer> fetch(const ChunkRef& chunk, const CallContext& context) EXCLUDES(mutex_);
  TreeNodePointer find(const ChunkKey& key) REQUIRES(mutex_);

  const TreeNodeLoader loader_;
  const uint64_t capacity_bytes_;
  ThreadPool& pool_;
  Mutex mutex_;
  ConditionVariable fetch_finished_;
  LruList lru_list_ GUARDED_BY(mutex_);  // Most recently used first.
  std::unordered_map<ChunkKey, LruList::iterator> index_ GUARDED_BY(mutex_);
  std::unordered_set<ChunkKey> keys_in_flight_ GUARDED_BY(mutex_);
  uint64_t used_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::format
