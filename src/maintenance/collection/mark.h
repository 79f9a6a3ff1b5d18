#pragma once

#include <functional>
#include <map>

#include "base/context_factory.h"
#include "base/thread_pool.h"
#include "format/extent_tree.h"
#include "metadata/collection_roots.h"
#include "store/store_maintenance.h"

namespace sparsefs::maintenance {

// Tells a missing or damaged chunk from a failure to ask for it, such as an unreachable store.
inline bool is_loss(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt;
}

// Reads whole chunks from `store`, each within `io_timeout`.
format::TreeNodeLoader make_store_loader(store::ChunkStore& store, Duration io_timeout);

// Stores chunks under `upload_id`. The result refers to `store` and `contexts`.
format::TreeNodeWriter make_store_writer(store::ChunkStore& store, format::UploadId upload_id,
                                         const ContextFactory& contexts);

// What the head, the history and the pins of one file occupy, before redundancy.
struct FileUsage {
  metadata::InodeId inode_id = 0;
  uint64_t stored_bytes = 0;
};

// Which roots retain a chunk. The first one that applies counts.
enum class Retainer { kFilesystem, kImage, kAutomaticImage };

// The first file with a tree that could not be read.
struct MarkFailure {
  metadata::InodeId inode_id = 0;
  Error error;
  Retainer retainer = Retainer::kFilesystem;
};

// A chunk appears, and counts, once for each file that references it.
struct MarkedKeys {
  std::vector<format::ChunkKey> keys;
  uint64_t byte_count = 0;
  // The parts of `byte_count` that only images retain, and that only automatic images retain.
  uint64_t image_bytes = 0;
  uint64_t automatic_image_bytes = 0;
  std::vector<FileUsage> files;
  // If a tree is lost, `keys` lacks retained chunks, whose upload IDs are all below `min_upload_id`.
  std::optional<MarkFailure> loss;
  format::UploadId min_upload_id = 0;
};

struct FileMark {
  std::vector<format::ChunkRef> chunks;
  std::array<uint64_t, 3> retained_bytes{};  // By Retainer.
};

// Finds the chunks that revisions reference, tree nodes included. It caches no node, and reads a node once per call.
class Marker {
 public:
  // Receives the result for one file; an error that it returns ends the mark. Called from several threads at once.
  using FileVisitor = std::function<Status(metadata::InodeId, const std::expected<FileMark, MarkFailure>&)>;

  Marker(format::TreeNodeLoader loader, CallContext context);

  // Returns each chunk once. Fails if any node is unreadable or does not match its parent.
  Result<std::vector<format::ChunkRef>> mark_revisions(std::span<const format::Revision> revisions);
  // Marks the roots of each file together, since they share most of their chunks, and several files in parallel.
  Status mark_files(std::span<const metadata::CollectionRoot> roots, const FileVisitor& visitor);
  // Fails unless every tree is marked, or is lost and `skips_lost_trees`.
  // `progress` receives the byte count so far, from one thread at a time.
  std::expected<MarkedKeys, MarkFailure> mark_keys(std::span<const metadata::CollectionRoot> roots,
                                                   const std::function<void(uint64_t)>& progress = {},
                                                   bool skips_lost_trees = false);

 private:
  // `roots` are those of one file, sorted by Retainer.
  std::expected<FileMark, MarkFailure> mark_file(std::span<const metadata::CollectionRoot* const> roots);

  const format::TreeNodeLoader loader_;
  const CallContext context_;
  ThreadPool pool_;
};

}  // namespace sparsefs::maintenance
