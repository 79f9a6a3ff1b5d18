#pragma once

#include "cache/peer/peer_fetch.h"
#include "cache/peer/peer_server.h"
#include "cache/peer/tracker_client.h"

namespace sparsefs::cache {

// Exchanges blocks with other hosts. Before a fetch, a host asks the chunk's tracker whether an earlier host has or is
// fetching the same blocks, through whatever file. Any failure falls back to the store. At its destruction, no fetch
// from one of its sources may be running. Thread-safe.
class PeerCache {
 public:
  static Result<std::unique_ptr<PeerCache>> start(const PeerOptions& options, const net::TlsOptions& tls,
                                                  BlockCache& cache, store::ChunkStore& store, net::HttpClient& http,
                                                  HostLister list_hosts);

  const std::string& get_address() const { return server_->get_address(); }
  // Returns the source for the chunks of one open file. Does no I/O.
  std::shared_ptr<BlockSource> create_source();
  // Returns the source of the file that many hosts were most recently found to share, or null. It serves tree nodes,
  // whose file is unknown to the caller.
  std::shared_ptr<BlockSource> find_popular_source() EXCLUDES(mutex_);

 private:
  class FileSource;

  PeerCache(const PeerOptions& options, store::ChunkStore& store, net::HttpClient& http);

  const std::shared_ptr<DownloadWindow> downloads_;
  UploadPolicy uploads_;
  PeerClient client_;
  const PeerFetch::Services services_;
  std::unique_ptr<PeerServer> server_;
  std::optional<TrackerClient> trackers_;
  prometheus::Counter& lookup_counter_;
  prometheus::Counter& lookup_hit_counter_;
  prometheus::Counter& source_failure_counter_;
  std::atomic<Deadline> next_deferral_time_;
  Mutex mutex_;
  std::weak_ptr<BlockSource> popular_source_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::cache
