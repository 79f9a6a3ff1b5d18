#pragma once

#include <functional>
#include <optional>

#include "overlay/layer_stack.h"
#include "store/put_trace.h"

namespace sparsefs::overlay {

// The thread that issued a write. One write() may arrive as several pieces, and a cut must not fall between them.
using WriterId = uint32_t;
inline constexpr WriterId kUnknownWriter = 0;

// The last commit of a file on this host, or the head that was opened.
struct CommittedBase {
  format::Revision revision;
  metadata::CommitResult commit;  // Names the history entry.
  Timestamp mtime;
  std::shared_ptr<metadata::BasePin> pin;
  // A commit on the same pin whose changes were discarded while its outcome was unknown.
  std::shared_ptr<PendingCommit> discarded_commit;
  // Pins the last commit if that was a moved append. `revision` is then in no history entry, and lacks other hosts'
  // rows.
  std::shared_ptr<metadata::BasePin> moved_append_pin;
};

// The last draft of changes that are still uncommitted. The next draft or commit that includes them deletes it.
struct SavedDraft {
  ChangeNumber last_change = 0;
  etcd::Sequence sequence = 0;
  std::string history_key;
};

// The plain values of a WriteState, which a handover carries whole.
struct WriteRecord {
  metadata::CommitResult base_commit;
  Timestamp base_mtime;
  Timestamp mtime;
  Timestamp change_time;
  std::optional<WriterId> writer;  // The only writer since the last cut; kUnknownWriter if there were several.
  bool refuses_changes = false;    // The last cut has been taken.
  bool has_fold_failed = false;    // The last one in the background.
  SteadyClock::time_point last_progress_time;
  std::optional<Error> last_background_error;
  SteadyClock::time_point last_upload_error_time;
  std::optional<Error> permanent_error;
  std::optional<Error> commit_refusal;     // Fails flushes only.
  std::optional<metadata::Author> author;  // Of the last change.
  // The present time that utime(2) has given to the head. A commit must not have it too, or mirrors would skip that.
  std::optional<Timestamp> touch_time;
  // The first steps of the last two compositions that took any, and the last step, which may be a repeated one.
  SteadyClock::time_point previous_composition_time;
  SteadyClock::time_point composition_time;
  SteadyClock::time_point last_step_time;
  std::optional<SavedDraft> draft;
};

// What the writers, uploaders and flushers of one file share. A new plain value belongs in WriteRecord.
struct WriteState : WriteRecord {
  static WriteState create(const OverlayOptions& options, const CommittedBase& base);

  CommittedBase get_committed_base() const;
  Timestamp get_commit_mtime() const {
    const Timestamp cut_mtime = layers.get_cut_mtime().value_or(mtime);
    return cut_mtime == touch_time ? get_wall_time() : cut_mtime;
  }
  bool needs_background_fold(const RangeLimits& limits, bool are_retries_paused) const {
    if (permanent_error || is_fold_scheduled || (has_fold_failed && are_retries_paused)) return false;
    return discarded_commit || layers.needs_fold(limits);
  }
  // Whether each change up to `cut` is committed, or is in `draft`.
  bool is_saved(ChangeNumber cut) const { return layers.is_committed(cut) || (draft && draft->last_change >= cut); }
  // Fails once the store has denied the uploads for a few seconds of a wait that began at `start`.
  Status check_upload_access(SteadyClock::time_point start) const;
  void record_progress();
  // When a wait that began at `start` last had a reason to go on.
  SteadyClock::time_point get_progress_time(SteadyClock::time_point start) const;
  // The changes can never be committed. Keeps the first error.
  void fail_permanently(const Error& error);

  LayerStack layers;
  std::shared_ptr<metadata::BasePin> base_pin;
  std::shared_ptr<PendingCommit> discarded_commit;
  std::shared_ptr<metadata::BasePin> moved_append_pin;
  bool is_fold_scheduled = false;  // Keeps a second task out of the pool's queue.
  store::PutTrace put_trace;       // Since the last flush.
};

// A WriteState with the file's mutex. The functions passed in run under that mutex, so they must not wait, submit a
// task or wake a thread: the woken thread can preempt the holder and stall every writer. Thread-safe.
class SharedWriteState {
 public:
  SharedWriteState(const OverlayOptions& options, MemoryBudget& budget, const CommittedBase& base)
      : io_timeout_(options.io_timeout), state_(WriteState::create(options, base)), account_(budget) {}

  // Returns function(WriteState&).
  template <typename Function>
  auto access(const Function& function) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return function(state_);
  }
  // As access(), and then notify_change().
  template <typename Function>
  void update(const Function& function) EXCLUDES(mutex_) {
    access(function);
    notify_change();
  }
  // Reports the range count to the memory budget, and wakes the callers of wait_until().
  void notify_change() EXCLUDES(mutex_);

  // Returns once `is_ready` holds. Fails as check_progress() does.
  Status wait_until(const std::function<bool(const WriteState&)>& is_ready, const CallContext& limit) EXCLUDES(mutex_);
  // Fails after a permanent error, once `limit` expires, and once io_timeout has passed since `start` and since the
  // last progress, which is WriteState::get_progress_time().
  Status check_progress(SteadyClock::time_point start, const CallContext& limit) EXCLUDES(mutex_);

  // Stops the uploads and folds in flight, and fails all later changes and flushes.
  void cancel() EXCLUDES(mutex_);
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  // For one request of a background task.
  CallContext make_context() const { return {make_deadline(io_timeout_), Priority::kCommit, get_stop_token()}; }

 private:
  Result<Deadline> find_wait_deadline(SteadyClock::time_point start, const CallContext& limit) const REQUIRES(mutex_);

  const Duration io_timeout_;
  std::stop_source stop_source_;
  Mutex mutex_;
  ConditionVariable state_changed_;
  WriteState state_ GUARDED_BY(mutex_);
  MemoryBudget::Account account_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
