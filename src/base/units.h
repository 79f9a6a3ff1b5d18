#pragma once

#include <chrono>
#include <cstdint>

namespace sparsefs {

inline constexpr uint64_t kKiB = uint64_t{1} << 10;
inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;
inline constexpr uint64_t kPageSize = 4 * kKiB;

using SteadyClock = std::chrono::steady_clock;
using Duration = std::chrono::milliseconds;
using Deadline = SteadyClock::time_point;
// Wall-clock time is only ever displayed; it never orders anything.
using Timestamp = std::chrono::sys_time<std::chrono::nanoseconds>;

inline Deadline make_deadline(Duration timeout) { return SteadyClock::now() + timeout; }
inline Timestamp get_wall_time() { return std::chrono::system_clock::now(); }

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
  bool operator==(const ByteRange&) const = default;
};

}  // namespace sparsefs
