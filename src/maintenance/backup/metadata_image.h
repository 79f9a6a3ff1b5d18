#pragma once

#include <atomic>

#include "base/context_factory.h"
#include "format/chunk_set.h"
#include "format/extent_tree.h"
#include "metadata/backup/backup.h"
#include "metadata/backup/image_roots.h"
#include "metadata/collection_roots.h"
#include "store/chunk_store.h"

// Stores metadata keys as a file in the chunk store. docs/backup.md has the layout.
namespace sparsefs::maintenance {

// Streams keys into chunks, so its memory does not depend on their number. Not thread-safe.
class ImageWriter {
 public:
  ImageWriter(store::ChunkStore& store, format::UploadId upload_id, const ContextFactory& contexts,
              size_t max_page_size = format::kMaxChunkSize)
      : store_(store), upload_id_(upload_id), contexts_(contexts), max_page_size_(max_page_size) {}

  Status add_key(const etcd::Put& key);
  // Returns once the image is durable.
  Result<format::Revision> finish_image();
  // Whether the store has refused a chunk with kNoSpace.
  bool is_store_full() const { return is_store_full_; }

 private:
  Status store_page();
  Status put_chunk(const format::VerifiedBlocks& chunk);

  store::ChunkStore& store_;
  const format::UploadId upload_id_;
  const ContextFactory& contexts_;
  const size_t max_page_size_;
  std::vector<uint8_t> page_;
  std::vector<format::RangeEdit> stored_pages_;
  uint64_t size_ = 0;
  std::atomic<bool> is_store_full_ = false;  // Tree nodes are stored in parallel.
};

// Calls metadata::finish_image_root() for an image in `store`. A process that starts with another endpoint of the same
// S3 prefix rewrites the location record, so each change of that record is verified, until `context` expires.
Status publish_image(etcd::KeyValueStore& etcd, store::ChunkStore& store, const metadata::ImageRoot& root,
                     const metadata::UploadPin& pin, const CallContext& context);

// Fails with kUnsupported for a newer version, and otherwise with kCorrupt.
Status decode_image_page(ByteSpan page, const metadata::BackupKeyVisitor& visitor);

// Visits the keys in the order in which they were added.
Status read_image(store::ChunkStore& store, const format::Revision& image, const metadata::BackupKeyVisitor& visitor,
                  const ContextFactory& contexts);

// Appends to `roots` the image of `root`, and each revision that its keys reference, unless its root node is among
// `known_root_nodes`. Adds those nodes to the set. Does the same for each snapshot that a backup contains.
Status append_image_revisions(store::ChunkStore& store, const metadata::ImageRoot& root,
                              format::ChunkSet& known_root_nodes, std::vector<metadata::CollectionRoot>& roots,
                              const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
