#pragma once

#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/connection_warmer.h"
#include "store/cluster/erasure_code.h"
#include "store/cluster/repair_coordinator.h"
#include "store/cluster/space_survey.h"
#include "store/cluster/sweep_dispatcher.h"
#include "store/policy/scheme_predictor.h"
#include "store/transfer_window.h"

namespace sparsefs::store {

// The StoreBackend on a cluster of store nodes.
class ClusterStore final : public StoreBackend {
 public:
  // New chunks are written with `scheme`; chunks of any scheme can be read. `source` is that of PlacementCache.
  ClusterStore(net::HttpClient& http, etcd::KeyValueStore& etcd, PlacementMap map, ErasureScheme scheme,
               PlacementSource source = {});

  // For a client that is idle between bursts of requests. Call it before any other method.
  void keep_connections_open() { connection_warmer_.emplace(client_); }
  // Lets puts take the space that nodes refuse to hosts. For the metadata log and its recovery.
  void use_reserve() { uses_reserve_ = true; }
  // Gives later puts at least this many parity fragments, whatever the scheme of the constructor.
  void set_min_parity_count(uint8_t count) { min_parity_count_ = count; }

  Status put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) override;
  std::unique_ptr<PreparedChunk> prepare_chunk(const BufferList& data) override;
  Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                     const CallContext& context) override;
  bool is_stored(const format::ChunkRef& chunk, const CallContext& context) override;
  bool has_put_backlog() const override { return put_window_.has_backlog(); }
  bool is_uploading() const override { return put_window_.is_active(); }
  std::optional<uint64_t> get_parity_count() const override { return write_scheme_.parity_fragments; }
  Result<StoreUsage> get_usage(const CallContext& context) override;
  Result<SweepResult> sweep(const SweepRequest& request, const CallContext& context) override;
  Result<ChunkHealth> verify(const format::ChunkRef& chunk, const CallContext& context) override;
  std::vector<format::ChunkRef> find_suspect_chunks(std::span<const format::ChunkRef> chunks,
                                                    const VerifyProgress& progress,
                                                    const CallContext& context) override;
  Result<RepairResult> repair(const RepairOptions& options, const CallContext& context) override;

 private:
  class PreparedFragments;

  Status put_fragments(const format::ChunkKey& key, EncodedChunk& chunk, bool requires_full_redundancy,
                       const CallContext& context);
  // Sets layout.scheme to the scheme that the chunk was found with.
  Result<format::VerifiedBlocks> read_chunk(ChunkLayout& layout, ByteRange range, int max_round_count,
                                            const CallContext& context);
  Result<format::VerifiedBlocks> read_blocks(ChunkLayout& layout, ByteRange range, int max_round_count,
                                             const CallContext& context);
  // Runs `transfer` on a new RequestGroup, within `window`.
  Status run_round(TransferWindow& window, uint64_t size, int round, const CallContext& context,
                   const std::function<Status(RequestGroup&)>& transfer);

  const ErasureScheme write_scheme_;
  std::atomic<bool> uses_reserve_ = false;
  std::atomic<uint8_t> min_parity_count_ = 0;
  SchemePredictor scheme_predictor_;
  PlacementCache placement_;
  NodeClient client_;
  SpaceSurvey space_survey_{client_, write_scheme_};
  SweepDispatcher sweep_dispatcher_;
  RepairCoordinator repair_coordinator_;
  TransferWindow put_window_{"put", WindowPolicy::kMinPutCount};
  TransferWindow get_window_{"get", WindowPolicy::kMinGetCount};
  std::optional<ConnectionWarmer> connection_warmer_;
};

}  // namespace sparsefs::store
