#include "store_server/chunk_verifier.h"

#include "base/metrics.h"
#include "store/cluster/cluster_store.h"

namespace sparsefs::store_server {
namespace {

constexpr Duration kVerifyTimeout = std::chrono::seconds(45);

}  // namespace

std::shared_ptr<store::StoreBackend> ChunkVerifier::get_store(const store::PlacementMap& map,
                                                              store::ErasureScheme scheme) {
  MutexLock lock(mutex_);
  const std::pair key(map.version(), scheme);
  if (std::exchange(store_key_, key) != key || !store_)
    store_ = std::make_shared<store::ClusterStore>(http_, etcd_, map, scheme);
  return store_;
}

std::vector<uint8_t> ChunkVerifier::verify_chunks(const store::VerifyRequest& request, const store::PlacementMap& map,
                                                  const std::stop_token& stop_token) {
  static auto& verified_bytes =
      get_counter("node_verified_bytes", "Bytes of the chunks that the node verified for fsck");
  const std::shared_ptr<store::StoreBackend> backend = get_store(map, request.scheme);
  const CallContext context{make_deadline(kVerifyTimeout), Priority::kMaintenance, stop_token};
  std::vector<uint8_t> is_healthy(request.chunks.size());
  std::ignore = pool_.run_parallel(request.chunks.size(), store::kMaxVerifyChunkCount, [&](size_t index) {
    const Result<store::ChunkHealth> health = backend->verify(request.chunks[index], context);
    is_healthy[index] = health && health->is_healthy();
    if (is_healthy[index]) verified_bytes.Increment(request.chunks[index].length);
    return Status();
  });
  return is_healthy;
}

}  // namespace sparsefs::store_server
