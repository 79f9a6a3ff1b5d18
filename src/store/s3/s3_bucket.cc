#include "store/s3/s3_bucket.h"

#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/ListObjectVersionsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/PutObjectRequest.h>

#include <atomic>
#include <bit>
#include <charconv>
#include <spanstream>
#include <unordered_set>

#include "base/checksum.h"
#include "base/problem_registry.h"
#include "net/retry.h"
#include "store/s3/s3_credentials.h"
#include "store/s3/s3_sdk.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

using Aws::Utils::HashingUtils;
namespace model = Aws::S3::Model;

constexpr long kConnectTimeoutMs = 3000;
constexpr long kStallTimeoutMs = 15000;
// Connections are opened on demand. The SDK waits for a free one without a deadline, so the limit is above the number
// of threads that call the store.
constexpr unsigned kMaxConnectionCount = 4096;
constexpr const char* kProblemComponent = "s3";
constexpr size_t kMinResponseCapacity = 64 * kKiB;

// A response body of bounded size. The SDK reads an error document back from it, so reads end at the written bytes.
class ResponseStream : private std::spanbuf, public Aws::IOStream {
 public:
  explicit ResponseStream(const Buffer& buffer)
      : std::spanbuf({reinterpret_cast<char*>(buffer.data()), buffer.size()}), Aws::IOStream(this) {
    setg(pbase(), pbase(), pbase());
  }

 protected:
  std::spanbuf::int_type underflow() override {
    setg(eback(), gptr(), pptr());
    return gptr() < egptr() ? std::char_traits<char>::to_int_type(*gptr()) : std::char_traits<char>::eof();
  }
};

bool is_transient_error_name(std::string_view name) {
  constexpr std::array<std::string_view, 10> kNames = {"SlowDown",
                                                       "InternalError",
                                                       "ServiceUnavailable",
                                                       "RequestTimeout",
                                                       "OperationAborted",
                                                       "ConditionalRequestConflict",
                                                       "IncompleteBody",
                                                       "BadDigest",
                                                       "XAmzContentChecksumMismatch",
                                                       "XAmzContentSHA256Mismatch"};
  return std::ranges::contains(kNames, name);
}

// Time or a reload of the credentials cures these. The SDK corrects its signing clock from the reply's Date header.
bool is_expiry_error_name(std::string_view name) {
  constexpr std::array<std::string_view, 6> kNames = {"ExpiredToken",   "TokenRefreshRequired", "InvalidToken",
                                                      "InvalidTokenId", "RequestExpired",       "RequestTimeTooSkewed"};
  return std::ranges::contains(kNames, name);
}

bool is_wrong_key_error_name(std::string_view name) {
  return name == "InvalidAccessKeyId" || name == "SignatureDoesNotMatch";
}

// Returns the code of a failure, and the setting that an operator should check.
std::pair<ErrorCode, std::string_view> classify_error(const Aws::S3::S3Error& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  const std::string& name = error.GetExceptionName();
  if (error.GetErrorType() == Aws::S3::S3Errors::NETWORK_CONNECTION) return {ErrorCode::kUnavailable, "s3.endpoint"};
  // MinIO answers 507 only once its disk has no byte left.
  if (status == 507 || name.contains("QuotaExceeded") || error.GetMessage().contains("no space left on device")) {
    return {ErrorCode::kNoSpace, ""};
  }
  // The SDK's name for a successful reply whose body is not XML, such as a truncated listing.
  if (name == "Xml Parse Error") return {ErrorCode::kUnavailable, "s3.endpoint"};
  if (name == "NoSuchKey") return {ErrorCode::kNotFound, ""};
  if (name == "NoSuchBucket") return {ErrorCode::kIo, "s3.bucket"};
  if (status == 301 || name == "AuthorizationHeaderMalformed") return {ErrorCode::kIo, "s3.region"};
  if (status == 412) return {ErrorCode::kExists, ""};
  // With no error document, the range was applied to a gateway's page.
  if (status == 416) return {name.empty() ? ErrorCode::kUnavailable : ErrorCode::kCorrupt, ""};
  if (status == 501) return {ErrorCode::kUnsupported, ""};
  if (status == 401 || status == 403 || is_expiry_error_name(name)) {
    return {ErrorCode::kPermissionDenied, "the AWS credentials and the clock"};
  }
  // MinIO answers 499 to the requests that run at its shutdown.
  if (error.ShouldRetry() || is_transient_error_name(name) || status == 429 || status == 499 || status >= 500) {
    return {ErrorCode::kUnavailable, ""};
  }
  return {ErrorCode::kIo, "s3.endpoint and s3.path_style"};
}

std::string compute_crc32c_header(const Buffer& body) {
  const uint32_t checksum = std::byteswap(compute_crc32c(body.span()));
  return HashingUtils::Base64Encode({reinterpret_cast<const unsigned char*>(&checksum), sizeof checksum});
}

Aws::S3::S3ClientConfiguration create_configuration(const S3Options& options) {
  // Otherwise the constructor asks the instance metadata service for the region.
  Aws::S3::S3ClientConfiguration configuration(Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = true});
  if (!options.region.empty()) configuration.region = options.region;
  configuration.endpointOverride = options.endpoint;
  configuration.useVirtualAddressing = !options.path_style;
  configuration.caFile = options.ca_file.string();
  configuration.allowSystemProxy = true;
  configuration.connectTimeoutMs = kConnectTimeoutMs;
  configuration.requestTimeoutMs = kStallTimeoutMs;
  configuration.maxConnections = kMaxConnectionCount;
  configuration.disableExpectHeader = true;  // Saves a round trip in each PUT.
  configuration.payloadSigningPolicy = Aws::Client::AWSAuthV4Signer::PayloadSigningPolicy::Never;
  configuration.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(/*maxRetries=*/0);
  configuration.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  configuration.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return configuration;
}

class SdkBucket : public S3Bucket {
 public:
  explicit SdkBucket(const S3Options& options)
      : bucket_(options.bucket),
        key_prefix_(options.prefix.empty() ? "" : options.prefix + "/"),
        credentials_(std::make_shared<ReloadableCredentials>()),
        client_(credentials_, nullptr, create_configuration(options)) {}

  bool has_credentials() const { return !credentials_->GetAWSCredentials().IsEmpty(); }

  Status put_object(const std::string& key, const Buffer& body, bool only_if_absent,
                    const CallContext& context) override {
    model::PutObjectRequest request;
    if (only_if_absent) request.SetIfNoneMatch("*");
    const bool has_checksum = !TRY(send_put(request, key, body, context)).GetChecksumCRC32C().empty();
    return has_checksum ? Status() : check_stored_tail(key, body, context);
  }

  Result<std::string> replace_object(const std::string& key, const Buffer& body, const std::string& etag,
                                     const CallContext& context) override {
    model::PutObjectRequest request;
    etag.empty() ? request.SetIfNoneMatch("*") : request.SetIfMatch(etag);
    const Result<model::PutObjectResult> reply = send_put(request, key, body, context);
    // A refusal may be for the number of versions that earlier processes have left.
    if (reply ? !reply->GetVersionId().empty() : reply.error().code != ErrorCode::kExists) ++replacement_count_;
    if (!reply) return std::unexpected(reply.error());
    return reply->GetChecksumCRC32C().empty() ? std::string() : reply->GetETag();
  }

  Status delete_replaced_versions(const std::string& key, const CallContext& context) override {
    constexpr uint32_t kMinReplacementCount = 16;
    if (replacement_count_ < kMinReplacementCount) return {};
    replacement_count_ = 0;
    model::ListObjectVersionsRequest request;
    request.WithBucket(bucket_).WithPrefix(key_prefix_ + key).WithMaxKeys(kMaxDeleteCount);
    const auto reply =
        TRY(send_request("ListObjectVersions", key, context, [&] { return client_.ListObjectVersions(request); }));
    model::Delete deletion;
    std::set<std::string> replaced_keys;  // Of each key, the newest version is listed first.
    for (const model::ObjectVersion& version : reply.GetVersions()) {
      const bool is_newest = replaced_keys.insert(version.GetKey()).second || version.GetIsLatest();
      // A put replaces the version "null" in place while versioning is suspended.
      if (is_newest || version.GetKey() != request.GetPrefix() || version.GetVersionId().empty() ||
          version.GetVersionId() == "null") {
        continue;
      }
      deletion.AddObjects(model::ObjectIdentifier().WithKey(version.GetKey()).WithVersionId(version.GetVersionId()));
    }
    if (deletion.GetObjects().empty()) return {};
    const auto errors = TRY(send_deletion(std::move(deletion), key, context)).GetErrors();
    if (errors.empty()) return {};
    return make_error(ErrorCode::kIo, "S3 DeleteObjects failed for old versions of {}: {}: {}", key,
                      errors.front().GetCode(), errors.front().GetMessage());
  }

  Result<Buffer> get_object(const std::string& key, ByteRange range, const CallContext& context) override {
    return TRY(send_get(key, range, context)).body;
  }

  Result<TaggedObject> get_tagged_object(const std::string& key, uint64_t max_size,
                                         const CallContext& context) override {
    TaggedObject object = TRY(send_get(key, {0, max_size}, context));
    if (!object.etag.empty()) return object;
    return make_error(ErrorCode::kUnavailable, "S3 GetObject of {}: the reply has no ETag (check s3.endpoint)", key);
  }

  Result<ObjectPage> list_objects(const std::string& key_prefix, const std::string& continuation_token,
                                  const CallContext& context) override {
    model::ListObjectsV2Request request;
    request.WithBucket(bucket_).WithPrefix(key_prefix_ + key_prefix);
    if (!continuation_token.empty()) request.SetContinuationToken(continuation_token);
    const auto reply =
        TRY(send_request("ListObjectsV2", key_prefix, context, [&] { return client_.ListObjectsV2(request); }));
    // A 200 reply may hold invalid XML.
    if (reply.GetName().empty() || (reply.GetIsTruncated() && reply.GetNextContinuationToken().empty())) {
      return make_error(ErrorCode::kUnavailable, "S3 ListObjectsV2: the reply is not a listing (check s3.endpoint)");
    }
    ObjectPage page;
    if (reply.GetIsTruncated()) page.continuation_token = reply.GetNextContinuationToken();
    for (const model::Object& object : reply.GetContents()) {
      if (!object.GetKey().starts_with(request.GetPrefix())) continue;
      page.objects.push_back({object.GetKey().substr(key_prefix_.size()), static_cast<uint64_t>(object.GetSize())});
    }
    return page;
  }

  Status delete_objects(std::vector<std::string>& keys, const CallContext& context) override {
    CHECK(!keys.empty() && keys.size() <= kMaxDeleteCount);
    model::Delete deletion;
    for (const std::string& key : keys) deletion.AddObjects(model::ObjectIdentifier().WithKey(key_prefix_ + key));
    const auto reply = TRY(send_deletion(std::move(deletion), keys.front(), context));
    // A 200 reply lists the keys that were not deleted.
    const auto& errors = reply.GetErrors();
    if (errors.empty()) return {};
    const size_t key_count = keys.size();
    std::unordered_set<std::string> failed_keys;
    for (const model::Error& error : errors) failed_keys.insert(error.GetKey());
    const auto is_deleted = [&](const std::string& key) { return !failed_keys.contains(key_prefix_ + key); };
    if (!std::ranges::all_of(keys, is_deleted)) std::erase_if(keys, is_deleted);
    const auto permanent = std::ranges::find_if_not(errors, is_transient_error_name, &model::Error::GetCode);
    const model::Error& error = permanent == errors.end() ? errors.front() : *permanent;
    return make_error(permanent == errors.end() ? ErrorCode::kUnavailable : ErrorCode::kIo,
                      "S3 DeleteObjects failed for {} of {} keys, such as s3://{}/{}: {}: {}", errors.size(), key_count,
                      bucket_, error.GetKey(), error.GetCode(), error.GetMessage());
  }

 private:
  enum class AccessState { kUntested, kAccepted, kRejected };

  Result<model::DeleteObjectsResult> send_deletion(model::Delete deletion, const std::string& first_key,
                                                   const CallContext& context) {
    deletion.SetQuiet(true);
    model::DeleteObjectsRequest request;
    request.WithBucket(bucket_).WithDelete(std::move(deletion));
    // The SDK sends a CRC, but many S3-compatible servers require this header.
    request.SetAdditionalCustomHeaderValue(
        "content-md5", HashingUtils::Base64Encode(HashingUtils::CalculateMD5(request.SerializePayload())));
    return send_request("DeleteObjects", first_key, context, [&] { return client_.DeleteObjects(request); });
  }

  // `request` has only its conditions.
  Result<model::PutObjectResult> send_put(model::PutObjectRequest& request, const std::string& key, const Buffer& body,
                                          const CallContext& context) {
    request.WithBucket(bucket_).WithKey(key_prefix_ + key).WithChecksumCRC32C(compute_crc32c_header(body));
    request.SetContentType("application/octet-stream");
    request.SetBody(std::make_shared<std::spanstream>(std::span(reinterpret_cast<char*>(body.data()), body.size()),
                                                      std::ios_base::in));
    bool has_reply_body = false;
    request.SetRequestSignedHandler([&](const auto&) { has_reply_body = false; });  // Again after a redirect.
    request.SetDataReceivedEventHandler([&](const auto*, auto*, long long size) { has_reply_body |= size > 0; });
    auto reply = TRY(send_request("PutObject", key, context, [&] { return client_.PutObject(request); }));
    // A gateway may answer with a page of its own and status 200, also after a redirect. A static page has an ETag.
    const std::string& checksum = reply.GetChecksumCRC32C();
    const bool is_confirmed = checksum.empty() ? !has_reply_body : checksum == request.GetChecksumCRC32C();
    if (is_confirmed && !reply.GetETag().empty()) return reply;
    return make_error(ErrorCode::kUnavailable,
                      "S3 PutObject of {}: the reply has a body, no ETag, or another checksum (check s3.endpoint)",
                      key);
  }

  Result<TaggedObject> send_get(const std::string& key, ByteRange range, const CallContext& context) {
    const Buffer buffer = Buffer::allocate(std::max<size_t>(range.length, kMinResponseCapacity));
    model::GetObjectRequest request;
    request.WithBucket(bucket_).WithKey(key_prefix_ + key);
    request.SetRange(std::format("bytes={}-{}", range.offset, range.end() - 1));
    request.SetResponseStreamFactory([&buffer] { return Aws::New<ResponseStream>("sparsefs", buffer); });
    const auto reply = TRY(send_request("GetObject", key, context, [&] { return client_.GetObject(request); }));
    const std::streamoff size = reply.GetBody().tellp();
    if (size < 0) return make_error(ErrorCode::kUnavailable, "S3 GetObject of {}: the reply is too long", key);
    // A gateway's own page, or a connection that closed inside the headers, is no evidence about the object.
    if (reply.GetContentType().starts_with("text/html")) {
      return make_error(ErrorCode::kUnavailable, "S3 GetObject of {}: the reply is an HTML page (check s3.endpoint)",
                        key);
    }
    if (std::cmp_not_equal(size, range.length) && reply.GetETag().empty() && reply.GetContentRange().empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "S3 GetObject of {}: the reply has neither an ETag nor a Content-Range (check s3.endpoint)",
                        key);
    }
    return TaggedObject{buffer.slice(0, size), reply.GetETag()};
  }

  // The reply of a server that returns no checksum equals that of a gateway with an empty page.
  Status check_stored_tail(const std::string& key, const Buffer& body, const CallContext& context) {
    if (body.empty()) return {};
    const Result<Buffer> tail = get_object(key, {body.size() - 1, 1}, context);
    if (tail && std::ranges::equal(tail->span(), body.span().last(1))) return {};
    return make_error(ErrorCode::kUnavailable,
                      "S3 PutObject of {}: the reply has no checksum, and a read does not confirm the object: {}", key,
                      tail ? "its last byte differs" : tail.error().message);
  }

  template <typename Send>
  auto send_request(std::string_view operation, const std::string& key, const CallContext& context, const Send& send)
      -> Result<std::remove_cvref_t<decltype(send().GetResult())>> {
    get_store_metrics().requests.Increment();
    const ScopedSdkContext scope(context);
    auto outcome = send();
    if (outcome.IsSuccess()) {
      if (access_state_.exchange(AccessState::kAccepted) == AccessState::kRejected) clear_problem(kProblemComponent);
      return outcome.GetResultWithOwnership();
    }

    const Aws::S3::S3Error& error = outcome.GetError();
    const int status = static_cast<int>(error.GetResponseCode());
    if (status == 503 || status == 429) throttled_requests_.Increment();
    const auto [code, setting] = classify_error(error);
    auto failure = make_error(code, "S3 {} of s3://{}/{}{} failed: {}{}{}", operation, bucket_, key_prefix_, key,
                              status > 0 ? std::format("HTTP {} {}: ", status, error.GetExceptionName()) : "",
                              error.GetMessage(), setting.empty() ? "" : std::format(" (check {})", setting));
    if (code == ErrorCode::kPermissionDenied) handle_rejection(error.GetExceptionName(), failure.error());
    return failure;
  }

  // Makes `error` transient if other credentials may cure it. A key that was never accepted is a wrong setting, and
  // one that is no longer accepted was rotated.
  void handle_rejection(std::string_view error_name, Error& error) {
    const bool was_accepted = access_state_ != AccessState::kUntested;
    credentials_->invalidate();
    if (!is_expiry_error_name(error_name) && !(was_accepted && is_wrong_key_error_name(error_name))) {
      return;
    }
    error.code = ErrorCode::kUnavailable;
    if (!was_accepted) return;
    set_problem(kProblemComponent, error.message);
    access_state_ = AccessState::kRejected;
  }

  const AwsSdk sdk_;
  const std::string bucket_;
  const std::string key_prefix_;
  const std::shared_ptr<ReloadableCredentials> credentials_;
  const Aws::S3::S3Client client_;
  std::atomic<uint32_t> replacement_count_ = 0;  // Since the last listing of versions.
  std::atomic<AccessState> access_state_ = AccessState::kUntested;
  prometheus::Counter& throttled_requests_ = get_counter("s3_throttled_requests", "S3 replies with status 503 or 429");
};

}  // namespace

Result<std::set<uint64_t>> list_numbered_objects(S3Bucket& bucket, const std::string& key_prefix,
                                                 std::string_view key_suffix, const CallContext& context) {
  std::set<uint64_t> numbers;
  std::string continuation_token;
  do {
    const ObjectPage page = TRY(net::retry_while_unavailable(
        context, [&] { return bucket.list_objects(key_prefix, continuation_token, context); }));
    for (const ObjectPage::Object& object : page.objects) {
      const std::string_view name = std::string_view(object.key).substr(key_prefix.size());
      uint64_t number = 0;
      std::from_chars(name.begin(), name.end(), number);
      if (name == std::format("{}{}", number, key_suffix)) numbers.insert(number);
    }
    continuation_token = page.continuation_token;
  } while (!continuation_token.empty());
  return numbers;
}

Result<std::unique_ptr<S3Bucket>> open_s3_bucket(const S3Options& options, const CallContext& context) {
  const ScopedSdkContext scope(context);
  auto bucket = std::make_unique<SdkBucket>(options);
  if (!bucket->has_credentials()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "no AWS credentials for {}: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, write "
                      "~/.aws/credentials, or give the machine an IAM role",
                      options.format_location());
  }
  return bucket;
}

}  // namespace sparsefs::store
