#include "vfs/flush/flush_rules.h"

#include <ranges>

#include "vfs/flush/failure_rules.h"
#include "vfs/flush/flush_queries.h"
#include "vfs/flush/writer_table.h"

namespace sparsefs::vfs {
namespace rules {
namespace {

using metadata::CommitKind;
using metadata::CommitPolicy;

void refuse_request(Transition& transition, Refusal refusal) {
  transition.add_action(actions::Refuse{.refusal = refusal});
}

void update_positioned_writes(Transition& transition) {
  const FlushState& state = transition.state;
  transition.add_action(actions::SetPositionedWrites{state.is_pending(state.writers.positioned_write_flush)});
}

void apply_rule(Transition& transition, const events::FileObserved& event) { transition.state.file = event.file; }

void apply_rule(Transition& transition, const events::HandlesObserved& event) {
  for (const auto& [handle_id, observed] : event.handles)
    transition.state.writers.handles.at(handle_id).observed = observed;
}

// Handles.

void apply_rule(Transition& transition, const events::HandleOpened& event) {
  add_handle(transition.state, event.handle, event.opener);
}

void apply_rule(Transition& transition, const events::OtherDescriptorsCounted& event) {
  if (!transition.state.has_handle(event.handle_id)) return;
  transition.state.writers.handles.at(event.handle_id).other_descriptor_count += static_cast<int64_t>(event.count);
}

void apply_rule(Transition& transition, const events::OtherDescriptorClosed& event) {
  remove_other_descriptor(transition.state, kUntrackedHandle, event.process_id);
}

// That commit applies only to its base, so no periodic commit of the same changes may replace another host's.
void commit_at_release(Transition& transition, CutMode mode) {
  FlushState& state = transition.state;
  if (state.file.commit_policy == CommitPolicy::kAlways) {
    state.orphaned_change_flush = state.close.next_flush;
    transition.add_action(actions::CancelPeriodicCommit{});
  }
  transition.add_action(actions::StartCommit{mode});
}

void apply_rule(Transition& transition, const events::HandleReleased& event) {
  FlushState& state = transition.state;
  const ReleaseAction action = choose_release_action(get_release_facts(state, event.handle_id));
  if (action == ReleaseAction::kRecordDeath) record_death(transition, get_death_policy(state, event.handle_id));
  if (action == ReleaseAction::kRecordFailedClose) state.close.record_failure(ClosePhase::kCloseFailed);
  if (action == ReleaseAction::kRecordUnsyncedClose) state.close.record_failure(ClosePhase::kUnsynced);
  state.writers.handles.erase(event.handle_id);
  transition.add_action(actions::UntrackHandle{event.handle_id});
  if (state.writers.handles.empty()) {
    transition.add_action(actions::ClearExitWatches{});
    state.process_by_thread.clear();
  }
  transition.add_action(actions::WakeWaiters{});
  if (action == ReleaseAction::kCommit) commit_at_release(transition, CutMode::kInodeIsLocked);
  if (action == ReleaseAction::kCommitIfNoWriteRuns) commit_at_release(transition, CutMode::kUseBarrier);
  update_dirty_state(transition);
  update_mapped_state(transition);
  start_resolution(transition);
}

// Changes.

void apply_rule(Transition& transition, const events::WriterIdentified& event) {
  FlushState& state = transition.state;
  if (state.process_by_thread.size() >= state.max_process_count) state.process_by_thread.clear();
  state.process_by_thread[{event.thread_id, event.process.lock_owner}] = event.process.id;
}

void apply_rule(Transition& transition, const events::ExitWatchRemoved&) { transition.state.process_by_thread.clear(); }

void apply_rule(Transition& transition, const events::ChangeRequested& event) {
  FlushState& state = transition.state;
  if (state.is_stopped) return refuse_request(transition, Refusal::kStopped);
  // A job that was restarted with an inherited descriptor sends no open.
  if (state.close.phase == ClosePhase::kAbandoned && get_role(state, event.change.process) == ProcessRole::kInheritor) {
    return refuse_request(transition, Refusal::kFailedWriter);
  }
  // Each discard clears `process_by_thread`.
  if (event.is_first_of_thread) transition.add_action(actions::RecordFirstWrite{});
  transition.add_action(actions::RecordChange{});
  record_change(state, event.change);
  update_positioned_writes(transition);
}

void apply_rule(Transition& transition, const events::ApplicationBegan&) { ++transition.state.running_change_count; }

void apply_rule(Transition& transition, const events::ApplicationEnded&) {
  FlushState& state = transition.state;
  if (--state.running_change_count == 0 && std::exchange(state.is_resolution_postponed, false)) {
    start_resolution(transition);
  }
}

void apply_rule(Transition& transition, const events::ChangeOvertaken& event) {
  if (!transition.state.has_handle(event.change.handle_id)) return;
  if (event.is_dirty) transition.add_action(actions::RecordChange{});
  record_change(transition.state, event.change);
  update_positioned_writes(transition);
}

void apply_rule(Transition& transition, const events::WritebackBegan& event) {
  if (transition.state.is_stopped) return refuse_request(transition, Refusal::kStopped);
  if (!transition.state.has_pending_writeback()) transition.add_action(actions::RecordFirstWrite{});
  transition.add_action(actions::RecordChange{});
  record_writeback(transition.state, event.writeback);
  apply_rule(transition, events::ApplicationBegan{});
}

void apply_rule(Transition& transition, const events::WritebackEnded& event) {
  // A flush that began meanwhile may have taken its cut before the stores.
  transition.add_action(actions::RecordChange{});
  record_writeback(transition.state, event.writeback);
  apply_rule(transition, events::ApplicationEnded{});
}

void apply_rule(Transition& transition, const events::WritebackFailed&) {
  FlushState& state = transition.state;
  state.may_miss_close = true;
  // Stores that follow the stop are not part of what it saves.
  if (state.is_stopped || !has_mappable_handle(state)) return;
  for (HandleRecord& handle : state.writers.handles | std::views::values) {
    if (handle.observed.is_mappable) handle.failure_flush = state.close.next_flush;
  }
  state.close.record_failure(ClosePhase::kWritebackFailed);
}

// Mappings.

void apply_rule(Transition& transition, const events::PagesCached& event) {
  transition.state.file.may_have_cached_pages = event.may_have_cached_pages;
  update_mapped_state(transition);
}

void apply_rule(Transition& transition, const events::PageReadBegan& event) {
  actions::InspectMappings check = begin_mapping_check(transition.state, event.skips_repetitions);
  if (!check.openers.empty()) transition.add_action(std::move(check));
}

void apply_rule(Transition& transition, const events::OpenerInspected& event) {
  record_mapping_check(transition.state, event);
}

void apply_rule(Transition& transition, const events::OnlyMapperFound& event) {
  if (!transition.state.has_handle(event.handle_id)) return;
  transition.state.writers.handles.at(event.handle_id).was_only_mapping = true;
}

// Flushes.

void apply_rule(Transition& transition, const events::FlushRequested& event) {
  FlushState& state = transition.state;
  if (state.close.phase == ClosePhase::kAbandoned && event.kind != CommitKind::kSync) {
    return refuse_request(transition, Refusal::kFailedWriter);
  }
  // The stop may have refused a write or a page writeback, so even a clean file can lack changes of the caller.
  if (state.is_stopped) return refuse_request(transition, Refusal::kStopped);
  if (!state.close.begin_flush()) refuse_request(transition, Refusal::kFailedWriteback);
}

void apply_rule(Transition& transition, const events::CutTaken& event) {
  transition.state.killed_writers.add_cut(transition.state.close, event.flush, event.last_change, event.is_sync);
}

void end_flush(Transition& transition, FlushNumber flush, bool has_succeeded) {
  FlushState& state = transition.state;
  state.close.end_flush(flush, has_succeeded);
  update_positioned_writes(transition);
  state.killed_writers.remove_cut(flush, has_succeeded);
  decide_deaths(transition);
  if (state.close.phase == ClosePhase::kNormal) state.is_discard_requested = false;
  if (has_succeeded) {
    if (!state.is_pending(state.unreported_failure_flush)) state.unreported_failure_time.reset();
    transition.add_action(actions::RecordSuccessfulFlush{});
    update_dirty_state(transition);
  }
  start_resolution(transition);
}

void apply_rule(Transition& transition, const events::FlushEnded& event) {
  end_flush(transition, event.flush, event.has_succeeded);
}

void apply_rule(Transition& transition, const events::BackgroundCutTaken& event) {
  const std::optional<FlushNumber> flush = transition.state.close.begin_flush();
  if (!flush) return refuse_request(transition, Refusal::kFailedWriteback);
  apply_rule(transition, events::CutTaken{*flush, event.last_change});
}

void apply_rule(Transition& transition, const events::BackgroundCommitEnded& event) {
  FlushState& state = transition.state;
  if (!event.has_succeeded && state.file.is_publication_due) {
    state.close.record_failure(ClosePhase::kUnsynced);  // A rename or an fsync can still publish the draft.
  } else if (!event.has_succeeded && !state.killed_writers.has_abandoned_changes(state.close, event.flush)) {
    state.close.record_failure(ClosePhase::kCloseFailed);
    record_unreported_failure(state, event.start_time, state.close.next_flush);
  }
  end_flush(transition, event.flush, event.has_succeeded);
}

// Closes.

void apply_rule(Transition& transition, const events::CloseBegan& event) {
  remove_other_descriptor(transition.state, event.handle_id, event.process.id);
  HandleRecord& handle = transition.state.writers.handles.at(event.handle_id);
  handle.killed_holder_flush = 0;
  for (ProcessRecord& other : handle.processes) other.may_have_closed |= is_same_process(other.process, event.process);
}

void record_death_at_close(Transition& transition, const events::CloseEndedWithoutFlush& event) {
  FlushState& state = transition.state;
  const ClosingProcess& closer = event.closer;
  DeathDetails details{.is_active_writer = has_active_writer(state, closer.process.id)};
  if (closer.phase == ProcessPhase::kKilled && closer.signal_number == 0 && event.has_exit_watch) {
    details.exiting_process_id = closer.process.id;
  }
  record_failed_writer(state, event.handle_id, closer.process, /*is_ending=*/true);
  std::vector<HandleFacts> facts = describe_handles(state, event.handle_id, closer.process);
  // The stores of the only mapper are its own changes, as a write is.
  if (event.is_only_mapper && facts.size() == 1 && are_other_handles_idle(state, event.handle_id))
    facts.front().has_positioned_write = true;
  record_death(transition, choose_death_policy(state.file.commit_policy, state.file.name, facts), details);
}

void apply_rule(Transition& transition, const events::CloseEndedWithoutFlush& event) {
  FlushState& state = transition.state;
  const ClosingProcess& closer = event.closer;
  HandleRecord& handle = state.writers.handles.at(event.handle_id);
  const bool is_killed = closer.phase == ProcessPhase::kKilled;
  if (is_killed) state.last_kill_time = closer.end_time;
  if (state.file.commit_policy == CommitPolicy::kFsync) {
    transition.add_action(actions::SetReleaseDeadline{});
    if (get_role(state, closer.process) != ProcessRole::kInheritor) {
      transition.add_action(actions::RecordClose{closer.end_time});
    }
    if (event.has_exit_watch) transition.add_action(actions::RecordCloser{closer.process.id});
  }
  if (event.action == CloseAction::kRecordDeath) {
    record_death_at_close(transition, event);
  } else if (event.action == CloseAction::kDefer) {
    handle.deferred_close_flush = state.close.next_flush;
  } else if (event.action != CloseAction::kRefuse) {
    // The death that its first close has recorded may yet prove to be an exit.
    const bool awaits_status =
        closer.signal_number == 0 && event.has_exit_watch && state.killed_writers.has_unclassified_death();
    const bool is_death = is_killed && !awaits_status;
    handle.killed_holder_flush = is_death ? state.close.next_flush : 0;
    if (is_death) handle.killed_command_flush = handle.deferred_close_flush;
  }
  record_close(state, event.handle_id, closer, state.close.next_flush,
               /*covers_all_handles=*/event.action != CloseAction::kIgnore && event.action != CloseAction::kDefer);
  start_resolution(transition);
}

void record_failed_close(Transition& transition, const events::CloseFlushEnded& event) {
  using enum events::CloseFlushEnded::Outcome;
  FlushState& state = transition.state;
  const bool is_exiting = event.closer.phase != ProcessPhase::kRunning;
  record_failed_writer(state, event.handle_id, event.closer.process, is_exiting);
  state.close.record_failure(ClosePhase::kCloseFailed);
  // After a conflict or an earlier discard, a later process begins a new save.
  transition.add_action(actions::RecordClose{event.failure_time, /*may_be_continued=*/event.outcome == kFailed});
  if (event.outcome == kConflict) transition.add_action(actions::RecordConflict{});
  state.is_discard_requested = false;  // Until it is known whether the closer holds a duplicate.
  // An exit sees no error.
  if (event.outcome == kEarlierDiscard && is_exiting) {
    record_unreported_failure(state, event.closer.end_time, state.close.next_flush);
  }
}

void apply_rule(Transition& transition, const events::CloseFlushEnded& event) {
  using enum events::CloseFlushEnded::Outcome;
  FlushState& state = transition.state;
  const bool has_succeeded = event.outcome == kCommitted;
  if (!state.has_handle(event.handle_id) || (!event.flush && state.is_stopped)) {
    if (event.flush) end_flush(transition, *event.flush, has_succeeded);
    return;
  }
  const FlushNumber start_flush = event.flush.value_or(state.close.next_flush);
  const bool continues_flush = event.outcome == kCancelled && state.killed_writers.cuts.contains(start_flush);
  if (continues_flush) {
    transition.add_action(actions::ContinueCommit{});
  } else if (event.outcome == kCancelled) {
    record_death(transition, DeathPolicy::kCommitAtOnce);
  } else if (!has_succeeded) {
    record_failed_close(transition, event);
  }
  if (event.flush && !continues_flush) end_flush(transition, *event.flush, has_succeeded);
  record_close(state, event.handle_id, event.closer, start_flush, /*covers_all_handles=*/true);
  start_resolution(transition);
}

void apply_rule(Transition& transition, const events::DiscardReported& event) {
  if (!transition.state.has_handle(event.handle_id)) return;
  transition.state.writers.handles.at(event.handle_id).has_discard_error = true;
}

void apply_rule(Transition& transition, const events::DuplicateFound& event) {
  for (ProcessRecord& other : transition.state.writers.handles.at(event.handle_id).processes) {
    if (is_same_process(other.process, event.process)) other.has_closed = false;
  }
}

void apply_rule(Transition& transition, const events::TruncationFailed&) {
  if (list_affected_handles(transition.state).size() == 1) transition.add_action(actions::RecordFailedTruncation{});
  if (transition.state.close.phase != ClosePhase::kAbandoned) request_discard(transition);
}

void apply_rule(Transition& transition, const events::UnsyncedCloseDetected&) {
  transition.state.close.record_failure(ClosePhase::kUnsynced);
}

void apply_rule(Transition& transition, const events::DiscardRequested&) { request_discard(transition); }

void apply_rule(Transition& transition, const events::StopRequested&) {
  transition.state.is_stopped |= transition.state.writers.handles.empty();
}

}  // namespace
}  // namespace rules

FlushActions apply_event(FlushState& state, const events::Event& event) {
  rules::Transition transition{state};
  using namespace rules;
  std::visit([&](const auto& alternative) { apply_rule(transition, alternative); }, event);
  return std::move(transition.actions);
}

}  // namespace sparsefs::vfs
