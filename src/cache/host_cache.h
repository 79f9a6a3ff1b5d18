#pragma once

#include "cache/cache_options.h"
#include "cache/file_reader.h"
#include "cache/peer/peer_cache.h"

namespace sparsefs::cache {

// Everything between a revision and its bytes on one host: tree cache, block cache, read-ahead and peers.
class HostCache : public ChunkReader {
 public:
  // Keeps its data in unlinked files in `directory`, which exists and is private. The result must outlive the
  // readers that it opens.
  static Result<std::unique_ptr<HostCache>> create(const CacheOptions& options, const std::filesystem::path& directory,
                                                   const net::TlsOptions& tls, store::ChunkStore& store,
                                                   net::HttpClient& http, HostLister list_hosts);
  ~HostCache() override;

  std::unique_ptr<FileChunkReader> open_file(metadata::InodeId id) override;
  void add_written_chunk(const format::ChunkRef& chunk, const BufferList& data, uint64_t memory_size) override {
    services_.written_chunks.add_chunk(chunk, data, memory_size);
  }
  format::ExtentTrees& get_trees() { return trees_; }
  // Empty if the peer cache is off.
  std::string get_peer_address() const { return peers_ ? peers_->get_address() : std::string(); }

 private:
  HostCache(const CacheOptions& options, std::unique_ptr<DiskCache> disk, store::ChunkStore& store);
  Result<Buffer> load_node(const format::ChunkRef& chunk, const CallContext& context);

  store::ChunkStore& store_;
  BlockCache cache_;
  std::unique_ptr<PeerCache> peers_;  // Null if the peer cache is off.
  format::ExtentTrees trees_;
  const FileReaderServices services_;
  ThreadPool read_ahead_pool_;
};

}  // namespace sparsefs::cache
