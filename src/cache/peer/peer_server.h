#pragma once

#include "cache/block_cache.h"
#include "cache/peer/chunk_tracker.h"
#include "cache/peer/upload_limiter.h"
#include "net/http_server.h"

namespace sparsefs::cache {

// Answers other hosts' lookups, and sends them blocks that this host has or is fetching for itself. It never fetches on
// their behalf. Thread-safe.
class PeerServer {
 public:
  // `upload_bytes_per_second` of 0 is unlimited.
  static Result<std::unique_ptr<PeerServer>> start(const std::string& listen_address, const net::TlsOptions& tls,
                                                   uint64_t upload_bytes_per_second, BlockCache& cache);

  uint16_t get_port() const { return http_server_->get_port(); }
  ChunkTracker& get_tracker() { return tracker_; }
  uint64_t get_upload_count() const { return upload_count_; }
  size_t get_upload_backlog() { return limiter_.count_uploads(); }

 private:
  struct Upload;

  PeerServer(uint64_t upload_bytes_per_second, BlockCache& cache);
  void handle_request(const net::HttpRequest& request, net::HttpResponder respond, std::shared_ptr<Upload> upload);
  net::HttpResponse serve_blocks(const PeerRequest& request, Upload& upload);

  BlockCache& cache_;
  ChunkTracker tracker_;
  UploadLimiter limiter_;
  prometheus::Counter& sent_counter_;
  std::atomic<uint64_t> upload_count_ = 0;
  std::atomic<size_t> request_count_ = 0;  // In pool_.
  ThreadPool pool_;
  std::unique_ptr<net::HttpServer> http_server_;
};

}  // namespace sparsefs::cache
