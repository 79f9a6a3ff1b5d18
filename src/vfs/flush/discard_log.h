#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "vfs/flush/discard_entry.h"
#include "vfs/reserve_file.h"

namespace sparsefs::vfs {

// The local file in which DiscardTable outlives its process (docs/operations.md). It is never synced: a crash of the
// machine also ends every job that could publish a file. Not thread-safe.
class DiscardLog {
 public:
  // The changes were meant for the file that had `name` at `change_time`.
  struct Target {
    metadata::EntryName name;
    Timestamp change_time;
  };
  struct Record {
    std::optional<DiscardEntry> entry;  // `remaining_writers` and `close_number` are not stored.
    // Present while the file has uncommitted changes: the ID of its directory.
    std::optional<metadata::InodeId> dirty_directory_id;
    bool is_journal = false;  // Of a dirty file. See DiscardRecorder::is_database_journal().
    // Of a dirty file that has no known change: the kernel inodes that may have stores to a mapping.
    std::set<uint64_t> mapped_node_ids;
    std::optional<Target> target;  // Present if another host may have replaced the file.
  };
  using Records = std::map<metadata::InodeId, Record>;

  // With an empty `path`, nothing is stored.
  explicit DiscardLog(std::filesystem::path path);

  // Returns the last record of each file, unless that is empty. Skips a line that is incomplete.
  Records read_records();
  // After a failure, the record goes to the reserve. The failure is logged, and makes needs_rewrite() true.
  void append_record(metadata::InodeId inode_id, const Record& record);
  void replace_records(const Records& records);
  // `record_count` is at least the number of files that have a record.
  bool needs_rewrite(size_t record_count) const;
  // `on_failure` runs whenever the file begins to lack a record, and at once if it lacks one. It may be empty.
  void set_failure_callback(std::function<void()> on_failure);

 private:
  void store_in_reserve(metadata::InodeId inode_id, const Record& record);
  // For a file that has no record any more, while the log cannot be written.
  void cancel_logged_record(metadata::InodeId inode_id);
  void record_result(const Status& status);

  const std::filesystem::path path_;
  const std::string boot_id_;
  ReserveFile reserve_;                        // Its lines are newer than those of the file.
  bool has_reserve_failed_ = false;            // Since the last rewrite.
  std::set<metadata::InodeId> logged_ids_;     // Of the files whose last line in the log is not empty.
  std::set<metadata::InodeId> cancelled_ids_;  // Of those whose line in the reserve is empty. Any record may evict it.
  size_t line_count_ = 0;
  std::optional<Deadline> retry_time_;  // Present if the file lacks a record.
  std::function<void()> on_failure_;
};

}  // namespace sparsefs::vfs
