#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <set>

#include "base/result.h"

// Reads and extends the write-ahead log of a stopped etcd.
namespace sparsefs::metadata_server {

// The last entry of a Raft log. The order is the one in which Raft compares the logs of candidates.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
  // The entries of term 1 are only the initial membership.
  bool has_data() const { return term > 1; }
};

struct MemberIdentity {
  uint64_t cluster_id = 0;  // etcd derives it from the token of the bootstrap.
  uint64_t member_id = 0;

  bool operator==(const MemberIdentity&) const = default;
};

struct LogSummary {
  LogPosition position;
  uint64_t term = 0;  // The highest that the member has seen, which may be past that of its last entry.
  MemberIdentity identity;
  bool was_promoted = false;     // The log has a committed entry that makes this member a voter.
  std::set<uint64_t> voter_ids;  // As of the last entry, whether or not that is committed.

  bool operator==(const LogSummary&) const = default;
};

// Reads each file of the log up to its first torn or corrupt record. Later files still count, although etcd refuses
// such a log: corruption at its start must not make the disk look empty. With no log, it returns zeros.
Result<LogSummary> read_log_summary(const std::filesystem::path& etcd_directory);

// Like read_log_summary(), for the bytes of one file of the log, and without `voter_ids`.
LogSummary summarize_log_segment(std::string_view segment);

// Durably creates a log without entries, from which etcd starts as the member `identity`.
Status create_empty_log(const std::filesystem::path& etcd_directory, const MemberIdentity& identity);

// Durably makes the member refuse every leader of a term below `term`, and every candidate of a term up to `term`.
// Drops a torn or corrupt tail.
Status raise_log_term(const std::filesystem::path& etcd_directory, uint64_t term);

// Like raise_log_term(), and marks every entry as committed. Only for --force-new-cluster, which drops the entries past
// the stored commit index. etcd stores that index late, so the database may have applied them, and the members that
// then replay the log would diverge from it.
Status commit_whole_log(const std::filesystem::path& etcd_directory, uint64_t term);

}  // namespace sparsefs::metadata_server
