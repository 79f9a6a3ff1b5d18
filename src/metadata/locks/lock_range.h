#pragma once

#include <compare>
#include <cstdint>

namespace sparsefs::metadata {

enum class LockMode { kShared, kExclusive };

inline constexpr uint64_t kMaxLockOffset = INT64_MAX;

// The bytes of a file that a lock covers, and its mode.
struct LockRange {
  LockMode mode = LockMode::kShared;
  uint64_t first = 0;
  uint64_t last = kMaxLockOffset;  // Inclusive.

  bool is_exclusive() const { return mode == LockMode::kExclusive; }
  bool is_whole_file() const { return first == 0 && last == kMaxLockOffset; }
  bool overlaps(const LockRange& other) const { return first <= other.last && other.first <= last; }
  bool conflicts_with(const LockRange& other) const {
    return overlaps(other) && (is_exclusive() || other.is_exclusive());
  }
  // Whether it conflicts with everything that `other` conflicts with.
  bool covers(const LockRange& other) const { return mode >= other.mode && first <= other.first && other.last <= last; }
  auto operator<=>(const LockRange&) const = default;
};

}  // namespace sparsefs::metadata
