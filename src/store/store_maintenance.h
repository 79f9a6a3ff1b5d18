#pragma once

#include "store/chunk_store.h"

namespace sparsefs::store {

// Selects the chunks whose upload ID is within the inclusive bounds and not pinned, and whose key is not marked.
struct SweepRequest {
  format::UploadId max_upload_id = 0;  // The sequence of the snapshot, which store nodes check with their own etcd.
  std::vector<format::UploadId> pinned_upload_ids;  // In any order.
  std::vector<format::ChunkKey> marked_keys;        // In any order; duplicates are allowed.
  format::UploadId min_upload_id = 0;
  // For a caller that keeps running: slow and unreachable store nodes are swept after the call has returned.
  bool continues_in_background = false;
  // The snapshot is from before the metadata log began, so it is unsafe if the log has begun in another etcd.
  bool precedes_log = false;
  Duration etcd_timeout = std::chrono::minutes(1);  // Of each etcd request in the sweep of a bucket.
};

// Counts stored objects: fragments on store nodes, whole chunks in a bucket.
struct SweepResult {
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  std::vector<std::string> skipped_nodes;  // Those that had not finished when the call returned.
};

struct ChunkHealth {
  bool is_readable = false;         // Every byte was read and matches the chunk ID.
  bool is_fully_redundant = false;  // Every fragment is intact, and each is on a different node.
  std::string problem;              // Empty if both hold.

  bool is_healthy() const { return is_readable && is_fully_redundant; }
};

// Receives a chunk that has been found healthy. Called from several threads at once.
using VerifyProgress = std::function<void(const format::ChunkRef&)>;

struct RepairOptions {
  // Limit on what each node reads and writes for repair, below which it follows its bandwidth. 0 turns off both.
  uint64_t bytes_per_second = kGiB;
  // A node's fragments are rebuilt elsewhere once the passes of one StoreMaintenance have missed the node for this
  // long.
  Duration dead_node_timeout = std::chrono::seconds(30);
  // A chunk with a more recent fragment is skipped, because its put may still be running.
  Duration min_chunk_age = std::chrono::seconds(5);
  // After this time a pass only rebuilds. Moves could prolong it for hours, and only a new pass notices a dead node.
  Duration move_duration = std::chrono::seconds(30);
  // Above 32 MiB/s a node, repair is no faster than a rebuild in this time needs. 0 is no such limit.
  Duration rebuild_time = std::chrono::hours(1);

  // Returns the limit for a node whose part of a rebuild is to read and write `rebuild_bytes`.
  uint64_t compute_rate_limit(uint64_t rebuild_bytes) const {
    if (rebuild_time == Duration::zero()) return bytes_per_second;
    return std::min(bytes_per_second, std::max<uint64_t>(32 * kMiB, rebuild_bytes / rebuild_time.count() * 1000));
  }
  // A node with more fragments takes longer to restart, and its needless rebuild costs more.
  Duration compute_dead_node_timeout(uint64_t fragment_count) const {
    return dead_node_timeout + std::chrono::seconds(8 * (fragment_count / 1'000'000));
  }
};

struct RepairResult {
  uint64_t scanned_chunk_count = 0;  // Those that were listed, because the summaries did not vouch for them.
  uint64_t rebuilt_fragment_count = 0;
  uint64_t moved_fragment_count = 0;
  uint64_t written_bytes = 0;
  uint64_t degraded_chunk_count = 0;  // Readable, but still short of full redundancy after the pass.
  // Too few fragments to rebuild: an abandoned put, half-swept garbage, or a loss.
  uint64_t incomplete_chunk_count = 0;
};

// What collection, fsck and repair do to a store. Mounts never call it. Thread-safe.
class StoreMaintenance {
 public:
  virtual ~StoreMaintenance() = default;

  // Deletes the selected chunks. It may keep a small fraction of them, a different one in each call.
  virtual Result<SweepResult> sweep(const SweepRequest& request, const CallContext& context) = 0;

  // Reads and checks every stored fragment of the chunk. Damage that it finds is fixed by the next repair pass.
  virtual Result<ChunkHealth> verify(const format::ChunkRef& chunk, const CallContext& context) = 0;

  // Has the store verify `chunks` itself, if it can. Returns those that it has not found healthy, for verify().
  virtual std::vector<format::ChunkRef> find_suspect_chunks(std::span<const format::ChunkRef> chunks,
                                                            const VerifyProgress& /*progress*/,
                                                            const CallContext& /*context*/) {
    return {chunks.begin(), chunks.end()};
  }

  // Makes one pass over all stored chunks, committed or not: rebuilds missing and damaged fragments, and moves
  // misplaced ones. Concurrent and interrupted passes are safe.
  virtual Result<RepairResult> repair(const RepairOptions& options, const CallContext& context) = 0;
};

// What a backend implements.
class StoreBackend : public ChunkStore, public StoreMaintenance {};

}  // namespace sparsefs::store
