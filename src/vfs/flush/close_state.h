#pragma once

#include <cstdint>
#include <optional>

#include "base/state_codec.h"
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

// Orders changes and failures against flushes: a flush covers the events whose epoch is not above its own. 0 is before
// all events.
using FlushGeneration = uint64_t;

// The state machine that decides what becomes of changes whose writer did not flush them. No I/O and no lock.
//
// Invariants:
// - The phase is kNormal, or its last failure is not covered by a successful flush.
// - No flush begins in kWritebackFailed.
// - No failure is resolved while a flush is running.
class CloseState {
 public:
  ClosePhase get_phase() const { return phase_; }
  bool is_flushing() const { return flush_count_ > 0; }
  // The epoch of an event that happens now.
  FlushGeneration get_epoch() const { return epoch_; }
  // Whether the event is neither committed nor discarded.
  bool is_pending(FlushGeneration epoch) const { return epoch > settled_epoch_; }

  // Must precede the flush's cut. Returns nothing in kWritebackFailed.
  std::optional<FlushGeneration> begin_flush();
  void end_flush(FlushGeneration epoch, bool has_succeeded);
  void record_failure(ClosePhase phase) { record_failure(phase, epoch_); }
  // For a failure that happened at `epoch`, which must be pending.
  void record_failure(ClosePhase phase, FlushGeneration epoch);
  // The caller must carry out the result before any other event.
  FailureAction resolve(const overlay::FileState& file, bool may_be_flushed);

 private:
  friend StateCodec<CloseState>;

  void settle_pending_events();
  void check_invariants() const;

  ClosePhase phase_ = ClosePhase::kNormal;
  size_t flush_count_ = 0;
  FlushGeneration epoch_ = 1;
  FlushGeneration settled_epoch_ = 0;
  FlushGeneration failure_epoch_ = 0;
  FlushGeneration abandonment_epoch_ = 0;
};

}  // namespace sparsefs::vfs
