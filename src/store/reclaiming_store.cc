#include "store/reclaiming_store.h"

#include "base/metrics.h"
#include "metadata/space_request.h"

namespace sparsefs::store {
namespace {

// The second covers what compaction had pinned during the first.
constexpr int kMaxRequestCount = 2;
constexpr Duration kAcceptanceTimeout = std::chrono::seconds(3);
constexpr Duration kCollectionTimeout = std::chrono::minutes(1);
constexpr Duration kPauseAfterFailure = std::chrono::seconds(2);

}  // namespace

Status ReclaimingStore::put(format::UploadId upload_id, const format::VerifiedBlocks& chunk,
                            const CallContext& context) {
  static auto& request_count = get_counter("space_requests", "Times that a put waited for maintenance to free space");
  Status status = store_.put(upload_id, chunk, context);
  if (!has_error_code(status, ErrorCode::kNoSpace) || SteadyClock::now() < next_request_time_.load()) return status;
  for (int count = 0; count < kMaxRequestCount; ++count) {
    request_count.Increment();
    if (metadata::request_space(etcd_, kAcceptanceTimeout, context.with_timeout(kCollectionTimeout)) != true) break;
    status = store_.put(upload_id, chunk, context);
    if (!has_error_code(status, ErrorCode::kNoSpace)) return status;
  }
  next_request_time_ = make_deadline(kPauseAfterFailure);
  return status;
}

}  // namespace sparsefs::store
