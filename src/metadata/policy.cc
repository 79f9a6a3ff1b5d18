#include "metadata/policy.h"

#include <spdlog/fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>
#include <utility>

#include "base/config_reader.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kInheritValue = "inherit";
// In the order of the enumerators.
constexpr std::array<std::string_view, 3> kCommitNames{"close", "fsync", "always"};
constexpr std::array<std::string_view, 3> kConflictNames{"replace", "refuse", "append"};
constexpr std::array<std::string_view, 2> kVisibilityNames{"host", "open"};
constexpr std::array<std::string_view, 2> kLockNames{"cluster", "lmdb"};

template <typename Enum>
Result<std::optional<Enum>> parse_enum(std::string_view key, std::string_view value,
                                       std::span<const std::string_view> names) {
  if (value == kInheritValue) return std::nullopt;
  const auto name = std::ranges::find(names, value);
  if (name != names.end()) return static_cast<Enum>(name - names.begin());
  return make_error(ErrorCode::kInvalidArgument, "{}",
                    fmt::format("{} must be {} or inherit, got {:?}", key, fmt::join(names, ", "), value));
}

Result<std::optional<uint32_t>> parse_keep_revisions(std::string_view value) {
  if (value == kInheritValue) return std::nullopt;
  uint32_t count = 0;
  const bool is_number = std::from_chars(value.begin(), value.end(), count).ptr == value.end();
  if (is_number && count >= 1 && count <= kMaxPolicyRevisionCount) return count;
  return make_error(ErrorCode::kInvalidArgument, "keep_revisions must be between 1 and {} or inherit, got {}",
                    kMaxPolicyRevisionCount, fmt::format("{:?}", value));
}

Result<std::optional<Duration>> parse_keep_for(std::string_view value) {
  if (value == kInheritValue) return std::nullopt;
  const Result<Duration> duration = parse_duration(value);
  if (duration) return *duration;
  return make_error(ErrorCode::kInvalidArgument, "keep_for: {}", duration.error().message);
}

}  // namespace

Policy merge_policies(const Policy& policy, const Policy& fallback) {
  const auto choose_value = [&](auto key) { return (policy.*key).has_value() ? policy.*key : fallback.*key; };
  return {choose_value(&Policy::commit),         choose_value(&Policy::conflict), choose_value(&Policy::visibility),
          choose_value(&Policy::keep_revisions), choose_value(&Policy::keep_for), choose_value(&Policy::locks)};
}

Result<Policy> assign_policy_values(Policy policy, const PolicyValues& values) {
  for (const auto& [key, value] : values) {
    if (key == "commit") {
      policy.commit = TRY(parse_enum<CommitPolicy>(key, value, kCommitNames));
    } else if (key == "conflict") {
      policy.conflict = TRY(parse_enum<ConflictPolicy>(key, value, kConflictNames));
    } else if (key == "visibility") {
      policy.visibility = TRY(parse_enum<VisibilityPolicy>(key, value, kVisibilityNames));
    } else if (key == "locks") {
      policy.locks = TRY(parse_enum<LockPolicy>(key, value, kLockNames));
    } else if (key == "keep_revisions") {
      policy.keep_revisions = TRY(parse_keep_revisions(value));
    } else if (key == "keep_for") {
      policy.keep_for = TRY(parse_keep_for(value));
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not a policy key: use commit, conflict, visibility, locks, keep_revisions or keep_for",
                        fmt::format("{:?}", key));
    }
  }
  return policy;
}

PolicyValues format_policy_values(const Policy& policy) {
  PolicyValues values;
  if (policy.commit) values["commit"] = kCommitNames.at(std::to_underlying(*policy.commit));
  if (policy.conflict) values["conflict"] = kConflictNames.at(std::to_underlying(*policy.conflict));
  if (policy.visibility) values["visibility"] = kVisibilityNames.at(std::to_underlying(*policy.visibility));
  if (policy.locks) values["locks"] = kLockNames.at(std::to_underlying(*policy.locks));
  if (policy.keep_revisions) values["keep_revisions"] = std::to_string(*policy.keep_revisions);
  if (policy.keep_for) values["keep_for"] = format_duration(*policy.keep_for);
  return values;
}

}  // namespace sparsefs::metadata
