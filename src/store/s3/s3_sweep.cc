#include "store/s3/s3_sweep.h"

#include <atomic>
#include <ranges>

#include "base/thread_pool.h"
#include "net/retry.h"
#include "store/s3/deletion_window.h"
#include "store/s3/s3_deletion.h"
#include "store/s3/s3_object.h"

namespace sparsefs::store {
namespace {

constexpr size_t kThreadCount = 31;
constexpr size_t kShardCount = 256;  // The values of the hash digits before the slash of a key.
// Listing the shards costs a request each, so a store of up to this many pages is listed as a whole.
constexpr size_t kMaxUnshardedPageCount = 32;
// The context of a sweep may have no deadline.
constexpr Duration kRetryTimeout = std::chrono::minutes(2);

class BucketSweep {
 public:
  BucketSweep(S3Bucket& bucket, etcd::KeyValueStore& etcd, const SweepRequest& request, const CallContext& context)
      : bucket_(bucket),
        etcd_(etcd),
        context_(context),
        etcd_timeout_(request.etcd_timeout),
        min_upload_id_(request.min_upload_id),
        max_upload_id_(request.max_upload_id),
        pinned_upload_ids_(request.pinned_upload_ids),
        marked_fingerprints_(request.marked_keys.size()) {
    std::ranges::transform(request.marked_keys, marked_fingerprints_.begin(), std::hash<format::ChunkKey>());
    std::ranges::sort(marked_fingerprints_);
    std::ranges::sort(pinned_upload_ids_);
  }

  Result<SweepResult> run() {
    if (!TRY(sweep_prefix(std::string(kChunkKeyPrefix), kMaxUnshardedPageCount))) {
      // Adjacent shards share a partition of the bucket, and so its rate limit.
      auto shards = std::views::iota(size_t{0}, kShardCount) | std::ranges::to<std::vector>();
      std::ranges::shuffle(shards, net::get_jitter_generator());
      TRY(pool_.run_parallel(kShardCount, kThreadCount + 1, [&](size_t index) -> Status {
        TRY(sweep_prefix(std::format("{}{:02x}/", kChunkKeyPrefix, shards[index]), SIZE_MAX));
        return {};
      }));
    }
    return SweepResult{deleted_object_count_, deleted_bytes_};
  }

 private:
  // Returns whether the listing ended within `max_page_count`. A directory bucket lists in no particular order, and
  // only a `key_prefix` that ends with a slash.
  Result<bool> sweep_prefix(const std::string& key_prefix, size_t max_page_count) {
    std::string continuation_token;
    for (size_t page_count = 0; page_count < max_page_count; ++page_count) {
      const CallContext context = context_.with_timeout(kRetryTimeout);
      const ObjectPage page = TRY(net::retry_while_unavailable(
          context, [&] { return bucket_.list_objects(key_prefix, continuation_token, context); }));
      TRY(delete_garbage(page.objects));
      continuation_token = page.continuation_token;
      if (continuation_token.empty()) return true;
    }
    return false;
  }

  bool is_garbage(const format::ChunkKey& key) const {
    return key.upload_id >= min_upload_id_ && key.upload_id <= max_upload_id_ &&
           !std::ranges::binary_search(pinned_upload_ids_, key.upload_id) &&
           !std::ranges::binary_search(marked_fingerprints_, std::hash<format::ChunkKey>()(key));
  }

  Status delete_garbage(std::span<const ObjectPage::Object> objects) {
    std::vector<std::string> garbage_keys;
    uint64_t garbage_bytes = 0;
    for (const ObjectPage::Object& object : objects) {
      const std::optional<format::ChunkKey> key = parse_object_key(object.key);
      if (!key || !is_garbage(*key)) continue;
      garbage_keys.push_back(object.key);
      garbage_bytes += object.size;
    }
    for (auto next = garbage_keys.begin(); next != garbage_keys.end();) {
      const size_t count = window_.acquire_batch(garbage_keys.end() - next);
      const Status status = delete_batch({next, next + count});
      window_.release_batch(count);
      TRY(status);
      next += count;
    }
    deleted_object_count_ += garbage_keys.size();
    deleted_bytes_ += garbage_bytes;
    return {};
  }

  Status delete_batch(std::vector<std::string> keys) {
    const CallContext context = context_.with_timeout(kRetryTimeout);
    for (net::Backoff backoff;;) {
      const size_t key_count = keys.size();
      // A metadata restore brings back roots that the mark did not know.
      Status status = TRY(delete_unless_restored(bucket_, etcd_, max_upload_id_, keys, etcd_timeout_, context));
      status ? window_.record_success(key_count) : window_.record_failure();
      if (!has_error_code(status, ErrorCode::kUnavailable) || !backoff.wait(context)) return status;
    }
  }

  S3Bucket& bucket_;
  etcd::KeyValueStore& etcd_;
  const CallContext& context_;
  const Duration etcd_timeout_;
  const format::UploadId min_upload_id_;
  const format::UploadId max_upload_id_;
  std::vector<format::UploadId> pinned_upload_ids_;  // Sorted.
  std::vector<size_t> marked_fingerprints_;  // Sorted. A fifth of the keys' size; a collision only keeps garbage.
  std::atomic<uint64_t> deleted_object_count_ = 0;
  std::atomic<uint64_t> deleted_bytes_ = 0;
  DeletionWindow window_{S3Bucket::kMaxDeleteCount};
  ThreadPool pool_{"s3-sweep", kThreadCount};
};

}  // namespace

Result<SweepResult> sweep_bucket(S3Bucket& bucket, etcd::KeyValueStore& etcd, const SweepRequest& request,
                                 const CallContext& context) {
  return BucketSweep(bucket, etcd, request, context).run();
}

}  // namespace sparsefs::store
