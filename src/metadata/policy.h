#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/units.h"

// The keys of a directory's policy (docs/policies.md), and their text form. No I/O.
namespace sparsefs::metadata {

inline constexpr uint64_t kMinPolicyFormatVersion = 3;
// An older release cannot read an inode that has the key `locks`.
inline constexpr uint64_t kMinLockPolicyFormatVersion = 5;
// Bounds the history that `keep_revisions` or `keep_for` gives a file, since any owner of a directory may set them.
inline constexpr uint32_t kMaxPolicyRevisionCount = 10000;

// The first value of each is its default.
enum class CommitPolicy : uint8_t { kClose, kFsync, kAlways };
enum class ConflictPolicy : uint8_t { kReplace, kRefuse, kAppend };
enum class VisibilityPolicy : uint8_t { kHost, kOpen };
enum class LockPolicy : uint8_t { kCluster, kLmdb };

// An absent key is inherited.
struct Policy {
  std::optional<CommitPolicy> commit;
  std::optional<ConflictPolicy> conflict;
  std::optional<VisibilityPolicy> visibility;
  std::optional<uint32_t> keep_revisions;
  std::optional<Duration> keep_for;
  std::optional<LockPolicy> locks;

  bool operator==(const Policy&) const = default;
};

// Values by key, as in `commit=fsync`.
using PolicyValues = std::map<std::string, std::string>;

// Returns the keys of `policy`, and those of `fallback` that it lacks.
Policy merge_policies(const Policy& policy, const Policy& fallback);
// Returns `policy` with `values` assigned. The value "inherit" removes a key. Fails with kInvalidArgument.
Result<Policy> assign_policy_values(Policy policy, const PolicyValues& values);
// Returns the keys that are present, as assign_policy_values() accepts them.
PolicyValues format_policy_values(const Policy& policy);

}  // namespace sparsefs::metadata
