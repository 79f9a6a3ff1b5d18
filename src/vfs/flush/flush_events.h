#pragma once

#include <variant>

#include "metadata/session/session.h"
#include "vfs/flush/close_rules.h"
#include "vfs/flush/flush_state.h"

// The inputs of the flush rules (flush_rules.h).

namespace sparsefs::vfs {

// The process behind a FLUSH.
struct ClosingProcess {
  ProcessIdentity process;
  ProcessPhase phase = ProcessPhase::kRunning;
  ProcessTime end_time;   // Of a running one, that of its close, and only with `commit=fsync`.
  int signal_number = 0;  // See ProcessStatus.
};

// One request of a write, truncation, fallocate or clone by a process.
struct Change {
  HandleId handle_id = kUntrackedHandle;
  ProcessIdentity process;
  ChangeKind kind = ChangeKind::kWrite;
  bool is_appending = false;
  bool is_write_locked = false;
};

// One request of page writeback, which names no process.
struct Writeback {
  HandleId handle_id = kUntrackedHandle;
  bool uses_page_cache = false;
  bool is_write_locked = false;
};

namespace events {

// The base of an event whose rule reads FlushState::file or HandleRecord::observed. FileObserved and HandlesObserved
// must directly precede it. The events of each write do without, because an observation takes mount-wide locks.
struct NeedsObservation {};

struct FileObserved {
  FileObservation file;
};
struct HandlesObserved {
  std::vector<std::pair<HandleId, HandleObservation>> handles;
};

// Handles.

// The handle gets the ID after WriterTable::last_handle_id.
struct HandleOpened : NeedsObservation {
  HandleObservation handle;
  ProcessIdentity opener;
};
// See HandleRecord::other_descriptor_count.
struct OtherDescriptorsCounted {
  HandleId handle_id = kUntrackedHandle;
  size_t count = 0;
};
// The process closes a descriptor of a revoked handle, or of another kernel inode of the file.
struct OtherDescriptorClosed {
  ProcessId process_id = kUnknownProcess;
};
struct HandleReleased : NeedsObservation {
  HandleId handle_id = kUntrackedHandle;
};

// Changes.

struct WriterIdentified {
  ThreadId thread_id = kUnknownThread;
  ProcessIdentity process;
};
// The process no longer has an ExitWatch, so its next write must be identified again.
struct ExitWatchRemoved {};
// May be refused.
struct ChangeRequested {
  Change change;
  bool is_first_of_thread = false;  // WriterIdentified has directly preceded it.
};
// No discard happens between these two.
struct ApplicationBegan {};
struct ApplicationEnded {};
// A flush has begun during the application of `change`, and may have taken its cut before it.
struct ChangeOvertaken {
  Change change;
  bool is_dirty = false;
};
// May be refused. Otherwise no discard happens until WritebackEnded.
struct WritebackBegan {
  Writeback writeback;
};
struct WritebackEnded {
  Writeback writeback;
};
// The kernel has marked the pages clean, so every flush fails until the changes are discarded.
struct WritebackFailed {};

// Mappings.

// A request has filled pages of a file that can be mapped for writing. Needs only HandlesObserved.
struct PagesCached {
  bool may_have_cached_pages = true;
};
// Needs only HandlesObserved. With `skips_repetitions`, leaves out the openers that were checked since the last handle
// was found to be mapped.
struct PageReadBegan {
  bool skips_repetitions = false;
};
// The results of actions::InspectMappings. The handle may have been released since.
struct OpenerInspected {
  HandleId handle_id = kUntrackedHandle;
  std::optional<bool> has_mapping;
  uint64_t mapped_handle_count = 0;
};
struct OnlyMapperFound {
  HandleId handle_id = kUntrackedHandle;
};

// Flushes.

// May be refused. Otherwise the flush has the number that CloseState::next_flush had before the event.
struct FlushRequested {
  metadata::CommitKind kind = metadata::CommitKind::kClose;
};
struct CutTaken {
  FlushNumber flush = 0;
  overlay::ChangeNumber last_change = 0;
  bool is_sync = false;
};
struct FlushEnded : NeedsObservation {
  FlushNumber flush = 0;
  bool has_succeeded = false;
};
// Follows actions::StartCommit, and is refused and numbered like FlushRequested.
struct BackgroundCutTaken {
  overlay::ChangeNumber last_change = 0;
};
struct BackgroundCommitEnded : NeedsObservation {
  FlushNumber flush = 0;
  bool has_succeeded = false;
  ProcessTime start_time;
};

// Closes. Each FLUSH of a tracked handle is CloseBegan, and then one of the next two, by choose_close_action().

struct CloseBegan {
  HandleId handle_id = kUntrackedHandle;
  ProcessIdentity process;
};
struct CloseEndedWithoutFlush : NeedsObservation {
  HandleId handle_id = kUntrackedHandle;
  ClosingProcess closer;
  CloseAction action = CloseAction::kIgnore;
  bool has_exit_watch = false;
  bool is_only_mapper = false;  // See needs_mapper_search().
};
// In place of FlushEnded.
struct CloseFlushEnded : NeedsObservation {
  enum class Outcome {
    kCommitted,
    kFailed,
    kConflict,
    kEarlierDiscard,  // The close reports that, and has taken no cut.
    kCancelled,       // The process ended during the close.
  };

  HandleId handle_id = kUntrackedHandle;
  ClosingProcess closer;
  std::optional<FlushNumber> flush;  // Nothing if FlushRequested was refused.
  Outcome outcome = Outcome::kCommitted;
  ProcessTime failure_time;
};
// The close has failed because of an earlier discard.
struct DiscardReported {
  HandleId handle_id = kUntrackedHandle;
};
// The process still has a descriptor of the handle after its failed close.
struct DuplicateFound {
  HandleId handle_id = kUntrackedHandle;
  ProcessIdentity process;
};
// The close of the temporary handle of a truncate(2) has failed.
struct TruncationFailed {};
// With `commit=fsync`, only idle inheritors still hold the changes.
struct UnsyncedCloseDetected {};

// Deaths that no FLUSH reports.

// A thread was ended in a write(). Its process is still a writer.
struct ThreadKilled : NeedsObservation {
  HandleId handle_id = kUntrackedHandle;
  ProcessIdentity process;
  ProcessTime time;
};
// A writeback has arrived while the process of find_closed_mapper() is being killed, and no other one has a mapping.
struct ClosedMapperKilled : NeedsObservation {
  HandleId handle_id = kUntrackedHandle;
  ProcessTime time;
};
// The ExitWatch of a process has shown its death. An io_uring ring drops a registered file with no FLUSH.
struct WatchedWriterKilled : NeedsObservation {
  ProcessId process_id = kUnknownProcess;
  ProcessTime time;
};
// A flush cannot wait any longer for the FLUSH of a killed process.
struct DyingWriterTimedOut : NeedsObservation {
  ProcessId process_id = kUnknownProcess;
  bool may_have_stored = false;  // To an inherited mapping.
  ProcessTime time;
};

// The results of actions::ClassifyDeath, and of a barrier for actions::StartCommit.

struct DeathClassified : NeedsObservation {
  DeathId death_id = 0;
  std::optional<overlay::ChangeNumber> protected_base;
};
// No write() is running.
struct BarrierReached : NeedsObservation {
  Death death;
};
struct BarrierFailed {
  Death death;
};

// Discards.

// A caller needs the failed changes gone, and cannot wait for the RELEASE of their handles.
struct DiscardRequested {};
// The task of actions::StartResolution runs.
struct ResolutionBegan : NeedsObservation {
  // If the phase is kCloseFailed, the handles without changes have no part in that failure.
  bool spares_unchanged_handles = false;
  ProcessTime time;
};

// The stop of the mount. Unless the first stops the file, which it does if that has no writable handle, the second
// follows.

struct StopRequested {};
struct Stopped : NeedsObservation {
  bool may_have_torn_write = false;
  ProcessTime time;
};

using Event = std::variant<FileObserved, HandlesObserved, HandleOpened, OtherDescriptorsCounted, OtherDescriptorClosed,
                           HandleReleased, WriterIdentified, ExitWatchRemoved, ChangeRequested, ApplicationBegan,
                           ApplicationEnded, ChangeOvertaken, WritebackBegan, WritebackEnded, WritebackFailed,
                           PagesCached, PageReadBegan, OpenerInspected, OnlyMapperFound, FlushRequested, CutTaken,
                           FlushEnded, BackgroundCutTaken, BackgroundCommitEnded, CloseBegan, CloseEndedWithoutFlush,
                           CloseFlushEnded, DiscardReported, DuplicateFound, TruncationFailed, UnsyncedCloseDetected,
                           ThreadKilled, ClosedMapperKilled, WatchedWriterKilled, DyingWriterTimedOut, DeathClassified,
                           BarrierReached, BarrierFailed, DiscardRequested, ResolutionBegan, StopRequested, Stopped>;

}  // namespace events
}  // namespace sparsefs::vfs
