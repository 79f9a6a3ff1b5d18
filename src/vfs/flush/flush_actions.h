#pragma once

#include <variant>

#include "vfs/flush/flush_state.h"

// The outputs of the flush rules (flush_rules.h). FlushExecutor carries them out in order, before the next event.

namespace sparsefs::vfs {

// Why a change or a flush fails with kIo.
enum class Refusal { kFailedWriter, kFailedWriteback, kStopped };

// How a flush gets a cut between whole writes.
enum class CutMode { kInodeIsLocked, kUseBarrier };

namespace actions {

// The base of an action that the sender of the event carries out.
struct ForSender {};

struct Refuse : ForSender {
  Refusal refusal = Refusal::kFailedWriter;
};
// The reads of /proc that must precede the reply to a page read.
struct InspectMappings : ForSender {
  std::map<HandleId, ProcessId> openers;  // Of O_RDWR handles. None has had a usable mapping so far.
  uint64_t mapped_handle_count = 0;
  // Set once for the file's first mapped handle, if handles of other processes were opened before that mapping.
  HandleId first_mapped_handle_id = kUntrackedHandle;
  ProcessId first_mapper_id = kUnknownProcess;
};
// The flush of a cancelled close goes on in the background, and ends with BackgroundCommitEnded.
struct ContinueCommit : ForSender {};

// Background tasks.

// Takes a cut now, sends BackgroundCutTaken, and commits the cut. With CutMode::kUseBarrier there is no cut while a
// write() may be running. BarrierReached or BarrierFailed then follows for `death`, and nothing without one.
struct StartCommit {
  CutMode mode = CutMode::kInodeIsLocked;
  std::optional<Death> death;
};
// Finds out whether the changes, as they are now, are a checkpoint edit, and sends DeathClassified.
struct ClassifyDeath {
  DeathId death_id = 0;
  DeathPolicy policy = DeathPolicy::kProtectCheckpoint;
  bool needs_synced_base = false;  // An unsynced base is not protected.
  // A process that may have called exit instead, which only its end will show.
  std::optional<ProcessId> exiting_process_id;
};
// Cancels the running periodic commit unless has_living_writer() holds. ClassifyDeath does that too.
struct CancelPeriodicCommit {};
// Sends ResolutionBegan from another thread, because the invalidation of pages can wait for the caller's request.
struct StartResolution {};
// Makes the changes a draft. The revoked handles are no longer tracked.
struct DiscardChanges {
  ClosePhase cause = ClosePhase::kAbandoned;
  std::optional<ProcessTime> unreported_failure_time;
  ProcessTime time;
  bool is_caused_by_stop = false;
  std::vector<HandleId> changed_handle_ids;  // See FileHandle::has_lost_changes().
  std::vector<HandleId> revoked_handle_ids;
};

// The calls of DiscardRecorder and DiscardTable with the same names.

struct RecordFirstWrite {};
struct RecordChange {};
struct RecordCleanFile {};
struct RecordSuccessfulFlush {};
struct RecordConflict {};
struct RecordFailedTruncation {};
struct RecordClose {
  ProcessTime time;
  bool may_be_continued = false;
};
struct RecordCloser {
  ProcessId process_id = kUnknownProcess;
};
struct SetMapped {
  bool is_mapped = false;
};

// Bookkeeping.

// See KernelInode::has_positioned_writes().
struct SetPositionedWrites {
  bool has_writes = false;
};
struct UntrackHandle {
  HandleId handle_id = kUntrackedHandle;
};
struct ClearExitWatches {};
// With `commit=fsync`, only RELEASE shows that a close was the last, so later calls wait a while for it.
struct SetReleaseDeadline {};
struct WakeWaiters {};

using Action =
    std::variant<Refuse, InspectMappings, ContinueCommit, StartCommit, ClassifyDeath, CancelPeriodicCommit,
                 StartResolution, DiscardChanges, RecordFirstWrite, RecordChange, RecordCleanFile,
                 RecordSuccessfulFlush, RecordConflict, RecordFailedTruncation, RecordClose, RecordCloser, SetMapped,
                 SetPositionedWrites, UntrackHandle, ClearExitWatches, SetReleaseDeadline, WakeWaiters>;

}  // namespace actions

using FlushActions = std::vector<actions::Action>;

// Returns the first action of type `Action` in `actions`, or null.
template <typename Action>
const Action* find_action(const FlushActions& actions) {
  for (const auto& action : actions) {
    if (const auto* found = std::get_if<Action>(&action)) return found;
  }
  return nullptr;
}

}  // namespace sparsefs::vfs
