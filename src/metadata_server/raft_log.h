#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace sparsefs::metadata_server {

// The last entry of a Raft log. The order is the one in which Raft compares the logs of candidates.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  LogPosition position;
  uint64_t cluster_id = 0;  // etcd's, which it derives from the token of the bootstrap.
};

// Reads the write-ahead log of a stopped etcd, up to the first torn or corrupt record. With no log, it returns zeros.
Result<LogSummary> read_log_summary(const std::filesystem::path& etcd_directory);

}  // namespace sparsefs::metadata_server
