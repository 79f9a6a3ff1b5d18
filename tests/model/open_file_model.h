#pragma once

#include <optional>

#include "model/checkpoint_edit.h"
#include "model/discard_error_model.h"
#include "model/handle_model.h"

namespace sparsefs::model {

// A running fsync or close.
struct Flush {
  HandleModel* handle = nullptr;
  ProcessId process_id = 0;
  bool is_close = false;
  StepIndex start_step = 0;
  size_t change_count = 0;  // At its start.
  Certainty commits;        // Unless it fails.
  Certainty is_refused;     // By a rule, so also without a fault.
  Certainty reports_discard;
};

// What the filesystem shows after a step. It only selects among the outcomes that the rules permit.
struct Observation {
  bool is_dirty = false;
  std::vector<HandleModel*> revoked_handles;  // Since the last observation.
  std::optional<Bytes> contents;              // Needed only if the file has become clean. Absent if unreadable.
};

// One file on one host, from its first open to its last release. Every method throws a Violation if its arguments
// break a rule. Each step ends with permit_background_commit(), the commits in HeadModel, check_flush_result() if a
// flush has ended, and check_observation(), in that order.
class OpenFileModel {
 public:
  OpenFileModel(const HostModel& host, HeadModel& head, DiscardErrorModel& discard_error, const StepIndex& step)
      : host_(host),
        head_(head),
        discard_error_(discard_error),
        step_(step),
        handles_(host),
        contents_(head.get_head()->contents),
        committed_{.contents = contents_,
                   .revision = head.get_head(),
                   .is_known_synced = head.get_head()->is_synced.is_certain} {}

  HandleSetModel& get_handles() { return handles_; }
  const Bytes& get_contents() const { return contents_; }
  bool ignores_truncation(uint64_t size) const {
    return size > 0 && size == contents_.size() && size == committed_.contents.size();
  }
  bool is_dirty() const { return changes_.size() > committed_.change_count; }
  bool has_unconfirmed_commit() const { return !cuts_.empty(); }
  bool may_be_abandoned() const { return is_abandoned_.is_possible; }
  bool may_be_discarded() const;
  bool has_lost_stores() const { return has_lost_stores_; }
  // True if a discard left the file behind a commit that had been sent. Its base may then leave the history.
  bool may_be_behind_own_commit() const { return may_be_behind_own_commit_; }

  // `contents` is absent if the call failed.
  void record_change(HandleModel& handle, ProcessId process_id, Change change, const std::optional<Bytes>& contents);
  Flush begin_sync(HandleModel& handle, ProcessId process_id);
  // It is reported like a close, and commits like an fsync.
  Flush begin_path_truncation(HandleModel& handle, ProcessId process_id);
  // The caller has removed the descriptor.
  Flush begin_close(HandleModel& handle, ProcessId process_id);
  // The flush may commit the contents as they are now.
  void take_cut(const Flush& flush);
  void end_flush(const Flush& flush, bool has_succeeded);
  void record_release(HandleModel& handle);
  // Precedes the addition of the new handle.
  void record_open(ProcessId process_id, bool has_succeeded);
  // To an unused name. Returns whether abandoned changes make it fail.
  Certainty record_rename();
  // The mount stops under the open file.
  void record_stop();

  void permit_background_commit();
  void check_flush_result(const Flush& flush, bool has_succeeded);
  void check_observation(const Observation& observation);

 private:
  // What the rules ask of the mount by the end of the step.
  struct StepEffects {
    Certainty commits_in_background;
    Certainty discards_abandoned_changes;
    bool resolves_failed_close = false;
    bool may_commit_failed_close = false;  // A writer that was killed had kept those changes.
  };

  CommitProgress get_progress() const;
  bool may_have_failed_close() const { return possible_failed_close_step_ > last_sync_step_; }
  Flush begin_flush(HandleModel& handle, ProcessId process_id);
  // `is_awaited`: a process waits for the commit, which may therefore replace any head.
  void add_cut(bool is_awaited);
  void record_killed_close(HandleModel& handle, ProcessId process_id);
  void record_death(Certainty is_death, Certainty is_committed_at_death);
  Certainty classify_changes() const;
  void record_failed_close(const Flush& flush);
  void check_resolution() const;
  void check_end_of_changes(const Observation& observation);
  void check_discard(const Observation& observation);

  const HostModel& host_;
  HeadModel& head_;
  DiscardErrorModel& discard_error_;
  const StepIndex& step_;
  HandleSetModel handles_;

  Bytes contents_;
  std::vector<Change> changes_;
  Cut committed_;                           // The base, or the last commit that the host knows of.
  std::vector<std::shared_ptr<Cut>> cuts_;  // Later than `committed_`, oldest first.
  size_t running_flush_count_ = 0;
  StepEffects effects_;

  Certainty is_abandoned_;
  StepIndex first_death_step_ = 0;  // Of the deaths that may have abandoned the changes.
  StepIndex last_death_step_ = 0;
  size_t failed_close_change_ = 0;  // The last change that a close has certainly failed to commit.
  // Also of a commit in the background. An fsync that starts later and succeeds makes it irrelevant.
  StepIndex possible_failed_close_step_ = 0;
  Certainty has_failed_in_background_;
  StepIndex last_sync_step_ = 0;
  StepIndex first_change_step_ = 0;  // Since the file was last clean.

  size_t path_truncation_change_ = 0;  // The last one that followed no acknowledged, uncommitted change.
  bool has_lost_stores_ = false;
  bool may_be_behind_own_commit_ = false;
  bool is_stopped_ = false;
};

}  // namespace sparsefs::model
