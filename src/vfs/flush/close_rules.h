#pragma once

#include <functional>

#include "vfs/flush/close_state.h"
#include "vfs/process/process_inspector.h"

// What a FLUSH and a RELEASE of a writable handle do (docs/semantics.md, "Closes"). No I/O and no state.

namespace sparsefs::vfs {

enum class ProcessRole { kInheritor, kOpener, kWriter };

struct CloseFacts {
  ProcessRole role = ProcessRole::kWriter;
  ProcessPhase process_phase = ProcessPhase::kRunning;
  ClosePhase file_phase = ClosePhase::kNormal;
  bool is_dirty = true;
  bool is_unlinked = false;
  bool is_emptied = false;  // The file has 0 bytes, and its base has more.
  bool handle_has_changes = false;
  bool handle_may_have_stores = false;  // Some mapping has unsynced stores, and the handle can be mapped for writing.
  bool handle_has_accessed = false;     // Or it may have a mapping, whose use of cached pages sends no request.
  bool are_stores_foreign = false;      // They are certainly those of another process, through another handle.
  // The handle was prepared for a command, as by `> file`, and a command was killed before the first write.
  bool has_killed_command = false;
  metadata::CommitPolicy commit_policy = metadata::CommitPolicy::kClose;
};

enum class CloseAction {
  kIgnore,
  kConfirm,  // A writer's close with nothing to commit.
  kDefer,    // Until the first write's flush, or the last close.
  kCommit,
  kRefuse,
  kRecordDeath,
};

// `has_duplicate` tells whether the closer or a descendant still holds the handle. It is slow, and is called only for
// a file that is emptied.
CloseAction choose_close_action(const CloseFacts& facts, const std::function<bool()>& has_duplicate);

struct ReleaseFacts {
  bool is_last_handle = true;  // Of the writable ones.
  bool is_dirty = true;
  bool has_failure = false;  // The phase is not kNormal, or a death is being classified.
  bool handle_has_changes = false;
  bool other_handle_has_changes = false;
  // The last close of the handle was the death of a process that is not known to have written.
  bool has_killed_last_holder = false;
  bool has_killed_command = false;
  // The kernel fails one close after a failed writeback by itself, and sends no FLUSH for it.
  bool may_have_missed_close = false;
  metadata::CommitPolicy commit_policy = metadata::CommitPolicy::kClose;
  bool is_publication_due = false;  // See UnsyncedWriteMarker.
};

enum class ReleaseAction {
  kIgnore,
  kCommit,
  kCommitIfNoWriteRuns,  // Otherwise the flush of the running write's process commits.
  kRecordDeath,
  kRecordFailedClose,
  kRecordUnsyncedClose,
  kResolveFailure,
};

// What is still dirty at a RELEASE was left by no close: stores to a mapping that outlived its descriptor, or the
// truncation of a deferred close.
ReleaseAction choose_release_action(const ReleaseFacts& facts);

}  // namespace sparsefs::vfs
