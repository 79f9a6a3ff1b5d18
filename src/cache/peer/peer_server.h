#pragma once

#include "cache/block_cache.h"
#include "cache/peer/chunk_tracker.h"
#include "cache/peer/download_window.h"
#include "cache/peer/upload_policy.h"
#include "net/http_server.h"

namespace sparsefs::cache {

// Answers other hosts' lookups, and sends them blocks that this host has, including those of its running fetches. It
// never fetches on their behalf. Thread-safe.
class PeerServer {
 public:
  static Result<std::unique_ptr<PeerServer>> start(const PeerOptions& options, const net::TlsOptions& tls,
                                                   BlockCache& cache, UploadPolicy& uploads, DownloadWindow& downloads);

  // Where other hosts reach this one.
  const std::string& get_address() const { return address_; }
  ChunkTracker& get_tracker() { return tracker_; }
  // How many requests for blocks it has received.
  uint64_t get_request_count() const { return request_count_; }

 private:
  struct Reservation;

  PeerServer(BlockCache& cache, UploadPolicy& uploads, DownloadWindow& downloads);
  void handle_request(const net::HttpRequest& request, net::HttpResponder respond,
                      std::shared_ptr<Reservation> reservation);
  net::HttpResponse serve_blocks(const BlockRequest& request, Reservation& reservation);
  bool is_serving(const BlockRequest& request);

  BlockCache& cache_;
  UploadPolicy& uploads_;
  DownloadWindow& downloads_;
  std::string address_;
  std::atomic<bool> is_started_ = false;  // `address_` is set.
  ChunkTracker tracker_{get_system_clock()};
  prometheus::Counter& sent_counter_;
  prometheus::Counter& refusal_counter_;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<size_t> running_count_ = 0;     // In pool_.
  std::atomic<uint64_t> response_bytes_ = 0;  // Of the responses that are being sent.
  ThreadPool pool_;
  std::unique_ptr<net::HttpServer> http_server_;
};

}  // namespace sparsefs::cache
