#include "etcd/record_checksum.h"

#include <spdlog/fmt/fmt.h>

#include "base/checksum.h"

namespace sparsefs::etcd {
namespace {

constexpr std::string_view kFieldPrefix = R"(,"crc32c":")";
constexpr size_t kSuffixLength = kFieldPrefix.size() + std::string_view(R"(01234567"})").size();

// Returns what replaces the closing brace of `value`.
std::string format_suffix(std::string_view key, std::string_view value) {
  return std::format(R"({}{:08x}"}})", kFieldPrefix,
                     compute_crc32c(as_byte_span(value), compute_crc32c(as_byte_span(key))));
}

bool has_suffix(std::string_view stored_value) {
  return stored_value.size() >= kSuffixLength &&
         stored_value.substr(stored_value.size() - kSuffixLength).starts_with(kFieldPrefix);
}

std::string remove_suffix(std::string_view stored_value) {
  return std::string(stored_value.substr(0, stored_value.size() - kSuffixLength)) + '}';
}

}  // namespace

bool needs_record_checksum(std::string_view key, std::string_view value) {
  return key.starts_with("sparsefs/") && value.starts_with("{\"") && value.ends_with('}');
}

uint64_t get_checksum_format_version(std::string_view key) { return key.starts_with("sparsefs/entry/") ? 4 : 3; }

std::string add_record_checksum(std::string_view key, std::string value) {
  if (needs_record_checksum(key, value)) value.replace(value.size() - 1, 1, format_suffix(key, value));
  return value;
}

bool has_wrong_record_checksum(std::string_view key, std::string_view stored_value) {
  return has_suffix(stored_value) && !stored_value.ends_with(format_suffix(key, remove_suffix(stored_value)));
}

Result<std::string> verify_record_checksum(std::string_view key, std::string stored_value) {
  // A record whose first or last characters are corrupt is not valid JSON.
  if (!needs_record_checksum(key, stored_value) || !has_suffix(stored_value)) return stored_value;
  std::string value = remove_suffix(stored_value);
  if (stored_value.ends_with(format_suffix(key, value))) return value;
  return make_error(ErrorCode::kCorrupt, "the record {} does not match its checksum", fmt::format("{:?}", key));
}

// The last field is followed by ',' or '}', and both sort before '~'.
std::array<Compare, 2> require_record(const std::string& key, std::string_view value) {
  const std::string fields(value.substr(0, value.size() - 1));
  constexpr Compare::Target kTarget = Compare::Target::kValue;
  return {Compare{.key = key, .target = kTarget, .comparison = Compare::Operator::kGreater, .value = fields},
          Compare{.key = key, .target = kTarget, .comparison = Compare::Operator::kLess, .value = fields + '~'}};
}

// '|' sorts between ',' and '}'.
Compare require_checksum(const std::string& key, std::string_view value) {
  return {.key = key,
          .target = Compare::Target::kValue,
          .comparison = Compare::Operator::kLess,
          .value = std::string(value.substr(0, value.size() - 1)) + '|'};
}

}  // namespace sparsefs::etcd
