#pragma once

#include <optional>

#include "model/handle_model.h"

namespace sparsefs::model {

enum class ChangeKind { kWrite, kTruncation, kStore };

// A running fsync or close.
struct Flush {
  HandleModel* handle = nullptr;
  ProcessId process_id = 0;
  bool is_close = false;
  StepIndex start_step = 0;
  size_t change_count = 0;  // At its start.
  bool may_commit = false;
  bool must_commit = false;  // Or fail.
  bool may_fail = false;
  bool must_fail = false;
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
  OpenFileModel(const HostModel& host, HeadModel& head, const StepIndex& step)
      : host_(host),
        head_(head),
        step_(step),
        handles_(host),
        contents_(head.get_head()),
        committed_{.contents = contents_} {}

  HandleSetModel& get_handles() { return handles_; }
  const Bytes& get_contents() const { return contents_; }
  bool is_dirty() const { return change_offsets_.size() > committed_.change_count; }
  bool has_unconfirmed_commit() const { return !cuts_.empty(); }
  // True if a writer may have failed, and no living writer is certain to keep its changes.
  bool may_be_discarded() const;
  bool has_lost_stores() const { return has_lost_stores_; }
  // True if a discard left the file behind a commit that had been sent. Its base may then leave the history.
  bool may_be_behind_own_commit() const { return may_be_behind_own_commit_; }

  // `contents` is absent if the call failed. `offset` is that of the first byte that it replaces or removes.
  void record_change(HandleModel& handle, ProcessId process_id, ChangeKind kind, uint64_t offset,
                     const std::optional<Bytes>& contents);
  Flush begin_sync(HandleModel& handle, ProcessId process_id);
  // The caller has removed the descriptor.
  Flush begin_close(HandleModel& handle, ProcessId process_id);
  // The flush may commit the contents as they are now.
  void take_cut(const Flush& flush);
  void end_flush(const Flush& flush, bool has_succeeded);
  void record_release(HandleModel& handle);
  void record_open() { must_resolve_ = true; }
  // The mount stops under the open file.
  void record_stop();

  void permit_background_commit();
  void check_flush_result(const Flush& flush, bool has_succeeded);
  void check_observation(const Observation& observation);

 private:
  size_t count_changes() const { return change_offsets_.size(); }
  const Cut& get_last_applied_cut() const;
  size_t count_applied_changes() const { return get_last_applied_cut().change_count; }
  bool has_only_appended(const Cut& base) const;
  void add_cut();
  void record_death(HandleModel& handle, ProcessId process_id);
  void record_possible_failure(HandleModel& handle, ProcessId process_id);
  void check_end_of_changes(const Observation& observation);
  void check_discard(const Observation& observation);

  const HostModel& host_;
  HeadModel& head_;
  const StepIndex& step_;
  HandleSetModel handles_;

  Bytes contents_;
  std::vector<uint64_t> change_offsets_;
  Cut committed_;                           // The base, or the last commit that the host knows of.
  std::vector<std::shared_ptr<Cut>> cuts_;  // Later than `committed_`, oldest first.
  size_t running_flush_count_ = 0;

  // Failures that certainly happened, by the last change that they affect.
  size_t dead_writer_change_ = 0;
  size_t failed_close_change_ = 0;
  // Those that may have happened, by their step. An fsync that starts later and succeeds makes them irrelevant.
  StepIndex possible_death_step_ = 0;
  StepIndex possible_failed_close_step_ = 0;
  StepIndex last_sync_step_ = 0;
  size_t last_synced_change_ = 0;

  bool has_background_flush_ = false;  // In this step.
  // The step has a request that lets the mount decide about a failure. The end of a mapping sends none.
  bool must_resolve_ = false;
  bool has_lost_stores_ = false;
  bool may_be_behind_own_commit_ = false;
  bool is_stopped_ = false;
};

}  // namespace sparsefs::model
