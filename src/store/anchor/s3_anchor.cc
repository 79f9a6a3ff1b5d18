#include "store/anchor/s3_anchor.h"

#include "base/timed_mutex.h"
#include "net/retry.h"
#include "store/anchor/anchor_record.h"

namespace sparsefs::store {
namespace {

constexpr const char* kAnchorKey = "anchor";
constexpr const char* kProbeKey = "anchor-probe";
constexpr uint64_t kMaxObjectSize = kMaxAnchorSize + kKiB;
// A request that hangs is repeated on another connection.
constexpr Duration kFirstAttemptTimeout = std::chrono::seconds(2);
constexpr Duration kMaxAttemptTimeout = std::chrono::seconds(32);
constexpr int kMaxCorruptReplyCount = 3;  // Damage in transit does not repeat.

// Returns the context of each attempt of one request, with a timeout that doubles.
class AttemptContexts {
 public:
  explicit AttemptContexts(const CallContext& context) : context_(context) {}

  CallContext make_context() {
    return context_.with_timeout(std::exchange(timeout_, std::min(2 * timeout_, kMaxAttemptTimeout)));
  }

 private:
  const CallContext& context_;
  Duration timeout_ = kFirstAttemptTimeout;
};

struct StoredRecord {
  AnchorRecord record;  // Number 0 if there is no object.
  std::string etag;     // Empty if there is no object.
};

Result<AnchorRecord> decode_object(const Buffer& body) {
  format::ByteDecoder decoder(TRY(parse_checked_frame(body.span())));
  AnchorRecord record = AnchorRecord::decode(decoder);
  if (decoder.is_valid()) return record;
  return make_error(ErrorCode::kCorrupt, "the object {} is not an anchor", kAnchorKey);
}

Buffer encode_object(const AnchorRecord& record) {
  format::ByteEncoder encoder;
  record.encode(encoder);
  return make_checked_frame(encoder);
}

// Every process writes the same bytes, so concurrent probes agree, and the object needs no deletion.
Status probe_conditional_writes(S3Bucket& bucket, const CallContext& context) {
  const Buffer body = Buffer::copy_from(as_byte_span("sparsefs tests conditional writes with this object\n"));
  const auto make_failure = [](std::string_view behavior) {
    return make_error(ErrorCode::kUnsupported, "the S3 server {}, so it cannot hold the anchor", behavior);
  };
  const auto try_put = [&](const std::string& etag) -> Result<bool> {
    const auto reply =
        net::retry_while_unavailable(context, [&] { return bucket.replace_object(kProbeKey, body, etag, context); });
    if (has_error_code(reply, ErrorCode::kExists)) return false;
    if (has_error_code(reply, ErrorCode::kUnsupported)) return make_failure("does not implement conditional writes");
    return reply.transform([](const std::string& /*etag*/) { return true; });
  };
  if (TRY(try_put("")) && TRY(try_put(""))) return make_failure("ignores If-None-Match");
  if (TRY(try_put("\"00000000000000000000000000000000\""))) return make_failure("ignores If-Match");
  // With server-side encryption, equal bytes have different ETags, so a concurrent probe can interfere.
  for (std::string refused_etag;;) {
    const std::string etag = TRY(net::retry_while_unavailable(context, [&] {
                               return bucket.get_tagged_object(kProbeKey, body.size(), context);
                             })).etag;
    if (etag == refused_etag) return make_failure("refuses If-Match with the object's own ETag");
    if (TRY(try_put(etag))) return {};
    refused_etag = etag;
  }
}

class S3Anchor final : public Anchor {
 public:
  explicit S3Anchor(std::unique_ptr<S3Bucket> bucket) : bucket_(std::move(bucket)) {}

  Status prepare_store(const CallContext& context) override {
    if (!is_probed_) TRY(probe_conditional_writes(*bucket_, context));
    is_probed_ = true;
    return {};
  }

  Result<AnchorVersion> create(std::string_view content, const CallContext& context) override {
    return compare_and_swap({}, content, context);
  }

  Result<AnchorValue> read(const CallContext& context) override { return TRY(read_record(context)).record.get_value(); }

  Result<AnchorVersion> compare_and_swap(const AnchorVersion& expected, std::string_view content,
                                         const CallContext& context) override {
    const ScopedTimer timer(get_swap_histogram());
    TRY(check_anchor_size(content));
    // The prefix may have been copied to another server since its creation.
    TRY(prepare_store(context));
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    // Only an ETag that this object has read or written is sent: some servers accept If-Match for an absent key.
    if (!base_ || base_->record.get_version() != expected) base_ = TRY(read_record(context));
    return replace_record(*std::exchange(base_, std::nullopt), expected, content, context);
  }

  Result<AnchorValue> read_surviving_value(const CallContext& context) override { return read(context); }

  Result<AnchorVersion> force_create(const AnchorVersion& survivor, std::string_view content,
                                     const CallContext& context) override {
    TRY(check_anchor_size(content));
    TRY(prepare_store(context));
    const Result<StoredRecord> stored = read_record(context);
    const AnchorRecord previous = has_error_code(stored, ErrorCode::kCorrupt) ? AnchorRecord() : TRY(stored).record;
    TRY(previous.check_survivor(survivor));
    const AnchorRecord record = previous.make_forced_successor(generate_nonzero_id(), content);
    TRY(net::retry_while_unavailable(context, [&] {
      return bucket_->put_object(kAnchorKey, encode_object(record), /*only_if_absent=*/false, context);
    }));
    return record.get_version();
  }

  Status delete_old_values(const CallContext& context) override {
    return bucket_->delete_replaced_versions(kAnchorKey, context);
  }

  // Redundancy is the S3 service's responsibility.
  Result<AnchorHealth> check_health(const CallContext& context) override {
    return read(context).transform([](const AnchorValue& /*value*/) { return AnchorHealth(); });
  }

 private:
  Result<StoredRecord> read_record(const CallContext& context) {
    AttemptContexts attempts(context);
    for (int reply_count = 1;; ++reply_count) {
      Result<TaggedObject> reply = net::retry_while_unavailable(
          context, [&] { return bucket_->get_tagged_object(kAnchorKey, kMaxObjectSize, attempts.make_context()); });
      if (has_error_code(reply, ErrorCode::kNotFound)) return StoredRecord();
      TaggedObject object = TRY(std::move(reply));
      Result<AnchorRecord> record = decode_object(object.body);
      if (record || reply_count == kMaxCorruptReplyCount) {
        return StoredRecord{TRY(std::move(record)), std::move(object.etag)};
      }
    }
  }

  Result<AnchorVersion> replace_record(StoredRecord base, const AnchorVersion& expected, std::string_view content,
                                       const CallContext& context) REQUIRES(mutex_) {
    const WriteId write_id = generate_nonzero_id();
    const auto make_unknown_outcome = [](const Error& error) {
      return make_error(ErrorCode::kUnavailable, "{}", error.message);
    };
    bool was_sent = false;
    AttemptContexts attempts(context);
    for (net::Backoff backoff; base.record.get_version() == expected;) {
      AnchorRecord record = base.record.make_successor(write_id, content);
      const Result<std::string> etag =
          bucket_->replace_object(kAnchorKey, encode_object(record), base.etag, attempts.make_context());
      if (etag && !etag->empty()) {
        base_ = {std::move(record), *etag};
        return make_swap_result(SwapOutcome::kApplied, expected, write_id);
      }
      const bool is_refused =
          has_error_code(etag, ErrorCode::kNoSpace) || has_error_code(etag, ErrorCode::kPermissionDenied);
      if (is_refused) return was_sent ? make_unknown_outcome(etag.error()) : std::unexpected(etag.error());
      // Even status 412 may answer a repetition by the HTTP library, so only the object tells the outcome.
      was_sent = true;
      Result<StoredRecord> current = read_record(context);
      if (!current) return make_unknown_outcome(etag ? current.error() : etag.error());
      base = *std::move(current);
      if (base.record.get_version() == expected && !backoff.wait(context)) {
        return make_unknown_outcome(etag ? Error{{}, "the bucket does not show the new anchor"} : etag.error());
      }
    }
    const SwapOutcome outcome = base.record.find_outcome(expected, write_id, was_sent);
    base_ = std::move(base);
    return make_swap_result(outcome, expected, write_id);
  }

  const std::unique_ptr<S3Bucket> bucket_;
  std::atomic<bool> is_probed_ = false;
  TimedMutex mutex_;  // Held across the requests of an update.
  std::optional<StoredRecord> base_ GUARDED_BY(mutex_);
};

}  // namespace

std::unique_ptr<Anchor> open_s3_anchor(std::unique_ptr<S3Bucket> bucket) {
  return std::make_unique<S3Anchor>(std::move(bucket));
}

}  // namespace sparsefs::store
