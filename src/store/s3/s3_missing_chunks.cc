#include "store/s3/s3_missing_chunks.h"

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "format/chunk_set.h"
#include "format/tree_node.h"
#include "net/retry.h"
#include "store/s3/s3_object.h"

namespace sparsefs::store {
namespace {

constexpr size_t kThreadCount = 16;
constexpr size_t kShardCount = 256;  // The values of the hash digits before the slash of a key.
constexpr size_t kMaxMissingKeyCount = 4096;

class MissingChunkSearch {
 public:
  MissingChunkSearch(S3Bucket& bucket, const ContextFactory& contexts) : bucket_(bucket), contexts_(contexts) {}

  Result<std::set<format::ChunkKey>> find_chunks(std::span<const format::Revision> revisions) EXCLUDES(mutex_) {
    TRY(pool_.run_parallel(kShardCount, kThreadCount, [&](size_t shard) { return list_shard(shard); }));
    for (const format::Revision& revision : revisions) {
      if (revision.root) add_node(*revision.root);
    }
    for (std::vector<format::ChunkRef> level; !(level = take_next_level()).empty();) {
      TRY(pool_.run_parallel(level.size(), kThreadCount, [&](size_t index) { return visit_node(level[index]); }));
    }
    const MutexLock lock(mutex_);
    return std::move(missing_keys_);
  }

 private:
  Status list_shard(size_t shard) {
    const std::string key_prefix = std::format("{}{:02x}/", kChunkKeyPrefix, shard);
    std::string continuation_token;
    do {
      const CallContext context = contexts_.make_context();
      const ObjectPage page = TRY(net::retry_while_unavailable(
          context, [&] { return bucket_.list_objects(key_prefix, continuation_token, context); }));
      for (const ObjectPage::Object& object : page.objects) {
        const std::optional<format::ChunkKey> key = parse_object_key(object.key);
        if (key) fingerprints_[shard].push_back(std::hash<format::ChunkKey>()(*key));
      }
      continuation_token = page.continuation_token;
    } while (!continuation_token.empty());
    std::ranges::sort(fingerprints_[shard]);
    return {};
  }

  Result<format::TreeNode> read_node(const format::ChunkRef& chunk) {
    const CallContext context = contexts_.make_context();
    const ByteRange range{0, chunk.length};
    const Buffer bytes = TRY(net::retry_while_unavailable(context, [&] {
      return bucket_.get_object(format_object_key(chunk.key), compute_object_range(chunk.length, range), context);
    }));
    const format::VerifiedBlocks blocks = TRY(decode_object_range(chunk, range, bytes));
    return format::decode_node(blocks.data().span());
  }

  Status visit_node(const format::ChunkRef& chunk) EXCLUDES(mutex_) {
    const Result<format::TreeNode> node = read_node(chunk);
    if (has_error_code(node, ErrorCode::kNotFound) || has_error_code(node, ErrorCode::kCorrupt)) {
      add_missing_key(chunk.key);
      return {};
    }
    if (!node) return std::unexpected(node.error());
    for (const format::Subtree& child : node->children) add_node(child.node);
    for (const format::Extent& extent : node->extents) {
      const format::ChunkKey& key = extent.chunk.key;
      if (!std::ranges::binary_search(fingerprints_[key.id.bytes[0]], std::hash<format::ChunkKey>()(key))) {
        add_missing_key(key);
      }
    }
    return {};
  }

  void add_node(const format::ChunkRef& chunk) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (known_nodes_.insert(chunk).second) next_level_.push_back(chunk);
  }

  std::vector<format::ChunkRef> take_next_level() EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return std::exchange(next_level_, {});
  }

  // Keeps the lowest keys, so that two searches of the same objects agree.
  void add_missing_key(const format::ChunkKey& key) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    missing_keys_.insert(key);
    if (missing_keys_.size() > kMaxMissingKeyCount) missing_keys_.erase(std::prev(missing_keys_.end()));
  }

  S3Bucket& bucket_;
  const ContextFactory& contexts_;
  std::array<std::vector<size_t>, kShardCount> fingerprints_;  // Of the listed keys, sorted.
  Mutex mutex_;
  format::ChunkSet known_nodes_ GUARDED_BY(mutex_);
  std::vector<format::ChunkRef> next_level_ GUARDED_BY(mutex_);
  std::set<format::ChunkKey> missing_keys_ GUARDED_BY(mutex_);
  ThreadPool pool_{"s3-search", kThreadCount};
};

}  // namespace

Result<std::set<format::ChunkKey>> find_missing_chunks(S3Bucket& bucket, std::span<const format::Revision> revisions,
                                                       const ContextFactory& contexts) {
  return MissingChunkSearch(bucket, contexts).find_chunks(revisions);
}

}  // namespace sparsefs::store
