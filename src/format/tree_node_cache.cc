#include "format/tree_node_cache.h"

#include "base/metrics.h"

namespace sparsefs::format {
namespace {

constexpr Duration kCancellationPollInterval{50};

uint64_t estimate_memory_bytes(const CachedTreeNode& node) {
  constexpr uint64_t kEntryOverhead = 256;
  return kEntryOverhead + node.extents.capacity() * sizeof(Extent) + node.children.capacity() * sizeof(Subtree);
}

}  // namespace

Result<TreeNodePointer> TreeNodeCache::load_root(const Revision& revision, const LoadContext& context) {
  TreeNodePointer node = TRY(load(*revision.root, context));
  TRY(check_root_summary(revision, node->summary));
  return node;
}

Result<TreeNodePointer> TreeNodeCache::load_child(const Subtree& child, const LoadContext& context) {
  TreeNodePointer node = TRY(load(child.node, context));
  TRY(check_child_summary(child, node->summary));
  return node;
}

Result<std::vector<TreeNodePointer>> TreeNodeCache::load_children(std::span<const Subtree> children,
                                                                  const LoadContext& context) {
  std::vector<TreeNodePointer> nodes(children.size());
  std::vector<size_t> missing_indexes;
  {
    MutexLock lock(mutex_);
    for (size_t index = 0; index < children.size(); ++index) {
      nodes[index] = find(children[index].node.key);
      if (!nodes[index]) missing_indexes.push_back(index);
    }
  }
  if (!missing_indexes.empty()) {
    TRY(pool_.run_parallel(missing_indexes.size(), kNodeConcurrency, [&](size_t missing_index) -> Status {
      const size_t index = missing_indexes[missing_index];
      nodes[index] = TRY(load(children[index].node, context));
      return {};
    }));
  }
  for (size_t index = 0; index < children.size(); ++index) {
    TRY(check_child_summary(children[index], nodes[index]->summary));
  }
  return nodes;
}

void TreeNodeCache::insert(const ChunkKey& key, TreeNodePointer node) {
  MutexLock lock(mutex_);
  if (find(key)) return;
  used_bytes_ += estimate_memory_bytes(*node);
  lru_list_.emplace_front(key, std::move(node));
  index_.emplace(key, lru_list_.begin());
  while (used_bytes_ > capacity_bytes_) {
    used_bytes_ -= estimate_memory_bytes(*lru_list_.back().second);
    index_.erase(lru_list_.back().first);
    lru_list_.pop_back();
  }
}

// A failure is not shared: it may come from the other caller's context, so the next waiter fetches for itself.
Result<TreeNodePointer> TreeNodeCache::load(const ChunkRef& chunk, const LoadContext& load_context) {
  const auto& [limit, load_timeout, on_load] = load_context;
  const CallContext context = load_timeout ? limit.with_timeout(*load_timeout) : limit;
  {
    MutexLock lock(mutex_);
    while (true) {
      if (TreeNodePointer node = find(chunk.key)) return node;
      if (keys_in_flight_.insert(chunk.key).second) break;
      if (context.is_expired()) {
        return make_error(context.stop_token.stop_requested() ? ErrorCode::kCancelled : ErrorCode::kUnavailable,
                          "tree node {} was not loaded before the call expired", format_chunk_key(chunk.key));
      }
      fetch_finished_.wait_until(mutex_, make_deadline(kCancellationPollInterval));
    }
  }
  Result<TreeNodePointer> node = fetch(chunk, context);
  if (node) insert(chunk.key, *node);
  if (node && on_load) on_load();
  MutexLock lock(mutex_);
  keys_in_flight_.erase(chunk.key);
  fetch_finished_.notify_all();
  return node;
}

Result<TreeNodePointer> TreeNodeCache::fetch(const ChunkRef& chunk, const CallContext& context) {
  static auto& loaded_bytes = get_counter("tree_loaded_bytes", "Bytes of extent tree nodes that missed the node cache");
  const Buffer bytes = TRY(loader_(chunk, context));
  loaded_bytes.Increment(bytes.size());
  return std::make_shared<const CachedTreeNode>(TRY(decode_node(bytes.span())));
}

TreeNodePointer TreeNodeCache::find(const ChunkKey& key) {
  const auto entry = index_.find(key);
  if (entry == index_.end()) return nullptr;
  lru_list_.splice(lru_list_.begin(), lru_list_, entry->second);
  return entry->second->second;
}

}  // namespace sparsefs::format
