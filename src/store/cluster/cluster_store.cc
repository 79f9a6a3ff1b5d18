#include "store/cluster/cluster_store.h"

#include "net/retry.h"
#include "store/cluster/chunk_check.h"
#include "store/cluster/chunk_get.h"
#include "store/cluster/chunk_put.h"
#include "store/cluster/remote_verification.h"
#include "store/policy/put_policy.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

// Replies announce new versions, so polling only covers a client that is idle.
constexpr Duration kPlacementPollInterval = 60s;
constexpr int kVerifyRoundCount = 3;  // Verification reports an outage instead of waiting for its end.
constexpr int kMaxHashMismatches = 2 * (kMaxDataFragments + kMaxParityFragments);

// The slowest put of a flush waits for nearly the whole limit after an outage.
net::Backoff make_round_backoff() { return {10ms, 640ms}; }

std::unexpected<Error> make_expiry_error(const CallContext& context, std::string_view message) {
  return make_error(context.stop_token.stop_requested() ? ErrorCode::kCancelled : ErrorCode::kUnavailable, "{}",
                    message);
}

}  // namespace

ClusterStore::ClusterStore(net::HttpClient& http, etcd::KeyValueStore& etcd, PlacementMap map, ErasureScheme scheme,
                           PlacementSource source)
    : write_scheme_(scheme),
      scheme_predictor_(scheme),
      placement_(etcd, std::move(map), kPlacementPollInterval, std::move(source)),
      client_(http, placement_),
      sweep_dispatcher_(client_, etcd),
      repair_coordinator_(client_, etcd, scheme) {}

Status ClusterStore::run_round(TransferWindow& window, uint64_t size, int round, const CallContext& context,
                               const std::function<Status(RequestGroup&)>& transfer) {
  const SteadyClock::time_point arrival_time = SteadyClock::now();
  if (!window.acquire(size, context))
    return make_error(ErrorCode::kUnavailable, "timed out behind other store requests");
  RequestGroup group(client_, placement_.get_map(), context, round, client_.try_acquire_caller_loop());
  const SteadyClock::time_point start = SteadyClock::now();
  Status status = transfer(group);
  group.trace_put(start - arrival_time);
  // In an overloaded fleet, the queues are at a minority of the nodes, so a typical fragment's latency misses them.
  window.release(size, status ? SteadyClock::now() - start : 0s,
                 WindowPolicy::compute_target_latency(group.policy().compute_round_trip_time()));
  if (!status) placement_.request_refresh();
  return status;
}

class ClusterStore::PreparedFragments final : public PreparedChunk {
 public:
  PreparedFragments(ClusterStore& store, EncodedChunk chunk)
      : store_(store),
        chunk_(std::move(chunk)),
        id_(format::compute_chunk_id(chunk_.data.size(), chunk_.block_hashes)) {}

  const Hash& get_id() const override { return id_; }
  Status put(format::UploadId upload_id, const CallContext& context) override {
    return store_.put_fragments({upload_id, id_}, chunk_, requires_full_redundancy_, context);
  }
  void require_full_redundancy() override { requires_full_redundancy_ = true; }
  format::SchemeHint get_scheme_hint() const override {
    return {chunk_.scheme.data_fragments, chunk_.scheme.parity_fragments};
  }

 private:
  ClusterStore& store_;
  EncodedChunk chunk_;
  const Hash id_;
  bool requires_full_redundancy_ = false;
};

std::unique_ptr<PreparedChunk> ClusterStore::prepare_chunk(const BufferList& data) {
  CHECK(data.size() > 0 && data.size() <= format::kMaxChunkSize);
  // The put encodes the chunk again if it finds fewer usable nodes.
  const ChunkLayout layout{{{}, static_cast<uint32_t>(data.size())}, write_scheme_};
  EncodedChunk chunk{data};
  chunk.encode_fragments(select_write_scheme(layout, placement_.get_map()->count_active_nodes()));
  return std::make_unique<PreparedFragments>(*this, std::move(chunk));
}

Status ClusterStore::put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) {
  CHECK(chunk.offset() == 0);
  EncodedChunk encoded{BufferList(chunk.data()), chunk.block_hashes()};
  return put_fragments({upload_id, chunk.chunk_id()}, encoded, /*requires_full_redundancy=*/false, context);
}

Status ClusterStore::put_fragments(const format::ChunkKey& key, EncodedChunk& chunk, bool requires_full_redundancy,
                                   const CallContext& context) {
  const ScopedTimer timer(get_store_metrics().put_seconds);
  const ErasureScheme scheme{write_scheme_.data_fragments,
                             std::max(write_scheme_.parity_fragments, min_parity_count_.load())};
  const ChunkLayout layout{{key, static_cast<uint32_t>(chunk.data.size())}, scheme};
  if (placement_.get_map()->count_active_nodes() < layout.count_fragments()) {
    // The cluster may still be starting. If the refresh fails, the cached map is the best there is.
    std::ignore = placement_.refresh(1s, context.with_timeout(500ms));
  }
  const uint64_t size = layout.chunk.length + layout.scheme.parity_fragments * layout.get_payload_size(0);
  std::optional<ChunkPut>
      put;  // Created inside the window, which bounds the memory of parity that is not computed yet.
  net::Backoff backoff = make_round_backoff();
  bool excludes_full_nodes = !uses_reserve_ && space_survey_.was_uneven(context);
  for (int round = 0;; ++round) {
    bool is_fully_redundant = false;
    Status status = run_round(put_window_, size, round, context, [&](RequestGroup& group) -> Status {
      if (!put) put.emplace(client_, client_.clock(), layout, chunk);
      if (uses_reserve_) put->use_reserve();
      if (excludes_full_nodes) put->exclude_full_nodes();
      TRY(put->run_round(group));
      is_fully_redundant = requires_full_redundancy && put->is_fully_redundant();
      return {};
    });
    if (status && requires_full_redundancy && !is_fully_redundant) {
      return make_error(ErrorCode::kUnavailable, "too few store nodes or racks are usable for full redundancy");
    }
    if (has_error_code(status, ErrorCode::kNoSpace) && !excludes_full_nodes && layout.count_data_fragments() > 1) {
      excludes_full_nodes = space_survey_.is_uneven(context);
      if (excludes_full_nodes) continue;
    }
    if (!has_error_code(status, ErrorCode::kUnavailable)) return status;
    if (!backoff.wait(context)) return make_expiry_error(context, status.error().message);
  }
}

Result<format::VerifiedBlocks> ClusterStore::get(const format::ChunkRef& chunk, ByteRange range,
                                                 const CallContext& context) {
  const ScopedTimer timer(get_store_metrics().get_seconds);
  ChunkLayout layout{chunk, scheme_predictor_.predict_scheme(chunk)};
  return read_chunk(layout, range, INT_MAX, context);
}

Result<format::VerifiedBlocks> ClusterStore::read_chunk(ChunkLayout& layout, ByteRange range, int max_round_count,
                                                        const CallContext& context) {
  const uint32_t length = layout.chunk.length;
  if (length == 0 || length > format::kMaxChunkSize || range.length == 0 || range.offset >= length) {
    return make_error(ErrorCode::kInvalidArgument, "invalid range {}+{} of a {}-byte chunk", range.offset, range.length,
                      length);
  }
  return read_with_block_fallback(layout.chunk, format::align_to_blocks(range, length), [&](ByteRange blocks) {
    return read_blocks(layout, blocks, max_round_count, context);
  });
}

Result<format::VerifiedBlocks> ClusterStore::read_blocks(ChunkLayout& layout, ByteRange range, int max_round_count,
                                                         const CallContext& context) {
  std::optional<format::VerifiedBlocks> blocks;
  std::vector<NodeIndex> mismatch_nodes;
  int mismatch_count = 0;
  bool is_loss_suspected = false;
  net::Backoff backoff = make_round_backoff();
  for (int round = 0;; ++round) {
    const NodeIndex excluded_node =
        mismatch_nodes.empty() ? kNoNode : mismatch_nodes[mismatch_count % mismatch_nodes.size()];
    Status status = run_round(get_window_, range.length, round, context, [&](RequestGroup& group) -> Status {
      TransferWindow::Progress progress(get_window_, range.length);
      ChunkGet get(client_.health(), group, layout, range);
      get.set_progress_callback([&](uint64_t byte_count) { progress.add_received_bytes(byte_count); });
      auto result = get.run(excluded_node);
      layout.scheme = get.scheme();
      mismatch_nodes = get.mismatch_nodes();
      blocks = TRY(std::move(result));
      return {};
    });
    if (status) {
      scheme_predictor_.record_layout(layout);
      return *std::move(blocks);
    }
    if (!mismatch_nodes.empty() || excluded_node != kNoNode) {
      if (++mismatch_count > kMaxHashMismatches) return std::unexpected(status.error());
      if (!context.is_expired()) continue;
    } else if (status.error().code != ErrorCode::kUnavailable) {
      // A stale map, or a fragment that moved between the replies of two nodes, also looks like a loss.
      if (is_loss_suspected) return std::unexpected(status.error());
      status = placement_.refresh(0ms, context);
      is_loss_suspected = status.has_value();
      if (is_loss_suspected) continue;
    }
    if (round + 1 >= max_round_count || !backoff.wait(context))
      return make_expiry_error(context, status.error().message);
  }
}

// A chunk that is not on its candidates counts as absent, which costs its caller one put.
bool ClusterStore::is_stored(const format::ChunkRef& chunk, const CallContext& context) {
  const auto map = placement_.get_map();
  const ChunkLayout layout{chunk, std::max(write_scheme_, scheme_predictor_.predict_scheme(chunk))};
  std::vector<NodeIndex> nodes = map->place_chunk(chunk.key.id, layout.count_fragments()).list_candidates();
  std::erase_if(nodes, [&](NodeIndex node) { return client_.health().get_condition(node).is_unresponsive; });
  return check_redundancy(client_, map, chunk, write_scheme_.parity_fragments, nodes, context).has_value();
}

Result<StoreUsage> ClusterStore::get_usage(const CallContext& context) {
  StoreUsage usage;
  for (const auto& [member, status] : query_node_statuses(client_, placement_.get_map(), context)) {
    if (!status || member.state != ServerState::kActive) continue;
    usage.capacity_bytes += status->capacity_bytes;
    usage.available_bytes += status->available_bytes;
  }
  if (usage.capacity_bytes == 0) {
    placement_.request_refresh();
    return make_expiry_error(context, "no active store node is reachable");
  }
  const uint64_t fragment_count = write_scheme_.data_fragments + write_scheme_.parity_fragments;
  return StoreUsage{usage.capacity_bytes / fragment_count * write_scheme_.data_fragments,
                    usage.available_bytes / fragment_count * write_scheme_.data_fragments};
}

Result<SweepResult> ClusterStore::sweep(const SweepRequest& request, const CallContext& context) {
  return sweep_dispatcher_.sweep_nodes(request, context);
}

Result<ChunkHealth> ClusterStore::verify(const format::ChunkRef& chunk, const CallContext& context) {
  ChunkLayout layout{chunk, scheme_predictor_.predict_scheme(chunk)};
  const auto blocks = read_chunk(layout, {0, chunk.length}, kVerifyRoundCount, context);
  if (!blocks && context.is_expired()) return std::unexpected(blocks.error());
  if (!blocks) return ChunkHealth{false, false, blocks.error().message};

  const std::vector<NodeIndex> candidates =
      placement_.get_map()->place_chunk(chunk.key.id, layout.count_fragments()).list_candidates();
  const size_t parity_count = write_scheme_.parity_fragments;
  auto redundancy = check_redundancy(client_, placement_.get_map(), chunk, parity_count, candidates, context);
  // The second search of all nodes covers a fragment that moved during the first.
  for (int search = 0; search < 2 && !redundancy; ++search) {
    std::ignore = placement_.refresh(1s, context);  // A stale map can only understate the redundancy.
    const auto map = placement_.get_map();
    redundancy = check_redundancy(client_, map, chunk, parity_count, map->list_serving_nodes(), context);
  }
  if (!redundancy && context.is_expired()) return make_expiry_error(context, redundancy.error());
  return ChunkHealth{true, redundancy.has_value(), redundancy.error_or("")};
}

std::vector<format::ChunkRef> ClusterStore::find_suspect_chunks(std::span<const format::ChunkRef> chunks,
                                                                const VerifyProgress& progress,
                                                                const CallContext& context) {
  return verify_on_nodes(client_, write_scheme_, chunks, progress, context);
}

Result<RepairResult> ClusterStore::repair(const RepairOptions& options, const CallContext& context) {
  return repair_coordinator_.run_pass(options, context);
}

}  // namespace sparsefs::store
