#include "store/s3/s3_store.h"

#include "net/retry.h"
#include "store/s3/s3_binding.h"
#include "store/s3/s3_location.h"
#include "store/s3/s3_object.h"
#include "store/s3/s3_sweep.h"
#include "store/store_metrics.h"
#include "store/transfer_window.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTargetLatency = 1s;
// For sweep() and verify(), whose context may have no deadline.
constexpr Duration kMaintenanceReadTimeout = 60s;
constexpr int kMaxCorruptReplyCount = 3;  // Damage in transit does not repeat.
constexpr uint64_t kNominalCapacity = kMiB * kGiB;

// Repeats `attempt` inside `window` while it fails with kUnavailable. Each failure, such as a 503, shrinks the window.
template <typename Attempt>
auto run_transfer(TransferWindow& window, uint64_t size, const CallContext& context, const Attempt& attempt) {
  decltype(attempt()) result = make_error(ErrorCode::kUnavailable, "timed out behind other S3 requests");
  for (net::Backoff backoff; window.acquire(size, context); get_store_metrics().retries.Increment()) {
    const auto start_time = SteadyClock::now();
    result = attempt();
    const bool is_transient = has_error_code(result, ErrorCode::kUnavailable);
    window.release(size, is_transient ? 0s : SteadyClock::now() - start_time, kTargetLatency);
    if (!is_transient) return result;
    if (!backoff.wait(context)) break;
  }
  if (context.stop_token.stop_requested()) result.error().code = ErrorCode::kCancelled;
  return result;
}

class S3Store : public StoreBackend {
 public:
  S3Store(std::unique_ptr<S3Bucket> bucket, const S3Options& options, etcd::KeyValueStore& etcd, std::string marker)
      : bucket_(std::move(bucket)), etcd_(etcd), marker_(std::move(marker)), location_(*bucket_, options, etcd) {}

  S3Location& get_location() { return location_; }

  Status put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext& context) override {
    const ScopedTimer timer(get_store_metrics().put_seconds);
    TRY(location_.check_current_at(upload_id, context));
    const std::string key = format_object_key({upload_id, chunk.chunk_id()});
    // The object is encoded inside the window, which thereby bounds its memory.
    return run_transfer(put_window_, chunk.data().size(), context, [&] {
      const Buffer object = encode_object(chunk);
      get_store_metrics().sent_bytes.Increment(object.size());
      return bucket_->put_object(key, object, /*only_if_absent=*/false, context);
    });
  }

  Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                     const CallContext& context) override {
    const ScopedTimer timer(get_store_metrics().get_seconds);
    return read_blocks(chunk, range, /*checks_every_table=*/false, context);
  }

  // Downloads the object: its size and its stored checksum say nothing about the bytes that it holds now.
  bool is_stored(const format::ChunkRef& chunk, const CallContext& context) override {
    return read_blocks(chunk, {0, chunk.length}, /*checks_every_table=*/true, context).has_value();
  }

  Result<std::optional<uint64_t>> verify_location(uint64_t min_sequence, const CallContext& context) override {
    return TRY(location_.verify_since(min_sequence, context));
  }

  bool has_pending_move() const override { return location_.is_adoption_pending(); }
  bool has_put_backlog() const override { return put_window_.has_backlog(); }
  bool is_uploading() const override { return put_window_.is_active(); }
  // A bucket has no capacity.
  Result<StoreUsage> get_usage(const CallContext&) override { return StoreUsage{kNominalCapacity, kNominalCapacity}; }

  Result<SweepResult> sweep(const SweepRequest& request, const CallContext& context) override {
    TRY(check_s3_binding(*bucket_, etcd_, marker_, context.with_timeout(kMaintenanceReadTimeout)));
    TRY(location_.check_current(context.with_timeout(kMaintenanceReadTimeout)));
    return sweep_bucket(*bucket_, etcd_, request, context);
  }

  Result<ChunkHealth> verify(const format::ChunkRef& chunk, const CallContext& context) override {
    const auto blocks = read_blocks(chunk, {0, chunk.length}, /*checks_every_table=*/true,
                                    context.with_timeout(kMaintenanceReadTimeout));
    if (blocks) return ChunkHealth{true, true, ""};
    if (has_error_code(blocks, ErrorCode::kNotFound) || has_error_code(blocks, ErrorCode::kCorrupt)) {
      return ChunkHealth{false, false, blocks.error().message};
    }
    return std::unexpected(blocks.error());
  }

  // Redundancy is the S3 service's responsibility.
  Result<RepairResult> repair(const RepairOptions&, const CallContext&) override { return RepairResult{}; }

 private:
  // `checks_every_table` requires that `range` is the whole chunk.
  Result<format::VerifiedBlocks> read_blocks(const format::ChunkRef& chunk, ByteRange range, bool checks_every_table,
                                             const CallContext& context) {
    if (chunk.length > format::kMaxChunkSize || range.length == 0 || range.offset >= chunk.length) {
      return make_error(ErrorCode::kInvalidArgument, "invalid range {}+{} of a {}-byte chunk", range.offset,
                        range.length, chunk.length);
    }
    const std::string key = format_object_key(chunk.key);
    const ByteRange block_range = format::align_to_blocks(range, chunk.length);
    const ByteRange object_range = compute_object_range(chunk.length, block_range);
    for (int reply_count = 1;; ++reply_count) {
      const Buffer bytes = TRY(run_transfer(get_window_, block_range.length, context,
                                            [&] { return bucket_->get_object(key, object_range, context); }));
      get_store_metrics().received_bytes.Increment(bytes.size());
      Result<format::VerifiedBlocks> blocks = decode_object_range(chunk, block_range, bytes);
      if (blocks && checks_every_table &&
          as_string_view(encode_object(*blocks).span()) != as_string_view(bytes.span())) {
        blocks =
            make_error(ErrorCode::kCorrupt, "chunk {}: its hash tables differ", format::format_chunk_key(chunk.key));
      }
      if (blocks) return blocks;
      get_store_metrics().corrupt_replies.Increment();
      if (reply_count == kMaxCorruptReplyCount) return blocks;
    }
  }

  const std::unique_ptr<S3Bucket> bucket_;
  etcd::KeyValueStore& etcd_;
  const std::string marker_;
  S3Location location_;
  TransferWindow put_window_{"put", WindowPolicy::kMinPutCount};
  TransferWindow get_window_{"get", WindowPolicy::kMinGetCount};
};

}  // namespace

Result<std::unique_ptr<StoreBackend>> open_s3_store(const S3Options& options, etcd::KeyValueStore& etcd,
                                                    const CallContext& context, bool adopts_prefix) {
  std::unique_ptr<S3Bucket> bucket = TRY(open_s3_bucket(options, context));
  std::string marker = TRY(bind_s3_prefix(*bucket, options.format_location(), etcd, context));
  auto store = std::make_unique<S3Store>(std::move(bucket), options, etcd, std::move(marker));
  TRY(adopts_prefix ? store->get_location().adopt_prefix(context) : store->get_location().check_current(context));
  return store;
}

Result<std::unique_ptr<ChunkStore>> open_unbound_s3_store(const S3Options& options, etcd::KeyValueStore& etcd,
                                                          const CallContext& context) {
  return std::make_unique<S3Store>(TRY(open_s3_bucket(options, context)), options, etcd, std::string());
}

}  // namespace sparsefs::store
