#pragma once

#include <map>
#include <string>
#include <vector>

#include "vfs/flush/killed_writer_table.h"

// The state of the flush rules (flush_rules.h) for one open file. It holds only values, so a copy is independent, and a
// handover carries it whole. See FlushNumber for the members named `*_flush`.

namespace sparsefs::vfs {

// Numbers the writable handles of one file from 1, in the order of their opens.
using HandleId = uint64_t;
// A handle that is read-only, revoked or released.
inline constexpr HandleId kUntrackedHandle = 0;

// As much as is known of the process behind a request. Either member may be 0.
struct ProcessIdentity {
  ProcessId id = kUnknownProcess;
  uint64_t lock_owner = 0;
};

enum class ChangeKind {
  kWrite,  // Also fallocate and clone.
  // Does not make the process a writer of a handle that a failed writer shares: the shell of `sh -c 'cmd > file'` has
  // truncated the file, but cannot finish the save.
  kTruncation,
};

// A copy of what FileHandle knows. The first four members never change, so they need no observation.
struct HandleObservation {
  bool is_mappable = false;
  bool is_write_only = false;
  bool uses_page_cache = false;
  uint64_t open_tick_count = 0;
  bool is_active = false;
  bool is_appending = false;
  bool is_mapped = false;
  bool has_accessed = false;
  bool has_read_pages = false;
  bool has_taken_range_lock = false;
  bool has_taken_non_sqlite_lock = false;
};

// A copy of what the overlay and the kernel inode know of the file.
struct FileObservation {
  overlay::FileState contents;
  std::string name;
  metadata::CommitPolicy commit_policy = metadata::CommitPolicy::kClose;
  bool may_have_cached_pages = false;
  bool has_lock_holder = false;     // The file is locked, and an unreleased handle has requested a lock.
  bool is_publication_due = false;  // See UnsyncedWriteMarker.
};

// A process that has opened a handle, or changed the file through it.
struct ProcessRecord {
  ProcessIdentity process;
  bool is_opener = false;
  bool has_written = false;
  bool has_truncated = false;
  bool has_closed = false;
  bool may_have_closed = false;  // A close has begun. DuplicateFound can be mistaken, and leaves it set.
  FlushNumber change_flush = 0;
};

struct HandleRecord {
  HandleObservation observed;
  std::vector<ProcessRecord> processes;
  FlushNumber change_flush = 0;
  FlushNumber positioned_write_flush = 0;  // Of a write without O_APPEND.
  FlushNumber failure_flush = 0;           // A writer that shares the handle died, or its close failed.
  FlushNumber killed_holder_flush = 0;   // The last close was the death of a process that is not known to have written.
  FlushNumber deferred_close_flush = 0;  // The close of a duplicate left a truncation uncommitted.
  FlushNumber killed_command_flush = 0;  // A holder was killed after that close, and before any write.
  FlushNumber possible_store_flush = 0;  // Of a writeback whose stores may have come from a mapping of this handle.
  // A close has failed for an earlier discard. It may be that of a duplicate, whose result is often ignored.
  bool has_discard_error = false;
  // The writable descriptors of the file that the opener had before this open, less those that it has closed since.
  int64_t other_descriptor_count = 0;
  bool opener_may_have_mapping = false;
  // The first handle that was opened after this one was mapped. Writeback names the handle whose first mapping is the
  // newest, so while it names this one, that handle and later ones are not mapped.
  HandleId first_open_after_mapping = kUntrackedHandle;
  uint64_t mapping_number = 0;          // Its index, from 1, among the handles that were found to be mapped, or 0.
  uint64_t checked_mapping_number = 0;  // The highest one at the last check of its opener.
  bool has_skipped_check = false;
  bool was_only_mapping = false;  // When it was first mapped, no process but its opener had a shared writable mapping.
  bool has_seen_mapping = false;  // In an opener that had no other O_RDWR handle.
};

// The writable handles of the file, and their processes. The kernel sends FLUSH for every descriptor that goes away, so
// a process that has closed none since its open or its last change still holds the file.
struct WriterTable {
  std::map<HandleId, HandleRecord> handles;
  HandleId last_handle_id = kUntrackedHandle;
  uint64_t mapped_handle_count = 0;
  // These cover released handles too.
  FlushNumber change_flush = 0;
  FlushNumber writeback_flush = 0;
  FlushNumber positioned_write_flush = 0;
  FlushNumber unlocked_change_flush = 0;  // Of a change while the file had no write lock.
  FlushNumber closed_change_flush = 0;    // Of a change whose process has closed the file without being killed.
};

struct FlushState {
  // Past this many processes on one handle, those that have closed it and have no pending change are removed.
  size_t max_process_count = 0;
  FileObservation file;
  CloseState close;
  WriterTable writers;
  KilledWriterTable killed_writers;
  // By thread ID and lock owner. Saves a read of /proc for each write.
  std::map<std::pair<ThreadId, uint64_t>, ProcessId> process_by_thread;
  size_t running_change_count = 0;  // See RunningChange.
  ProcessTime last_kill_time;
  // Of the last death, or RELEASE, that has left changes to a commit in the background.
  FlushNumber orphaned_change_flush = 0;
  // The time of the first, and the date of the last, pending failure whose writer got no error.
  std::optional<ProcessTime> unreported_failure_time;
  FlushNumber unreported_failure_flush = 0;
  bool is_discard_requested = false;     // The next resolution does not wait for RELEASE.
  bool is_resolution_postponed = false;  // Until `running_change_count` is 0.
  // A page writeback has failed. The kernel then fails one close by itself, and sends no FLUSH for it.
  bool may_miss_close = false;
  bool is_stopped = false;
  bool is_discard_caused_by_stop = false;  // And not by an earlier kill.

  // Whether an event with the date `flush` is neither committed nor discarded.
  bool is_pending(FlushNumber flush) const { return close.is_pending(flush); }
  bool has_handle(HandleId handle_id) const { return writers.handles.contains(handle_id); }
  bool has_pending_writeback() const { return is_pending(writers.writeback_flush); }
  // Whether a killed writer or a failed close has left changes, or may turn out to have.
  bool has_failure() const { return close.phase != ClosePhase::kNormal || killed_writers.has_unclassified_death(); }
};

}  // namespace sparsefs::vfs
