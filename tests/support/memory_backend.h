#pragma once

#include "overlay/options.h"
#include "support/faulty_chunk_store.h"
#include "support/memory_session.h"

namespace sparsefs {

// Everything below the overlay, in memory. It collects garbage after every commit and every new upload pin, so a chunk
// that the pin protocol does not protect is soon gone, and it fails the test if a root has lost one. Thread-safe.
class MemoryBackend : public cache::ChunkReader {
 public:
  using Bytes = std::vector<uint8_t>;

  MemoryBackend();

  overlay::OverlayServices get_services() { return {store, trees, *this, session}; }
  std::unique_ptr<cache::FileChunkReader> open_file(metadata::InodeId id) override;

  // Return the contents of every head, or every draft, that was ever committed to the inode, oldest first.
  std::vector<Bytes> get_history(metadata::InodeId id) EXCLUDES(history_mutex_);
  std::vector<Bytes> get_drafts(metadata::InodeId id) EXCLUDES(history_mutex_);
  Result<Bytes> read_revision(const format::Revision& revision);
  void collect_garbage() EXCLUDES(collection_mutex_);

  FaultyChunkStore store;
  MemorySession session;
  format::ExtentTrees trees;  // With a small fan-out, so that few extents make a deep tree.

 private:
  void record_commit(metadata::InodeId id, const metadata::CommitRequest& request) EXCLUDES(history_mutex_);
  void mark_tree(const format::ChunkRef& node, std::set<format::ChunkKey>& marked_nodes,
                 std::vector<format::ChunkKey>& marked_keys) const;

  Mutex collection_mutex_;  // A second collector could delete nodes that the first has yet to mark.
  Mutex history_mutex_;
  std::map<metadata::InodeId, std::vector<Bytes>> histories_ GUARDED_BY(history_mutex_);
  std::map<metadata::InodeId, std::vector<Bytes>> drafts_ GUARDED_BY(history_mutex_);
};

}  // namespace sparsefs
