#include "store/s3/s3_options.h"

namespace sparsefs::store {
namespace {

constexpr size_t kMaxBucketLength = 255;
constexpr size_t kMaxPrefixLength = 512;  // A key has at most 1024 bytes.

// Accepts only characters that need no escaping in a URL or in XML, and no component that a URL parser normalizes.
bool is_valid_component(std::string_view component) {
  constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  return component.find_first_not_of(kAlphabet) == std::string_view::npos &&
         component.find_first_not_of('.') != std::string_view::npos;
}

bool is_valid_prefix(std::string_view prefix) {
  for (size_t slash_index = 0; (slash_index = prefix.find('/')) != std::string_view::npos;) {
    if (!is_valid_component(prefix.substr(0, slash_index))) return false;
    prefix.remove_prefix(slash_index + 1);
  }
  return is_valid_component(prefix);
}

}  // namespace

S3Options S3Options::parse(ConfigReader& reader) {
  S3Options options;
  reader.read_string("s3.bucket", options.bucket);
  reader.read_string("s3.prefix", options.prefix);
  reader.read_string("s3.endpoint", options.endpoint);
  reader.read_string("s3.region", options.region);
  reader.read_boolean("s3.path_style", options.path_style);
  reader.read_path("s3.ca_file", options.ca_file);

  if (!options.bucket.empty() && (options.bucket.size() > kMaxBucketLength || !is_valid_component(options.bucket))) {
    reader.reject("s3.bucket", "expected a bucket name, without s3:// or a path");
  }
  options.prefix.erase(options.prefix.find_last_not_of('/') + 1);
  options.prefix.erase(0, options.prefix.find_first_not_of('/'));
  if (!options.prefix.empty() && (options.prefix.size() > kMaxPrefixLength || !is_valid_prefix(options.prefix))) {
    reader.reject("s3.prefix", "expected at most 512 letters, digits, '-', '_' and '.', with single '/' separators");
  }
  if (!options.endpoint.empty() && !options.endpoint.starts_with("http://") &&
      !options.endpoint.starts_with("https://")) {
    reader.reject("s3.endpoint", "expected a URL that starts with https:// or http://");
  }
  return options;
}

std::string S3Options::format_location() const { return std::format("s3://{}/{}", bucket, prefix); }

}  // namespace sparsefs::store
