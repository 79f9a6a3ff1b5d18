#include "vfs/flush/flush_queries.h"

#include <ranges>

namespace sparsefs::vfs {
namespace {

using metadata::CommitKind;

bool has_matching_handle(const FlushState& state, const auto& predicate) {
  return std::ranges::any_of(state.writers.handles | std::views::values, predicate);
}

bool is_open_and_mapped(const HandleRecord& handle) {
  return handle.observed.is_mapped && has_unclosed_process(handle);
}

}  // namespace

bool must_delay_cut(const FlushState& state, FlushNumber flush, CommitKind kind) {
  return kind != CommitKind::kSync && state.killed_writers.follows_undecided_death(flush);
}

std::optional<Refusal> find_cut_refusal(const FlushState& state, FlushNumber flush, CommitKind kind) {
  if (kind != CommitKind::kSync && state.killed_writers.has_abandoned_changes(state.close, flush)) {
    return Refusal::kFailedWriter;
  }
  // The writeback may have failed between the begin of the flush and its cut.
  if (state.close.phase == ClosePhase::kWritebackFailed) return Refusal::kFailedWriteback;
  return std::nullopt;
}

bool is_discard_pending(const FlushState& state) {
  return state.killed_writers.has_unclassified_death() || state.close.phase == ClosePhase::kAbandoned ||
         (state.is_discard_requested && !state.close.is_flushing());
}

bool can_sync_abandoned_changes(const FlushState& state) {
  return state.close.phase == ClosePhase::kAbandoned && has_matching_handle(state, has_unclosed_process);
}

bool may_interrupt_stores(int signal_number) { return signal_number != 0 && signal_number != kPoolSignal; }

DeathPolicy get_death_policy(const FlushState& state, HandleId handle_id, ProcessIdentity process) {
  return choose_death_policy(state.file.commit_policy, state.file.name, describe_handles(state, handle_id, process));
}

bool needs_mapper_search(const FlushState& state, HandleId handle_id, const ClosingProcess& closer) {
  return state.has_handle(handle_id) && state.writers.handles.at(handle_id).observed.has_taken_non_sqlite_lock &&
         may_interrupt_stores(closer.signal_number) && state.has_pending_writeback();
}

bool has_living_writer(const FlushState& state) {
  return has_active_writer(state) || has_matching_handle(state, [&](const HandleRecord& handle) {
           return may_have_pending_stores(state, handle) && is_open_and_mapped(handle);
         });
}

std::optional<CommitKind> choose_periodic_commit(const FlushState& state) {
  if (state.has_failure() && (state.close.phase != ClosePhase::kCloseFailed || !has_active_writer(state))) {
    return std::nullopt;
  }
  return !has_living_writer(state) && state.is_pending(state.orphaned_change_flush) ? CommitKind::kBackground
                                                                                    : CommitKind::kClose;
}

bool is_release_expected(const FlushState& state) {
  return !state.writers.handles.empty() && state.file.contents.is_dirty &&
         !has_matching_handle(state, [](const HandleRecord& handle) { return handle.observed.is_active; });
}

bool has_unannounced_stores(const FlushState& state) {
  // A flush that has begun since the last writeback commits those stores.
  if (state.writers.writeback_flush != state.close.next_flush) return false;
  if (state.running_change_count == 0 && !state.file.contents.is_dirty) return false;
  return !has_matching_handle(state, is_open_and_mapped);
}

ProcessSearch plan_dying_writer_search(const FlushState& state, bool includes_logs) {
  ProcessSearch search;
  for (const auto& [handle_id, handle] : state.writers.handles) {
    if (!includes_logs && !may_abandon_changes(get_death_policy(state, handle_id))) continue;
    search.process_ids.merge(list_possible_writers(state, handle));
    search.may_be_mapped |= handle.observed.is_mappable;
  }
  return search;
}

std::optional<ProcessSearch> plan_holder_search(const FlushState& state, bool keeps_first_save) {
  const overlay::FileState& contents = state.file.contents;
  const bool is_first_save = contents.committed_size == 0 || state.file.is_publication_due;
  const bool is_kept = (keeps_first_save && is_first_save) || (contents.committed_size == 0 && contents.size == 0);
  if (state.writers.handles.empty() || state.has_failure() || !contents.is_dirty || is_kept) return std::nullopt;
  const auto is_positioned = [](const HandleRecord& handle) { return !handle.observed.is_appending; };
  return list_possible_holders(state).transform([&](std::set<ProcessId> process_ids) {
    return ProcessSearch{.process_ids = std::move(process_ids),
                         .may_be_mapped = has_mappable_handle(state),
                         .is_log = !contents.overwrites_committed_bytes && !has_matching_handle(state, is_positioned)};
  });
}

}  // namespace sparsefs::vfs
