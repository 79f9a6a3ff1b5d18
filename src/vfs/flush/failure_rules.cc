#include "vfs/flush/failure_rules.h"

#include <ranges>

#include "vfs/flush/flush_queries.h"
#include "vfs/flush/writer_table.h"

namespace sparsefs::vfs::rules {
namespace {

// Decides at the instant of the cut, so that the commit has no part of a save that began after the death.
void commit_after_death(Transition& transition, const Death& death, CutMode mode) {
  const FlushState& state = transition.state;
  const ClosePhase phase = state.close.phase;
  // A flush that has begun since the death may have failed too.
  const bool is_earlier_failure = phase == ClosePhase::kCloseFailed && death.follows_failed_close &&
                                  state.close.next_flush == death.flush && !state.is_stopped;
  if (death.policy == DeathPolicy::kAbandon || (phase != ClosePhase::kNormal && !is_earlier_failure)) return;
  const bool may_have_writer = !state.writers.handles.empty() && !state.is_stopped;
  const bool is_due = death.policy == DeathPolicy::kCommitAtOnce || death.policy == DeathPolicy::kProtectSyncedBase;
  const bool is_left_to_writer = death.precedes_writeback || (!is_due && has_active_writer(state)) ||
                                 (death.policy == DeathPolicy::kCommit && has_unfinished_edit(state));
  if (may_have_writer && (is_left_to_writer || !state.is_pending(death.flush))) return;
  transition.add_action(actions::StartCommit{may_have_writer ? mode : CutMode::kInodeIsLocked, death});
}

// For a death whose FLUSH may still come, and would then commit the changes that are not abandoned.
void record_early_death(Transition& transition, HandleId handle_id, ProcessIdentity process, ProcessTime time) {
  transition.state.last_kill_time = time;
  const DeathPolicy policy = get_death_policy(transition.state, handle_id, process);
  if (may_abandon_changes(policy)) record_death(transition, policy);
}

// The handles that a discard takes changes from. A living writer may have made them through any handle.
std::vector<HandleId> list_changed_handles(const FlushState& state) {
  const bool has_living_owner = has_active_writer(state) || state.is_pending(state.writers.closed_change_flush);
  std::vector<HandleId> handle_ids;
  for (const auto& [handle_id, handle] : state.writers.handles) {
    if (has_living_owner || state.is_pending(handle.change_flush)) handle_ids.push_back(handle_id);
  }
  return handle_ids;
}

// Any writable handle may have read the changes, or have them in a dirty page, and its next flush would confirm the
// file without them. An unused one after an unsynced close has no part, nor has a logger without changes in the failed
// commit of an ended process.
std::vector<HandleId> list_revoked_handles(const FlushState& state, const std::vector<HandleId>& affected_ids,
                                           bool spares_unchanged_handles) {
  const ClosePhase phase = state.close.phase;
  std::vector<HandleId> handle_ids;
  for (const auto& [handle_id, handle] : state.writers.handles) {
    const bool is_logger = handle.observed.is_appending && handle.observed.is_write_only;
    const bool has_no_part = (phase == ClosePhase::kCloseFailed && spares_unchanged_handles) ||
                             (is_logger && state.unreported_failure_time) ||
                             (phase == ClosePhase::kUnsynced && !handle.observed.has_accessed);
    if (!has_no_part || std::ranges::contains(affected_ids, handle_id)) handle_ids.push_back(handle_id);
  }
  return handle_ids;
}

}  // namespace

void record_death(Transition& transition, DeathPolicy policy, const DeathDetails& details) {
  FlushState& state = transition.state;
  state.orphaned_change_flush = state.close.next_flush;
  const DeathId death_id = state.killed_writers.add_death(
      {.policy = policy,
       .flush = state.close.next_flush,
       .time = state.last_kill_time,
       .follows_failed_close = details.is_active_writer && state.close.phase == ClosePhase::kCloseFailed,
       .precedes_writeback = details.precedes_writeback});
  transition.add_action(actions::ClassifyDeath{
      .death_id = death_id,
      .policy = policy,
      .needs_synced_base = policy == DeathPolicy::kProtectSyncedBase || state.file.has_lock_holder,
      .exiting_process_id = details.exiting_process_id});
}

void decide_deaths(Transition& transition) {
  FlushState& state = transition.state;
  for (const Death& death : state.killed_writers.decide_deaths(state.close)) {
    state.close.record_failure(ClosePhase::kAbandoned, death.flush);
    state.is_discard_requested = false;  // That of an earlier failed close. A waiting open repeats its own.
    record_unreported_failure(state, death.time, death.flush);
  }
  transition.add_action(actions::WakeWaiters{});
}

void record_unreported_failure(FlushState& state, ProcessTime time, FlushNumber flush) {
  state.unreported_failure_flush = std::max(state.unreported_failure_flush, flush);
  state.unreported_failure_time = std::min(time, state.unreported_failure_time.value_or(time));
}

void start_resolution(Transition& transition) {
  const CloseState& close = transition.state.close;
  if (close.phase != ClosePhase::kNormal && !close.is_flushing()) transition.add_action(actions::StartResolution{});
}

void request_discard(Transition& transition) {
  FlushState& state = transition.state;
  if (state.close.phase == ClosePhase::kNormal || std::exchange(state.is_discard_requested, true)) return;
  if (!state.writers.handles.empty()) start_resolution(transition);
}

void update_dirty_state(Transition& transition) {
  const FlushState& state = transition.state;
  if (state.close.phase == ClosePhase::kWritebackFailed) return;
  const bool has_no_changes = !state.file.contents.is_dirty || state.file.contents.is_unlinked;
  if (!state.is_pending(state.writers.change_flush) || (state.writers.handles.empty() && has_no_changes)) {
    transition.add_action(actions::RecordCleanFile{});
  }
}

void update_mapped_state(Transition& transition) {
  const FlushState& state = transition.state;
  // A store to a cached page needs no request, not even after a stop has written the page back.
  const auto may_get_stores = [&](const HandleRecord& handle) {
    return handle.observed.is_mappable &&
           (handle.observed.is_mapped || state.file.may_have_cached_pages || handle.opener_may_have_mapping);
  };
  transition.add_action(
      actions::SetMapped{std::ranges::any_of(state.writers.handles | std::views::values, may_get_stores)});
}

void apply_rule(Transition& transition, const events::ThreadKilled& event) {
  if (!transition.state.has_handle(event.handle_id)) return;
  record_early_death(transition, event.handle_id, event.process, event.time);
}

void apply_rule(Transition& transition, const events::ClosedMapperKilled& event) {
  FlushState& state = transition.state;
  if (state.is_stopped || !state.has_handle(event.handle_id) || !state.has_pending_writeback()) return;
  const DeathPolicy policy = get_death_policy(state, event.handle_id);
  if (!may_abandon_changes(policy)) return;
  state.last_kill_time = event.time;
  record_death(transition, policy == DeathPolicy::kAbandon ? policy : DeathPolicy::kProtectSyncedBase,
               {.precedes_writeback = true});
}

void apply_rule(Transition& transition, const events::WatchedWriterKilled& event) {
  FlushState& state = transition.state;
  const HandleId handle_id = find_held_handle(state, event.process_id);
  if (handle_id == kUntrackedHandle || !has_active_writer(state, event.process_id)) return;
  const ClosingProcess closer{.process = {event.process_id}, .phase = ProcessPhase::kKilled};
  state.last_kill_time = event.time;
  record_failed_writer(state, handle_id, closer.process, /*is_ending=*/true);
  record_death(transition, get_death_policy(state, handle_id, closer.process));
  record_close(state, handle_id, closer, state.close.next_flush, /*covers_all_handles=*/true);
  start_resolution(transition);
}

void apply_rule(Transition& transition, const events::DyingWriterTimedOut& event) {
  const FlushState& state = transition.state;
  for (const auto& [handle_id, handle] : state.writers.handles) {
    const CloseFacts facts = get_close_facts(state, handle_id, {event.process_id}, ProcessPhase::kKilled);
    const bool is_writer = list_possible_writers(state, handle).contains(event.process_id) &&
                           choose_close_action(facts, [] { return false; }) == CloseAction::kRecordDeath;
    if (is_writer || (event.may_have_stored && facts.handle_may_have_stores)) {
      record_early_death(transition, handle_id, {event.process_id}, event.time);
    }
  }
}

void apply_rule(Transition& transition, const events::DeathClassified& event) {
  KilledWriterTable& killed_writers = transition.state.killed_writers;
  const Death death = killed_writers.deaths.at(event.death_id).death;
  killed_writers.classify_death(event.death_id, event.protected_base);
  decide_deaths(transition);
  start_resolution(transition);
  commit_after_death(transition, death, CutMode::kUseBarrier);
}

void apply_rule(Transition& transition, const events::BarrierReached& event) {
  commit_after_death(transition, event.death, CutMode::kInodeIsLocked);
}

void apply_rule(Transition& transition, const events::BarrierFailed& event) {
  FlushState& state = transition.state;
  if (!state.is_pending(event.death.flush)) return;
  state.close.record_failure(ClosePhase::kCloseFailed, event.death.flush);
  record_unreported_failure(state, event.death.time, event.death.flush);
  start_resolution(transition);
}

void apply_rule(Transition& transition, const events::ResolutionBegan& event) {
  FlushState& state = transition.state;
  const ClosePhase phase = state.close.phase;
  state.is_resolution_postponed = state.running_change_count > 0 && !state.is_stopped;
  if (state.is_resolution_postponed || state.close.is_flushing()) return;
  // The draft of an unsynced close can be published, and that of a death cannot.
  if (phase == ClosePhase::kUnsynced && state.killed_writers.has_unclassified_death()) return;
  const bool is_requested = std::exchange(state.is_discard_requested, false);
  transition.add_action(actions::WakeWaiters{});
  const bool is_abandoned = phase == ClosePhase::kAbandoned;
  const std::vector<HandleId> affected_ids =
      is_abandoned ? std::ranges::to<std::vector>(state.writers.handles | std::views::keys)
                   : list_affected_handles(state);
  // The last RELEASE of the affected handles resolves the failure, unless an open comes first.
  const bool may_be_flushed = is_requested ? !is_abandoned && has_active_writer(state) : !affected_ids.empty();
  // Before resolve(), after which no event is pending.
  actions::DiscardChanges discard{
      .cause = phase,
      .unreported_failure_time = state.unreported_failure_time,
      .time = event.time,
      .is_caused_by_stop = state.is_discard_caused_by_stop,
      .changed_handle_ids = list_changed_handles(state),
      .revoked_handle_ids = list_revoked_handles(state, affected_ids, event.spares_unchanged_handles)};
  const FailureAction resolution = state.close.resolve(state.file.contents, may_be_flushed && !state.is_stopped);
  if (state.close.phase != ClosePhase::kNormal) return;
  state.unreported_failure_time.reset();
  if (resolution != FailureAction::kDiscard) return update_dirty_state(transition);
  state.process_by_thread.clear();
  for (const HandleId handle_id : discard.revoked_handle_ids) state.writers.handles.erase(handle_id);
  transition.add_action(std::move(discard));
  update_mapped_state(transition);
}

// The stop is the death of every writer.
void apply_rule(Transition& transition, const events::Stopped& event) {
  FlushState& state = transition.state;
  state.is_stopped = true;
  state.is_discard_caused_by_stop = !state.unreported_failure_time && !state.killed_writers.has_unclassified_death();
  state.last_kill_time = event.time;
  const bool needs_fsync = state.file.commit_policy == metadata::CommitPolicy::kFsync;
  DeathPolicy policy = needs_fsync ? DeathPolicy::kAbandon : DeathPolicy::kCommitAtOnce;
  if (event.may_have_torn_write) {
    state.close.record_failure(ClosePhase::kCloseFailed);
  } else {
    update_mapped_state(transition);
    for (const HandleId handle_id : list_affected_handles(state)) {
      policy = std::min(policy, get_death_policy(state, handle_id));
    }
  }
  record_death(transition, policy);
}

}  // namespace sparsefs::vfs::rules
