#include "maintenance/recovery/salvage.h"

#include <map>

#include "maintenance/backup/metadata_image.h"
#include "maintenance/collection/mark.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::maintenance {
namespace {

constexpr size_t kCopyThreadCount = 16;
constexpr uint64_t kTreeCacheSize = 64 * kMiB;

// Returns the sorted keys of the chunks that `images` retain. What an unreadable image or tree hides counts as garbage.
Result<std::vector<format::ChunkKey>> list_retained_chunks(store::ChunkStore& store,
                                                           std::span<const metadata::ImageRoot> images,
                                                           const ContextFactory& contexts) {
  format::ChunkSet root_nodes;
  std::vector<metadata::CollectionRoot> roots;
  for (const metadata::ImageRoot& image : images) {
    const Status status = append_image_revisions(store, image, root_nodes, roots, contexts);
    if (!status && !is_loss(status.error())) return std::unexpected(status.error());
  }
  auto marked = Marker(make_store_loader(store, contexts.get_timeout()), contexts.make_pass_context())
                    .mark_keys(roots, {}, /*skips_lost_trees=*/true);
  if (!marked) return std::unexpected(marked.error().error);
  std::ranges::sort(marked->keys);
  return std::move(marked->keys);
}

class Salvage {
 public:
  Salvage(store::ChunkStore& store, std::vector<format::ChunkKey> retained_chunks, format::UploadId upload_id,
          const ContextFactory& contexts)
      : store_(store), retained_chunks_(std::move(retained_chunks)), upload_id_(upload_id), contexts_(contexts) {}

  Status rewrite_key(etcd::Put& key) {
    if (key.key.starts_with(metadata::keys::kImageRoots)) return rewrite_snapshot(key);
    if (!metadata::keys::is_head_or_history_entry(key.key)) return {};
    metadata::CommitRecord commit = TRY(metadata::decode_commit({key.key, key.value}));
    format::Revision& revision = commit.entry.head.revision;
    if (!revision.root || is_retained(revision.root->key)) return {};
    const format::ChunkKey root_key = revision.root->key;
    if (!copied_trees_.contains(root_key)) copied_trees_[root_key] = TRY(copy_tree(revision));
    const auto& [copy, is_complete] = copied_trees_[root_key];
    if (!is_complete) damaged_files_.insert(commit.inode_id);
    revision = {revision.size, copy.data_bytes, copy.extent_count, copy.root};
    key.value = metadata::encode_commit(commit);
    return {};
  }

  std::set<metadata::InodeId> take_damaged_files() { return std::move(damaged_files_); }

 private:
  struct CopiedTree {
    format::Revision revision;
    bool is_complete = false;
  };

  bool is_retained(const format::ChunkKey& key) const { return std::ranges::binary_search(retained_chunks_, key); }

  Status rewrite_snapshot(etcd::Put& key) {
    metadata::ImageRoot root = TRY(metadata::decode_image_root({key.key, key.value}));
    if (!root.image || !root.image->root || is_retained(root.image->root->key)) return {};
    ImageWriter writer(store_, upload_id_, contexts_);
    const auto add_key = [&](etcd::Put image_key) -> Status {
      TRY(rewrite_key(image_key));
      return writer.add_key(image_key);
    };
    if (const Status status = read_image(store_, *root.image, add_key, contexts_); !status) {
      if (!is_loss(status.error())) return std::unexpected(status.error());
      damaged_files_.insert(root.origin && !root.origin->path.empty() ? root.origin->path.back().id
                                                                      : metadata::kRootInodeId);
      return {};
    }
    root.image = TRY(writer.finish_image());
    key = metadata::make_image_root_put(root);
    return {};
  }

  Result<CopiedTree> copy_tree(const format::Revision& revision) {
    const CallContext context = contexts_.make_pass_context();
    const auto extents = trees_.find_extents(revision, {0, revision.size}, context);
    if (!extents && is_loss(extents.error())) return CopiedTree{revision};
    if (!extents) return std::unexpected(extents.error());
    TRY(copy_chunks(*extents));
    CopiedTree copy{.is_complete = true};
    std::vector<format::RangeEdit> edits;
    for (format::Extent extent : *extents) {
      if (const auto copied = is_copied_.find(extent.chunk.key); copied != is_copied_.end()) {
        copy.is_complete &= copied->second;
        if (copied->second) {
          extent.chunk.key.upload_id = upload_id_;
          extent.chunk.scheme_hint = {};
        }
      }
      edits.push_back({extent.range, extent.chunk, extent.chunk_offset});
    }
    const format::TreeNodeWriter writer = make_store_writer(store_, upload_id_, contexts_);
    copy.revision = TRY(trees_.compose({}, edits, revision.size, upload_id_, writer, context));
    return copy;
  }

  Status copy_chunks(std::span<const format::Extent> extents) {
    std::vector<std::pair<format::ChunkRef, bool*>> copies;
    for (const format::Extent& extent : extents) {
      if (is_retained(extent.chunk.key)) continue;
      const auto [entry, is_new] = is_copied_.try_emplace(extent.chunk.key, false);
      if (is_new) copies.emplace_back(extent.chunk.strip_encoding(), &entry->second);
    }
    return pool_.run_parallel(copies.size(), kCopyThreadCount, [&](size_t index) -> Status {
      const auto& [chunk, is_copied] = copies[index];
      auto blocks = store_.get(chunk, {0, chunk.length}, contexts_.make_context());
      if (!blocks && is_loss(blocks.error())) return {};
      TRY(store_.put(upload_id_, TRY(std::move(blocks)), contexts_.make_context()));
      *is_copied = true;
      return {};
    });
  }

  store::ChunkStore& store_;
  const std::vector<format::ChunkKey> retained_chunks_;
  const format::UploadId upload_id_;
  const ContextFactory& contexts_;
  format::ExtentTrees trees_{make_store_loader(store_, contexts_.get_timeout()), kTreeCacheSize};
  std::map<format::ChunkKey, bool> is_copied_;           // False for a chunk that is gone.
  std::map<format::ChunkKey, CopiedTree> copied_trees_;  // By the original's root node.
  std::set<metadata::InodeId> damaged_files_;
  ThreadPool pool_{"salvage", kCopyThreadCount};
};

}  // namespace

Result<std::set<metadata::InodeId>> salvage_keys(store::ChunkStore& store,
                                                 std::span<const metadata::ImageRoot> retained_images,
                                                 format::UploadId upload_id, std::vector<etcd::Put>& keys,
                                                 const ContextFactory& contexts) {
  Salvage salvage(store, TRY(list_retained_chunks(store, retained_images, contexts)), upload_id, contexts);
  for (etcd::Put& key : keys) TRY(salvage.rewrite_key(key));
  return salvage.take_damaged_files();
}

}  // namespace sparsefs::maintenance
