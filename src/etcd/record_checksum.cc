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

}  // namespace

bool needs_record_checksum(std::string_view key, std::string_view value) {
  return key.starts_with("sparsefs/") && value.starts_with("{\"") && value.ends_with('}');
}

uint64_t get_checksum_format_version(std::string_view key) { return key.starts_with("sparsefs/entry/") ? 4 : 3; }

std::string add_record_checksum(std::string_view key, std::string value) {
  if (needs_record_checksum(key, value)) value.replace(value.size() - 1, 1, format_suffix(key, value));
  return value;
}

Result<std::string> verify_record_checksum(std::string_view key, std::string stored_value) {
  // A record whose first or last characters are corrupt is not valid JSON.
  if (stored_value.size() < kSuffixLength || !needs_record_checksum(key, stored_value)) return stored_value;
  const size_t suffix_offset = stored_value.size() - kSuffixLength;
  const std::string_view suffix = std::string_view(stored_value).substr(suffix_offset);
  if (!suffix.starts_with(kFieldPrefix)) return stored_value;
  std::string value = stored_value.substr(0, suffix_offset) + '}';
  if (suffix == format_suffix(key, value)) return value;
  return make_error(ErrorCode::kCorrupt, "the record {} does not match its checksum", fmt::format("{:?}", key));
}

// The last field is followed by ',' or '}', and both sort before '~'.
std::array<Compare, 2> require_record(const std::string& key, std::string_view value) {
  const std::string fields(value.substr(0, value.size() - 1));
  constexpr Compare::Target kTarget = Compare::Target::kValue;
  return {Compare{.key = key, .target = kTarget, .comparison = Compare::Operator::kGreater, .value = fields},
          Compare{.key = key, .target = kTarget, .comparison = Compare::Operator::kLess, .value = fields + '~'}};
}

}  // namespace sparsefs::etcd
