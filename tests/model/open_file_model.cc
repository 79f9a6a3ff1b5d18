#include "model/open_file_model.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sparsefs::model {

bool OpenFileModel::may_be_discarded() const {
  return std::max(possible_death_step_, possible_failed_close_step_) > last_sync_step_ &&
         (is_dirty() || has_lost_stores_) && !handles_.has_certain_living_writer(count_applied_changes());
}

void OpenFileModel::record_change(HandleModel& handle, ProcessId process_id, ChangeKind kind, uint64_t offset,
                                  const std::optional<Bytes>& contents) {
  if (handle.is_revoked) return require_rule(!contents, "revoked", "a revoked handle accepted a change");
  require_rule(contents || host_.has_faults, "availability", "a change failed, although no fault was injected");
  handle.last_event_step = step_;
  if (contents) {
    contents_ = *contents;
    change_offsets_.push_back(offset);
    handle.last_change = count_changes();
  }
  if (kind == ChangeKind::kStore) {
    // Writeback does not say whose mapping the stores came from.
    for (HandleModel& other : handles_.list_handles()) {
      if (other.is_mappable) other.last_event_step = step_;
    }
    if (contents) handle.last_store = count_changes();
    has_lost_stores_ |= !contents;
    if (!contents) possible_failed_close_step_ = step_;
    return;
  }
  HandleModel::Use& use = handle.uses[process_id];
  (kind == ChangeKind::kWrite ? use.has_tried_write : use.has_tried_truncation) = true;
  if (!contents) return;
  // A truncation names no lock owner, so the mount cannot attribute it to a process that it does not see.
  if (kind == ChangeKind::kWrite || host_.has_visible_processes) use.has_closed = false;
  use.last_change = count_changes();
  if (kind == ChangeKind::kWrite) use.last_write = count_changes();
}

Flush OpenFileModel::begin_sync(HandleModel& handle, ProcessId process_id) {
  ++running_flush_count_;
  const bool must_fail = handle.is_revoked || (has_lost_stores_ && handle.is_mappable);
  return {.handle = &handle,
          .process_id = process_id,
          .start_step = step_,
          .change_count = count_changes(),
          .may_commit = !must_fail,
          .must_commit = true,
          .may_fail = must_fail || host_.has_faults,
          .must_fail = must_fail};
}

Flush OpenFileModel::begin_close(HandleModel& handle, ProcessId process_id) {
  Flush flush = begin_sync(handle, process_id);
  flush.is_close = true;
  flush.may_commit = flush.must_commit = false;
  flush.must_fail = handle.is_revoked;
  if (handle.is_revoked || !handle.is_writable) return flush;
  const ProcessState state = host_.processes.at(process_id).state;
  if (state == ProcessState::kKilled) {
    record_death(handle, process_id);
    return flush;
  }

  const size_t applied_count = count_applied_changes();
  const bool shares_dead_writer =
      handle.dead_writer_change > applied_count && !handles_.is_possible_writer(process_id, applied_count);
  flush.may_commit = !shares_dead_writer && !handles_.is_inheritor_of_holder(process_id);

  const HandleModel::Use use = handle.get_use(process_id);
  const bool is_known_writer =
      host_.has_visible_processes && (process_id == handle.opener_id || (use.last_change > 0 && !use.has_closed));
  const bool has_own_changes = (host_.has_visible_processes ? use.last_change : use.last_write) > applied_count;
  // Until the first write, the close of a duplicate publishes no empty head.
  const bool may_defer = contents_.empty() && (handles_.has_writable_descriptor() || !host_.has_visible_processes);
  flush.must_commit = (is_known_writer || has_own_changes) && !may_defer;
  flush.must_fail = flush.must_commit && has_lost_stores_ && handle.is_mappable;
  if (use.last_write == 0 || use.has_closed) flush.may_fail |= possible_death_step_ > last_sync_step_;
  return flush;
}

void OpenFileModel::take_cut(const Flush& flush) {
  if (flush.may_commit) add_cut();
}

void OpenFileModel::end_flush(const Flush& flush, bool has_succeeded) {
  --running_flush_count_;
  HandleModel& handle = *flush.handle;
  if (!flush.is_close || !handle.is_usable() || !handle.is_writable) return;
  must_resolve_ = true;
  const ProcessId id = flush.process_id;
  const ProcessState state = host_.processes.at(id).state;
  if (handle.uses.contains(id)) handle.uses.at(id).has_closed = true;
  if (state == ProcessState::kKilled) {
    if (flush.may_commit && !has_succeeded) record_death(handle, id);
  } else if (!has_succeeded) {
    const bool follows_failure = std::max(possible_death_step_, possible_failed_close_step_) > last_sync_step_;
    if (!follows_failure || handle.get_use(id).last_write > count_applied_changes()) {
      failed_close_change_ = std::max(failed_close_change_, flush.change_count);
    }
    possible_failed_close_step_ = step_;
    record_possible_failure(handle, id);
  }
  if (state == ProcessState::kRunning) return;
  // The first close of an exit or a death stands for the others.
  for (HandleModel& other : handles_.list_handles()) {
    if (other.opener_id == id && host_.has_visible_processes) other.opener_id = 0;
    if (other.uses.contains(id)) other.uses.at(id) = {.has_tried_write = true, .has_closed = true};
  }
}

void OpenFileModel::record_release(HandleModel& handle) {
  const bool was_usable = handle.is_usable();
  handle.is_released = true;
  if (!was_usable || !handle.is_writable || !is_dirty()) return;
  must_resolve_ = true;
  // What no close has flushed: stores to a mapping that outlived its descriptor, or a deferred truncation.
  const size_t applied_count = count_applied_changes();
  if (failed_close_change_ > applied_count) return;
  // The end of a mapping is the flush of a living writer, which commits the changes of a dead one too.
  const auto has_stores = [&](const HandleModel& other) { return other.last_store > last_synced_change_; };
  has_background_flush_ = !handle.mapping_history.empty() && handle.dead_writer_change <= applied_count &&
                          possible_death_step_ > last_sync_step_ &&
                          std::ranges::any_of(handles_.list_handles(), has_stores);
  if (has_background_flush_ || dead_writer_change_ > applied_count) return;
  has_background_flush_ =
      !handles_.has_usable_handle([&](const HandleModel& other) { return other.last_change > applied_count; });
}

void OpenFileModel::record_stop() {
  is_stopped_ = true;
  possible_death_step_ = step_;
  for (HandleModel& handle : handles_.list_handles()) {
    if (!handle.is_usable() || !handle.is_writable) continue;
    for (const auto& [id, process] : host_.processes) {
      has_background_flush_ |= process.has_range_lock && handle.is_participant(id);
    }
    has_background_flush_ |= handle.last_store > last_synced_change_;
    handle.last_event_step = step_;
  }
}

void OpenFileModel::permit_background_commit() {
  const size_t applied_count = count_applied_changes();
  // A flush that ends in this step may have committed its cut first.
  const bool may_have_only_appended =
      has_only_appended(get_last_applied_cut()) || std::ranges::any_of(cuts_, [&](const auto& cut) {
        return cut->end_step == kStillRunning && cut->change_count < count_changes() && has_only_appended(*cut);
      });
  const bool commits_append = possible_death_step_ > last_sync_step_ && running_flush_count_ == 0 &&
                              failed_close_change_ <= applied_count && may_have_only_appended &&
                              (is_stopped_ || !handles_.has_certain_living_writer(applied_count));
  if ((std::exchange(has_background_flush_, false) || commits_append) && is_dirty()) {
    add_cut();
    if (host_.has_faults) possible_failed_close_step_ = step_;
  }
  if (running_flush_count_ > 0) return;
  for (const auto& cut : cuts_) cut->end_step = std::min(cut->end_step, step_);
}

void OpenFileModel::check_flush_result(const Flush& flush, bool has_succeeded) {
  if (!has_succeeded) {
    return require_rule(flush.may_fail, "availability", "a flush failed, although no fault was injected");
  }
  require_rule(!flush.must_fail, "durable", "a flush succeeded on a handle whose changes were discarded or lost");
  if (!flush.must_commit) return;
  require_rule(count_applied_changes() >= flush.change_count, "durable",
               "a flush succeeded, but its changes never became the head");
  if (flush.is_close) return;
  last_sync_step_ = std::max(last_sync_step_, flush.start_step);
  last_synced_change_ = std::max(last_synced_change_, flush.change_count);
  const auto cut = std::ranges::find(cuts_, flush.change_count, &Cut::change_count);
  if (cut == cuts_.end()) return;
  committed_ = **cut;
  cuts_.erase(cuts_.begin(), cut + 1);
}

void OpenFileModel::check_observation(const Observation& observation) {
  require_rule(is_dirty() || !observation.is_dirty, "exact-revision", "the file has changes that no call made");
  if (is_dirty() && !observation.is_dirty) {
    check_end_of_changes(observation);
  } else {
    require_rule(observation.revoked_handles.empty() || has_lost_stores_, "revoked",
                 "a handle was revoked, although no change was discarded");
  }
  for (HandleModel* handle : observation.revoked_handles) {
    require_rule(handle->is_writable && handle->last_event_step >= last_sync_step_, "revoked",
                 "a handle was revoked that shared nothing with a failed writer");
    handle->is_revoked = true;
  }
  const auto is_mappable = [](const HandleModel& handle) { return handle.is_mappable; };
  if (!is_dirty() && (!observation.revoked_handles.empty() || !handles_.has_usable_handle(is_mappable))) {
    has_lost_stores_ = false;
  }
  const bool must_resolve = std::exchange(must_resolve_, false);
  if (!is_dirty() || running_flush_count_ > 0) return;

  const size_t applied_count = count_applied_changes();
  require_rule(handles_.has_usable_handle([](const HandleModel& handle) { return handle.is_writable; }) && !is_stopped_,
               "resolution", "changes were neither committed nor discarded when their last handle was released");
  require_rule(!must_resolve || std::max(dead_writer_change_, failed_close_change_) <= applied_count ||
                   handles_.has_possible_living_writer(applied_count),
               "resolution", "the changes of a failed writer remain, although no living writer holds the file");
}

const Cut& OpenFileModel::get_last_applied_cut() const {
  for (const auto& cut : cuts_ | std::views::reverse) {
    if (cut->may_have_applied) return *cut;
  }
  return committed_;
}

bool OpenFileModel::has_only_appended(const Cut& base) const {
  return std::ranges::all_of(change_offsets_ | std::views::drop(base.change_count),
                             [&](uint64_t offset) { return offset >= base.contents.size(); });
}

// A flush sends the commits of earlier failed flushes again, before its own.
void OpenFileModel::add_cut() {
  if (!is_dirty() || has_lost_stores_) return;
  if (cuts_.empty() || cuts_.back()->change_count < count_changes()) {
    const auto cut = std::make_shared<Cut>(host_.index, contents_, count_changes(), step_);
    if (!cuts_.empty()) cut->previous = cuts_.back();
    cuts_.push_back(cut);
    head_.permit_commit(cut);
  }
  for (const auto& cut : cuts_) cut->end_step = kStillRunning;
}

void OpenFileModel::record_death(HandleModel& handle, ProcessId process_id) {
  possible_death_step_ = step_;
  record_possible_failure(handle, process_id);
  if (host_.processes.at(process_id).has_range_lock) {
    has_background_flush_ = true;
    return;
  }
  for (HandleModel& other : handles_.list_handles()) {
    if (!other.is_usable()) continue;
    other.dead_writer_change = std::max(other.dead_writer_change, other.get_use(process_id).last_change);
    dead_writer_change_ = std::max(dead_writer_change_, other.dead_writer_change);
  }
}

void OpenFileModel::record_possible_failure(HandleModel& handle, ProcessId process_id) {
  handle.last_event_step = step_;
  if (host_.processes.at(process_id).state == ProcessState::kRunning) return;
  for (HandleModel& other : handles_.list_handles()) {
    if (other.is_participant(process_id)) other.last_event_step = step_;
  }
}

// The file has become clean without a successful fsync: by another commit, or by a discard.
void OpenFileModel::check_end_of_changes(const Observation& observation) {
  const bool is_committed = count_applied_changes() == count_changes() && observation.revoked_handles.empty() &&
                            observation.contents.value_or(contents_) == contents_;
  // Without a handle, a commit whose reply was lost cannot be told from a discard.
  if (!is_committed || host_.has_faults) head_.permit_draft(contents_, /*is_required=*/!host_.has_faults);
  if (!is_committed) check_discard(observation);
  for (const auto& cut : std::exchange(cuts_, {})) cut->end_step = std::min(cut->end_step, step_);
  committed_ = {.contents = contents_, .change_count = count_changes()};
}

void OpenFileModel::check_discard(const Observation& observation) {
  const size_t applied_count = count_applied_changes();
  const bool may_have_failed_close = possible_failed_close_step_ > last_sync_step_;
  require_rule(may_have_failed_close || possible_death_step_ > last_sync_step_, "durable",
               "acknowledged changes are gone, although no writer died and no close failed");
  require_rule(is_stopped_ || !handles_.has_certain_living_writer(applied_count), "durable",
               "the changes of a living writer were discarded");
  require_rule(may_have_failed_close || host_.has_faults || !has_only_appended(get_last_applied_cut()), "durable",
               "a pure append of a killed writer was not committed");

  const Cut* base = &committed_;
  for (const auto& cut : cuts_) {
    if (cut->may_have_applied && cut->contents == observation.contents.value_or(cut->contents)) base = cut.get();
  }
  require_rule(observation.contents.value_or(base->contents) == base->contents, "exact-read",
               "after a discard the file is not at a commit of this host or at its base");
  for (HandleModel& handle : handles_.list_handles()) {
    const bool is_revoked = std::ranges::contains(observation.revoked_handles, &handle);
    require_rule(!handle.is_usable() || is_revoked || handle.last_change <= base->change_count, "revoked",
                 "a handle is still usable after its changes were discarded");
  }
  contents_ = base->contents;
  may_be_behind_own_commit_ |= !cuts_.empty();
  has_lost_stores_ = false;
}

}  // namespace sparsefs::model
