#pragma once

#include <cstdint>
#include <optional>

#include "overlay/open_file.h"

namespace sparsefs::vfs {

// What has happened to the unsynced changes of an open file, in order of severity.
//
//   From                        Event                                            To
//   any                         record_failure() with a more severe phase        that phase
//   any but kWritebackFailed    a flush that began after the failure succeeds    kNormal
//   kAbandoned                  such a flush covers all but a lesser failure     kCloseFailed
//   any but kNormal             resolve() finds no changes, or returns kDiscard  kNormal
//
// No other transition exists. In particular, a failed fsync changes nothing.
enum class ClosePhase {
  kNormal,
  kUnsynced,         // The last writable handle of a file with `commit=fsync` was released.
  kCloseFailed,      // A close, or a commit that no process waited for, failed.
  kAbandoned,        // A writer was killed in a checkpoint edit, so only an fsync may commit.
  kWritebackFailed,  // Stores to a mapping are missing, so nothing may be committed.
};

enum class FailureAction {
  kKeep,     // Nothing is to be done now.
  kDiscard,  // The changes become a draft, and the file returns to its last commit.
};

// Numbers the flushes of one file from 1, in the order in which they begin. A member named `*_flush` dates an event by
// the first flush that covers it, and is 0 if the event has not happened.
//
// Unlike overlay::ChangeNumber, it also orders events that change no byte, such as a failed close, and changes that
// are not applied yet (journal/flush-transition-function.md).
using FlushNumber = uint64_t;

// Whether a failure is pending, and which events are committed or discarded. Part of FlushState.
//
// Invariants:
// - The phase is kNormal, or its last failure is not covered by a successful flush.
// - No flush begins in kWritebackFailed.
// - No failure is resolved while a flush is running.
struct CloseState {
  ClosePhase phase = ClosePhase::kNormal;
  size_t running_flush_count = 0;
  FlushNumber next_flush = 1;       // The date of an event that happens now.
  FlushNumber completed_flush = 0;  // The events up to this date are committed or discarded.
  FlushNumber failure_flush = 0;
  FlushNumber abandonment_flush = 0;

  bool is_flushing() const { return running_flush_count > 0; }
  // Whether an event with the date `flush` is neither committed nor discarded.
  bool is_pending(FlushNumber flush) const { return flush > completed_flush; }

  // Must precede the flush's cut. Returns nothing in kWritebackFailed.
  std::optional<FlushNumber> begin_flush();
  void end_flush(FlushNumber flush, bool has_succeeded);
  void record_failure(ClosePhase failure_phase) { record_failure(failure_phase, next_flush); }
  // For a failure with the date `flush`, which must be pending.
  void record_failure(ClosePhase failure_phase, FlushNumber flush);
  // The caller must carry out the result before any other event.
  FailureAction resolve(const overlay::FileState& file, bool may_be_flushed);
};

}  // namespace sparsefs::vfs
