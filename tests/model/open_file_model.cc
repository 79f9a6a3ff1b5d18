#include "model/open_file_model.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sparsefs::model {

bool OpenFileModel::may_be_discarded() const {
  return is_abandoned_.is_possible || (may_have_failed_close() && (is_dirty() || has_lost_stores_));
}

void OpenFileModel::record_change(HandleModel& handle, ProcessId process_id, Change change,
                                  const std::optional<Bytes>& contents) {
  if (handle.is_revoked) return require_rule(!contents, "revoked", "a revoked handle accepted a change");
  const Certainty is_refused =
      is_abandoned_ & (change.kind != ChangeKind::kStore) &
      !(handles_.is_writer(process_id, get_progress()) | handles_.is_opener(process_id, handle));
  require_rule(contents || host_.has_faults || is_refused.is_possible, "availability",
               "a change failed, although no fault was injected");
  require_rule(!contents || !is_refused.is_certain, "abandoned", "an inheritor wrote to abandoned changes");
  if (is_refused.is_certain) return;
  if (!is_dirty() && !has_lost_stores_) first_change_step_ = step_;
  discard_error_.record_write(kUnknown | (contents && change.kind != ChangeKind::kTruncation));
  // A living holder, such as a mapping, may have made the change.
  handle.has_killed_last_closer = handle.has_killed_last_closer & kUnknown;
  if (contents) {
    if (change.kind == ChangeKind::kTruncation && contents->empty()) discard_error_.record_report(true);
    contents_ = *contents;
    changes_.push_back(change);
    handle.last_change = changes_.size();
  }
  if (change.kind == ChangeKind::kStore) {
    if (contents) handle.last_store = changes_.size();
    has_lost_stores_ |= !contents;
    if (!contents) possible_failed_close_step_ = step_;
    return;
  }
  HandleModel::Use& use = handle.uses[process_id];
  use.has_failed_change |= !contents;
  if (!contents) return;
  // A truncation names no lock owner, so the mount cannot attribute it to a process that it does not see.
  if (change.kind == ChangeKind::kWrite || host_.has_visible_processes) use.has_closed = false;
  use.last_change = changes_.size();
  if (change.kind == ChangeKind::kWrite) use.last_write = changes_.size();
}

Flush OpenFileModel::begin_sync(HandleModel& handle, ProcessId process_id) {
  Flush flush = begin_flush(handle, process_id);
  flush.reports_discard = discard_error_.applies_to_process(host_, process_id) & (kUnknown | !flush.is_refused);
  flush.is_refused = flush.is_refused | flush.reports_discard;
  flush.commits = !flush.is_refused.is_certain;
  discard_error_.record_report(flush.reports_discard);
  return flush;
}

Flush OpenFileModel::begin_path_truncation(HandleModel& handle, ProcessId process_id) {
  Flush flush = begin_flush(handle, process_id);
  flush.is_close = true;
  if (std::max(get_progress().applied_count, path_truncation_change_) + 1 == changes_.size()) {
    path_truncation_change_ = changes_.size();
  }
  flush.reports_discard = discard_error_.applies_to_close(host_, process_id, /*has_failed_before=*/false);
  flush.is_refused = flush.is_refused | flush.reports_discard;
  flush.commits = !flush.is_refused.is_certain;
  discard_error_.record_close_report(flush.reports_discard);
  return flush;
}

Flush OpenFileModel::begin_close(HandleModel& handle, ProcessId process_id) {
  Flush flush = begin_flush(handle, process_id);
  flush.is_close = true;
  flush.is_refused = handle.is_revoked;
  if (handle.is_revoked) discard_error_.record_close_report(kUnknown);
  if (handle.is_revoked || !handle.is_writable) return flush;
  const ProcessState state = host_.processes.at(process_id).state;
  if (state == ProcessState::kKilled) {
    record_killed_close(handle, process_id);
    return flush;
  }

  const CommitProgress progress = get_progress();
  const Certainty is_writer = handles_.is_writer(process_id, progress);
  const HandleModel::Use use = handle.get_use(process_id);
  flush.commits = handles_.owns_changes(process_id, handle, progress);
  if (contents_.empty() && is_dirty()) {
    // Until the first write, the close of a duplicate publishes no empty head.
    const bool has_duplicate = state == ProcessState::kRunning && handle.descriptors.contains(process_id);
    const Certainty is_deferred{handles_.has_writable_descriptor() || !host_.has_visible_processes,
                                has_duplicate && use.last_write == 0 && cuts_.empty() && !committed_.contents.empty()};
    flush.commits = flush.commits & !is_deferred;
    if (use.last_write > 0 && is_deferred.is_possible) handle.uses.at(process_id).last_write = 0;  // All truncated.
    // The shell of `sh -c 'cmd > file'` closes the file for a command that was killed before its first write.
    if (handle.has_killed_closer) record_death(kUnknown, kUnknown);
  }
  handle.has_killed_last_closer = false;
  flush.is_refused = (is_abandoned_ & (is_writer | handles_.is_opener(process_id, handle))) |
                     (flush.commits & (has_lost_stores_ && handle.is_mappable)) |
                     (kUnknown & (may_have_failed_close() && use.last_write <= progress.applied_count));
  flush.reports_discard = discard_error_.applies_to_close(host_, process_id, handle.has_discard_error) &
                          (kUnknown | !flush.is_refused) & flush.commits &
                          (kUnknown | (use.last_write > progress.applied_count));
  flush.is_refused = flush.is_refused | flush.reports_discard;
  flush.commits = flush.commits & !(flush.is_refused.is_certain || is_abandoned_.is_certain);
  handle.has_discard_error = handle.has_discard_error | flush.reports_discard;
  if (state == ProcessState::kRunning || !host_.has_visible_processes) {
    discard_error_.record_close_report(flush.reports_discard);
  } else {  // An exit sees no error.
    has_failed_in_background_ = has_failed_in_background_ | flush.reports_discard;
  }
  return flush;
}

void OpenFileModel::take_cut(const Flush& flush) {
  if (!flush.commits.is_possible || (flush.is_close && is_abandoned_.is_certain)) return;
  add_cut(/*is_awaited=*/true);
  if (flush.is_close) return;
  for (const auto& cut : cuts_) cut->permit_sync();
  if (!is_dirty()) committed_.permit_sync();
}

void OpenFileModel::end_flush(const Flush& flush, bool has_succeeded) {
  --running_flush_count_;
  HandleModel& handle = *flush.handle;
  if (!has_succeeded && !flush.is_close) discard_error_.record_seen_failure(flush.process_id);
  if (!flush.is_close || !handle.is_usable() || !handle.is_writable) return;
  const ProcessId id = flush.process_id;
  const ProcessState state = host_.processes.at(id).state;
  if (handle.uses.contains(id)) handle.uses.at(id).has_closed = true;
  if (!has_succeeded && state == ProcessState::kKilled) {
    effects_.commits_in_background = flush.commits & !flush.is_refused;  // The commit that it asked for continues.
    if (host_.has_faults || flush.is_refused.is_possible) possible_failed_close_step_ = step_;
    // It also continues, and can fail, beside the changes of an earlier failed close.
    has_failed_in_background_ =
        has_failed_in_background_ | (effects_.commits_in_background & kUnknown & (host_.has_faults && is_dirty()));
  } else if (!has_succeeded) {
    record_failed_close(flush);
  }
  if (state == ProcessState::kRunning || !(flush.commits | flush.is_refused).is_possible) return;
  // The first flush of an exit stands for the others.
  for (HandleModel& other : handles_.list_handles()) other.record_end_of_process(id);
}

void OpenFileModel::record_release(HandleModel& handle) {
  const bool was_usable = handle.is_usable();
  handle.is_released = true;
  if (!was_usable || !handle.is_writable || !is_dirty()) return;
  const CommitProgress progress = get_progress();
  const bool is_last = !handles_.has_usable_handle(&HandleModel::is_writable);
  const Certainty is_death = (handle.has_killed_last_closer & (kUnknown | progress.is_pending(handle.last_change))) |
                             (kUnknown & (handle.has_killed_closer && handle.has_pending_truncation(progress)));
  record_death(is_death, handle.is_committed_at_death());
  // What no close has flushed: stores to a mapping that outlived its descriptor, or a deferred truncation.
  const bool has_other_changes =
      handles_.has_usable_handle([&](const HandleModel& other) { return other.last_change > progress.applied_count; });
  effects_.commits_in_background = effects_.commits_in_background | Certainty{!has_other_changes, is_last};
}

void OpenFileModel::record_open(ProcessId process_id, bool has_succeeded) {
  const Certainty is_writer = handles_.is_active_writer(process_id, get_progress());
  effects_.discards_abandoned_changes =
      effects_.discards_abandoned_changes |
      ((kUnknown | has_succeeded) & !(is_writer & (kUnknown | host_.has_visible_processes)));
  effects_.resolves_failed_close = has_succeeded;
}

Certainty OpenFileModel::record_rename() {
  effects_.discards_abandoned_changes = kUnknown;
  return is_abandoned_;
}

void OpenFileModel::record_stop() {
  is_stopped_ = true;
  effects_.discards_abandoned_changes = true;
  const auto has_handle = [&](bool is_committed_at_death) {
    return handles_.has_usable_handle([&](const HandleModel& handle) {
      return handle.is_writable && handle.is_committed_at_death() == is_committed_at_death;
    });
  };
  record_death(true, {has_handle(true), !has_handle(false)});
}

void OpenFileModel::permit_background_commit() {
  if (has_lost_stores_) is_abandoned_ = is_abandoned_ & kUnknown;  // The rule for a failed writeback may apply instead.
  Certainty& commits = effects_.commits_in_background;
  const Certainty has_failed_close{may_have_failed_close(), failed_close_change_ > get_progress().applied_count &&
                                                                !effects_.may_commit_failed_close};
  commits = commits & is_dirty() & !(is_abandoned_ | has_failed_close);
  if (commits.is_possible) {
    add_cut(/*is_awaited=*/false);
    const Certainty fails = commits & (host_.has_faults ? kUnknown : head_.get_head() != committed_.revision);
    if (fails.is_possible) possible_failed_close_step_ = step_;
    has_failed_in_background_ = has_failed_in_background_ | fails;
  }
  if (running_flush_count_ > 0) return;
  for (const auto& cut : cuts_) cut->end_step = std::min(cut->end_step, step_);
}

void OpenFileModel::check_flush_result(const Flush& flush, bool has_succeeded) {
  if (!has_succeeded) {
    const bool is_killed = host_.processes.at(flush.process_id).state == ProcessState::kKilled;
    return require_rule(host_.has_faults || flush.is_refused.is_possible || (is_killed && flush.start_step < step_),
                        "availability", "a flush failed, although no fault was injected");
  }
  require_rule(!flush.reports_discard.is_certain, "discard-error", "a flush did not report a discard");
  require_rule(!flush.is_refused.is_certain, "durable",
               "a flush succeeded, although changes were abandoned, discarded or lost");
  if (!flush.commits.is_certain) return;
  require_rule(get_progress().applied_count >= flush.change_count, "durable",
               "a flush succeeded, but its changes never became the head");
  if (flush.is_close) return;
  last_sync_step_ = std::max(last_sync_step_, flush.start_step);
  is_abandoned_ = is_abandoned_ & (flush.start_step < last_death_step_) & kUnknown;
  has_failed_in_background_ = has_failed_in_background_ & may_have_failed_close();
  if (const auto cut = std::ranges::find(cuts_, flush.change_count, &Cut::change_count); cut != cuts_.end()) {
    committed_ = **cut;
    cuts_.erase(cuts_.begin(), cut + 1);
  }
  if (committed_.change_count == flush.change_count) head_.record_sync(committed_.revision);
}

void OpenFileModel::check_observation(const Observation& observation) {
  require_rule(is_dirty() || !observation.is_dirty, "exact-revision", "the file has changes that no call made");
  for (const HandleModel* handle : observation.revoked_handles) {
    require_rule(handle->is_writable, "revoked", "a read-only handle was revoked");
  }
  if (is_dirty() && !observation.is_dirty) {
    check_end_of_changes(observation);
  } else {
    require_rule(observation.revoked_handles.empty() || has_lost_stores_, "revoked",
                 "a handle was revoked, although no change was discarded");
  }
  // Stores were lost, although the file has no other change.
  if (has_lost_stores_ && !is_dirty()) {
    const Certainty is_discarded = kUnknown | !observation.revoked_handles.empty();
    discard_error_.record_discard(is_discarded, kUnknown, first_death_step_, step_, first_change_step_, step_);
  }
  for (HandleModel* handle : observation.revoked_handles) handle->is_revoked = true;
  if (!is_dirty() && (!observation.revoked_handles.empty() || !handles_.has_usable_handle(&HandleModel::is_mappable))) {
    has_lost_stores_ = false;
  }
  if (is_dirty()) check_resolution();
  // An open that timed out behind a suspended flush has still asked for the discard.
  const bool is_postponed = is_dirty() && running_flush_count_ > 0;
  effects_ = {.discards_abandoned_changes = effects_.discards_abandoned_changes & kUnknown & is_postponed};
}

CommitProgress OpenFileModel::get_progress() const {
  CommitProgress progress{committed_.change_count, committed_.change_count};
  for (const auto& cut : cuts_) {
    if (cut->revision) progress.applied_count = cut->change_count;
  }
  return progress;
}

Flush OpenFileModel::begin_flush(HandleModel& handle, ProcessId process_id) {
  ++running_flush_count_;
  return {.handle = &handle,
          .process_id = process_id,
          .start_step = step_,
          .change_count = changes_.size(),
          .is_refused = handle.is_revoked || (has_lost_stores_ && handle.is_mappable)};
}

// A flush sends the commits of earlier failed flushes again, before its own.
void OpenFileModel::add_cut(bool is_awaited) {
  if (!is_dirty() || has_lost_stores_) return;
  if (cuts_.empty() || cuts_.back()->change_count < changes_.size()) {
    const auto cut = std::make_shared<Cut>(host_.index, contents_, changes_.size(), step_);
    cut->base = committed_.revision;
    if (!cuts_.empty()) cut->previous = cuts_.back();
    cuts_.push_back(cut);
    head_.permit_commit(cut);
  }
  if (!is_awaited) return;
  for (const auto& cut : cuts_) cut->end_step = kStillRunning;
}

void OpenFileModel::record_killed_close(HandleModel& handle, ProcessId process_id) {
  const CommitProgress progress = get_progress();
  const auto has_own_changes = [&](const HandleModel& other) {
    return other.get_use(process_id).last_change > progress.applied_count;
  };
  // The death of a process whose own changes are all committed may be ignored.
  const Certainty is_death =
      handles_.owns_changes(process_id, handle, progress) & (kUnknown | handles_.has_usable_handle(has_own_changes));
  const auto has_handle = [&](bool is_committed_at_death) {
    return handles_.has_usable_handle([&](const HandleModel& other) {
      return (&other == &handle || other.is_participant(process_id)) &&
             other.is_committed_at_death() == is_committed_at_death;
    });
  };
  effects_.may_commit_failed_close = is_death.is_possible && handles_.is_writer(process_id, progress).is_possible;
  handle.has_killed_closer = true;
  handle.has_killed_last_closer = (kUnknown | !is_death) & is_dirty();
  record_death(is_death, {has_handle(true), !has_handle(false)});
  if (!is_death.is_possible) return;
  for (HandleModel& other : handles_.list_handles()) other.record_end_of_process(process_id);
}

void OpenFileModel::record_death(Certainty is_death, Certainty is_committed_at_death) {
  if (!is_death.is_possible || !is_dirty()) return;
  const Certainty abandons = is_death & classify_changes() & !is_committed_at_death;
  if (!is_abandoned_.is_possible && !has_failed_in_background_.is_possible) first_death_step_ = step_;
  last_death_step_ = step_;
  is_abandoned_ = is_abandoned_ | abandons;
  // The unfinished changes of a living writer wait for its own flush.
  const Certainty is_left_to_writer =
      handles_.has_active_writer(get_progress()) & !is_stopped_ & (kUnknown | !is_committed_at_death);
  effects_.commits_in_background = is_death & !is_left_to_writer;
}

// A commit that has been sent may be the base already.
Certainty OpenFileModel::classify_changes() const {
  const auto classify = [&](const Cut& base) {
    Certainty is_synced = base.revision ? base.revision->is_synced : kUnknown & base.may_be_synced;
    // A mark that another host set after the open is deleted with its history entry.
    if (base.revision && base.revision->may_be_trimmed && !base.is_known_synced) is_synced = is_synced & kUnknown;
    // A mount that cannot read the base must protect it.
    return is_checkpoint_edit({.base = base.contents,
                               .is_base_synced = is_synced | (kUnknown & host_.has_faults),
                               .changes = std::span(changes_).subspan(base.change_count),
                               .contents = contents_,
                               .is_locked = handles_.is_locked(),
                               .are_zeros_holes = !host_.writes_zeros});
  };
  Certainty result = classify(committed_);
  for (const auto& cut : cuts_) {
    const Certainty other = classify(*cut);
    result = {result.is_possible || other.is_possible, result.is_certain && other.is_certain};
  }
  return result;
}

void OpenFileModel::record_failed_close(const Flush& flush) {
  if (is_abandoned_.is_certain && flush.start_step == step_) return;
  const auto is_held = [&](const HandleModel* handle) { return handle->descriptors.contains(flush.process_id); };
  if (flush.handle->uses.contains(flush.process_id)) {
    flush.handle->uses.at(flush.process_id).may_appear_held = std::ranges::any_of(host_.revoked_handles, is_held);
  }
  const bool has_own_writes = flush.handle->get_use(flush.process_id).last_write > get_progress().applied_count;
  if (!is_abandoned_.is_possible && (!may_have_failed_close() || has_own_writes)) {
    failed_close_change_ = std::max(failed_close_change_, flush.change_count);
    effects_.resolves_failed_close = true;
  }
  possible_failed_close_step_ = step_;
}

// The file is still dirty at the end of a step.
void OpenFileModel::check_resolution() const {
  require_rule(!(is_abandoned_ & effects_.discards_abandoned_changes).is_certain, "abandoned",
               "an open by a process with no unsynced write joined abandoned changes");
  if (running_flush_count_ > 0) return;
  const CommitProgress progress = get_progress();
  require_rule(handles_.has_usable_handle(&HandleModel::is_writable) && !is_stopped_, "resolution",
               "changes were neither committed nor discarded when their last handle was released");
  require_rule(!effects_.commits_in_background.is_certain || may_have_failed_close(), "durable",
               "the changes of a killed writer are no checkpoint edit, but were not committed");
  require_rule(!effects_.resolves_failed_close || failed_close_change_ <= progress.applied_count ||
                   is_abandoned_.is_possible || handles_.has_active_writer(progress).is_possible,
               "resolution", "the changes of a failed close remain, although no living writer holds the file");
}

// The file has become clean without a successful fsync: by another commit, or by a discard.
void OpenFileModel::check_end_of_changes(const Observation& observation) {
  const bool is_committed = get_progress().applied_count == changes_.size() && observation.revoked_handles.empty() &&
                            observation.contents.value_or(contents_) == contents_;
  // Without a handle, a commit whose reply was lost cannot be told from a discard.
  const Certainty is_discarded{host_.has_faults, !is_committed};
  if (is_discarded.is_possible) head_.permit_draft(contents_, /*is_required=*/!host_.has_faults);
  discard_error_.record_discard(is_discarded & (kUnknown | (path_truncation_change_ != changes_.size())),
                                is_abandoned_ | has_failed_in_background_, first_death_step_,
                                has_failed_in_background_.is_possible ? step_ : last_death_step_, first_change_step_,
                                step_);
  if (is_committed) {
    committed_ = *cuts_.back();
  } else {
    check_discard(observation);
  }
  for (const auto& cut : std::exchange(cuts_, {})) cut->end_step = std::min(cut->end_step, step_);
  committed_.change_count = changes_.size();
  is_abandoned_ = has_failed_in_background_ = false;
  if (!host_.has_faults) possible_failed_close_step_ = 0;
}

void OpenFileModel::check_discard(const Observation& observation) {
  const bool has_writable_handle = handles_.has_usable_handle(&HandleModel::is_writable);
  if (!(is_abandoned_ & (effects_.discards_abandoned_changes | !has_writable_handle)).is_possible) {
    require_rule(may_have_failed_close() || !is_abandoned_.is_possible, "abandoned",
                 "abandoned changes were discarded while an fsync could still commit them");
    require_rule(may_have_failed_close(), "durable",
                 "acknowledged changes are gone, although they were not abandoned and no commit failed");
    require_rule(is_stopped_ || !handles_.has_writer_with_descriptor(get_progress()), "durable",
                 "the changes of a living writer were discarded");
  }
  std::vector equal_revisions{committed_.revision};
  for (const auto& cut : cuts_) {
    if (!cut->revision || cut->contents != observation.contents.value_or(cut->contents)) continue;
    if (cut->contents != committed_.contents) equal_revisions.clear();
    if (!std::ranges::contains(equal_revisions, cut->revision)) equal_revisions.push_back(cut->revision);
    committed_ = *cut;
  }
  require_rule(observation.contents.value_or(committed_.contents) == committed_.contents, "exact-read",
               "after a discard the file is not at a commit of this host or at its base");
  for (HandleModel& handle : handles_.list_handles()) {
    // A logger cannot have read the changes of an ended process.
    const bool may_be_spared = handle.is_appending && !handle.is_mappable && has_failed_in_background_.is_possible;
    const bool is_affected = handle.last_change > committed_.change_count ||
                             (handle.is_writable && !may_be_spared && path_truncation_change_ != changes_.size());
    require_rule(!handle.is_usable() || !is_affected || std::ranges::contains(observation.revoked_handles, &handle),
                 "revoked", "a writable handle is still usable after a discard");
  }
  contents_ = committed_.contents;
  // An unreadable file does not show which revision it is at.
  if (!observation.contents && !cuts_.empty()) {
    committed_.permit_sync();
    committed_.revision = std::make_shared<Revision>(contents_, kUnknown);
  }
  // Nor does one whose commit of equal bytes may have lost its reply.
  if (host_.has_faults && equal_revisions.size() > 1) {
    committed_.revision = std::make_shared<Revision>(contents_, kUnknown);
    committed_.revision->candidates = std::move(equal_revisions);
  }
  may_be_behind_own_commit_ |= !cuts_.empty() && host_.has_faults;
  has_lost_stores_ = false;
}

}  // namespace sparsefs::model
