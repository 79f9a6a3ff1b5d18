#pragma once

#include "model/random_source.h"
#include "model/simulated_cluster.h"

namespace sparsefs::model {

enum class Outage {
  kNone,
  kStoreDown,
  kStoreFull,
  kMetadataDown,
  // The next commit gets this fault, and then the outage is kMetadataDown.
  kCommitRequestLost,
  kCommitReplyLost,
  kCommitDelayed,
};

struct LinkFaults {
  uint64_t store_fault_percent = 0;
  uint64_t metadata_fault_percent = 0;
  Outage outage = Outage::kNone;
};

// The network between one host and the cluster. It loses requests and replies, sends a request twice, and keeps one
// for deliver_delayed_request(). Each request passes two suspension points. Thread-safe.
class FaultyLink final : public etcd::KeyValueStore, public store::ChunkStore {
 public:
  FaultyLink(SimulatedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override;
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override;
  uint64_t get_format_version() override { return etcd::kSupportedFormatVersion; }
  Status put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) override;
  Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                     const CallContext& context) override;
  bool is_stored(const format::ChunkRef& chunk, const CallContext& context) override;
  Result<store::StoreUsage> get_usage(const CallContext& context) override;

  bool has_outage() EXCLUDES(mutex_);
  // Returns the previous faults.
  LinkFaults exchange_faults(const LinkFaults& faults) EXCLUDES(mutex_);
  // Applies one delayed request, of the commits if `prefers_commit` and there is one. Returns false if there is none.
  bool deliver_delayed_request(bool prefers_commit) EXCLUDES(mutex_);
  // While set, gets have no faults.
  std::atomic<bool> has_reliable_gets = false;

 private:
  // kDuplicated succeeds, and also leaves a delayed copy.
  enum class Fault { kNone, kRequestLost, kReplyLost, kDelayed, kResent, kDuplicated, kNoSpace };
  struct DelayedRequest {
    std::function<void()> apply;
    bool is_commit = false;
  };

  etcd::Sequence get_sequence_offset() override { return 0; }
  Fault draw_metadata_fault(bool is_commit) EXCLUDES(mutex_);
  Fault draw_store_fault() EXCLUDES(mutex_);
  void delay_request(DelayedRequest request) EXCLUDES(mutex_);

  SimulatedCluster& cluster_;
  Mutex mutex_;
  RandomSource random_ GUARDED_BY(mutex_);
  LinkFaults faults_ GUARDED_BY(mutex_);
  std::vector<DelayedRequest> delayed_requests_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::model
