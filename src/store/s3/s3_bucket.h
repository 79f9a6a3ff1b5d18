#pragma once

#include <memory>
#include <set>

#include "base/buffer.h"
#include "base/call_context.h"
#include "store/s3/s3_options.h"

namespace sparsefs::store {

struct ObjectPage {
  struct Object {
    std::string key;
    uint64_t size = 0;
  };

  std::vector<Object> objects;
  std::string continuation_token;  // Empty on the last page. An earlier page may have no objects.
};

struct TaggedObject {
  Buffer body;
  std::string etag;
};

// The S3 requests that sparsefs makes, with keys relative to s3.prefix. Each call is a single attempt that ends when
// its context expires; kUnavailable marks a failure to retry, throttling included. Thread-safe.
class S3Bucket {
 public:
  static constexpr size_t kMaxDeleteCount = 1000;

  virtual ~S3Bucket() = default;

  // The server checks the body against a CRC-32C. With `only_if_absent`, an existing key is kExists, and a server
  // that does not implement the condition may give kUnsupported.
  virtual Status put_object(const std::string& key, const Buffer& body, bool only_if_absent,
                            const CallContext& context) = 0;
  // A put that fails with kExists unless the object has `etag`, or is absent for an empty one. A server may instead
  // give kNotFound for an absent object, or ignore the condition. Returns the new ETag, or an empty string if the reply
  // does not prove the put.
  virtual Result<std::string> replace_object(const std::string& key, const Buffer& body, const std::string& etag,
                                             const CallContext& context) = 0;
  // In a bucket with versioning, each replace_object() leaves a version, and servers slow down or refuse more. This
  // deletes up to kMaxDeleteCount noncurrent ones. It makes no request until enough calls may have left one, or failed.
  virtual Status delete_replaced_versions(const std::string& /*key*/, const CallContext& /*context*/) { return {}; }
  // Returns the first `max_size` bytes.
  virtual Result<TaggedObject> get_tagged_object(const std::string& key, uint64_t max_size,
                                                 const CallContext& context) = 0;
  // Returns fewer bytes if the object ends inside `range`. A missing key is kNotFound.
  virtual Result<Buffer> get_object(const std::string& key, ByteRange range, const CallContext& context) = 0;
  // Returns at most 1000 objects.
  virtual Result<ObjectPage> list_objects(const std::string& key_prefix, const std::string& continuation_token,
                                          const CallContext& context) = 0;
  // Fails if the deletion of any key fails; `keys` then holds those to retry. Deleting a missing key succeeds.
  virtual Status delete_objects(std::vector<std::string>& keys, const CallContext& context) = 0;
};

// Returns each N for which an object has the key `key_prefix`, N in decimal, `key_suffix`. Retries each request.
Result<std::set<uint64_t>> list_numbered_objects(S3Bucket& bucket, const std::string& key_prefix,
                                                 std::string_view key_suffix, const CallContext& context);

// Fails if no source has credentials. Sends nothing to the bucket.
Result<std::unique_ptr<S3Bucket>> open_s3_bucket(const S3Options& options, const CallContext& context);

}  // namespace sparsefs::store
