#pragma once

#include "base/thread_pool.h"
#include "store/cluster/membership.h"
#include "store/cluster/remote_verification.h"

namespace sparsefs::store_server {

// Verifies chunks for fsck, wherever they are stored, so that their bytes cross only the links of store nodes.
// Thread-safe.
class ChunkVerifier {
 public:
  ChunkVerifier(net::HttpClient& http, etcd::KeyValueStore& etcd) : http_(http), etcd_(etcd) {}

  // Returns 1 for each chunk that StoreMaintenance::verify() finds healthy within 45 s, and 0 for the others.
  std::vector<uint8_t> verify_chunks(const store::VerifyRequest& request, const store::PlacementMap& map,
                                     const std::stop_token& stop_token) EXCLUDES(mutex_);

 private:
  std::shared_ptr<store::StoreBackend> get_store(const store::PlacementMap& map, store::ErasureScheme scheme)
      EXCLUDES(mutex_);

  net::HttpClient& http_;
  etcd::KeyValueStore& etcd_;
  Mutex mutex_;
  std::shared_ptr<store::StoreBackend> store_ GUARDED_BY(mutex_);           // Opened by the first request.
  std::pair<uint64_t, store::ErasureScheme> store_key_ GUARDED_BY(mutex_);  // Its initial map version, and its scheme.
  ThreadPool pool_{"store-verify", store::kMaxVerifyChunkCount};
};

}  // namespace sparsefs::store_server
