#include "maintenance/collection/reclaiming_store.h"

#include "base/metrics.h"
#include "metadata/space_request.h"

namespace sparsefs::maintenance {
namespace {

// A second space request frees the chunks that compaction had pinned during the first collection.
constexpr int kMaxRequestCount = 2;
constexpr Duration kAcceptanceTimeout = std::chrono::seconds(3);
constexpr Duration kCollectionTimeout = std::chrono::minutes(1);
constexpr Duration kPauseAfterFailure = std::chrono::seconds(2);

}  // namespace

class ReclaimingStore::ReclaimingChunk final : public store::PreparedChunk {
 public:
  ReclaimingChunk(ReclaimingStore& store, std::unique_ptr<store::PreparedChunk> chunk)
      : store_(store), chunk_(std::move(chunk)) {}

  const Hash& get_id() const override { return chunk_->get_id(); }
  Status put(format::UploadId upload_id, const CallContext& context) override {
    return store_.run_put([&] { return chunk_->put(upload_id, context); }, context);
  }
  format::SchemeHint get_scheme_hint() const override { return chunk_->get_scheme_hint(); }
  void require_full_redundancy() override { chunk_->require_full_redundancy(); }

 private:
  ReclaimingStore& store_;
  const std::unique_ptr<store::PreparedChunk> chunk_;
};

Status ReclaimingStore::put(format::UploadId upload_id, const format::VerifiedBlocks& chunk,
                            const CallContext& context) {
  return run_put([&] { return store_.put(upload_id, chunk, context); }, context);
}

std::unique_ptr<store::PreparedChunk> ReclaimingStore::prepare_chunk(const BufferList& data) {
  return std::make_unique<ReclaimingChunk>(*this, store_.prepare_chunk(data));
}

Status ReclaimingStore::run_put(const std::function<Status()>& put, const CallContext& context) {
  static auto& request_count = get_counter("space_requests", "Times that a put waited for maintenance to free space");
  Status status = put();
  if (!has_error_code(status, ErrorCode::kNoSpace) || SteadyClock::now() < next_request_time_.load()) return status;
  for (int count = 0; count < kMaxRequestCount; ++count) {
    request_count.Increment();
    if (metadata::request_space(etcd_, kAcceptanceTimeout, context.with_timeout(kCollectionTimeout)) != true) break;
    Status retry_status = put();
    // The collection may have left too little time for the store to refuse again.
    if (has_error_code(retry_status, ErrorCode::kUnavailable) && context.is_expired()) break;
    if (!has_error_code(retry_status, ErrorCode::kNoSpace)) return retry_status;
  }
  next_request_time_ = make_deadline(kPauseAfterFailure);
  return status;
}

}  // namespace sparsefs::maintenance
