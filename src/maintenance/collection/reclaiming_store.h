#pragma once

#include <atomic>
#include <functional>

#include "etcd/key_value_store.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

// Reports kNoSpace only after maintenance has had the chance to free garbage, and the space that compaction and
// the automatic backup take.
class ReclaimingStore final : public store::ChunkStore {
 public:
  ReclaimingStore(store::ChunkStore& store, etcd::KeyValueStore& etcd) : store_(store), etcd_(etcd) {}

  Status put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) override;
  std::unique_ptr<store::PreparedChunk> prepare_chunk(const BufferList& data) override;
  Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                     const CallContext& context) override {
    return store_.get(chunk, range, context);
  }
  bool is_stored(const format::ChunkRef& chunk, const CallContext& context) override {
    return store_.is_stored(chunk, context);
  }
  bool has_put_backlog() const override { return store_.has_put_backlog(); }
  bool is_uploading() const override { return store_.is_uploading(); }
  std::optional<uint64_t> get_parity_count() const override { return store_.get_parity_count(); }
  Result<std::optional<uint64_t>> verify_location(uint64_t min_sequence, const CallContext& context) override {
    return store_.verify_location(min_sequence, context);
  }
  bool has_pending_move() const override { return store_.has_pending_move(); }
  Result<store::StoreUsage> get_usage(const CallContext& context) override { return store_.get_usage(context); }

  // Repeats `put` after a collection if it fails with kNoSpace.
  Status run_put(const std::function<Status()>& put, const CallContext& context);

 private:
  class ReclaimingChunk;

  store::ChunkStore& store_;
  etcd::KeyValueStore& etcd_;
  std::atomic<Deadline> next_request_time_;  // Later than now if a request has just been in vain.
};

}  // namespace sparsefs::maintenance
