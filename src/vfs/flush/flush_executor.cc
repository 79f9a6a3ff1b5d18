#include "vfs/flush/flush_executor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "metadata/edit/edit_names.h"
#include "metadata/edit/lost_writes.h"
#include "net/retry.h"
#include "vfs/flush/flush_rules.h"
#include "vfs/flush/policy_rules.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

using metadata::CommitKind;

constexpr Duration kExitStatusTimeout{10000};

template <typename... Functions>
struct Overloads : Functions... {
  using Functions::operator()...;
};

HandleObservation observe_handle(const FileHandle& handle) {
  return {.is_mappable = handle.is_mappable(),
          .is_write_only = (handle.get_open_flags() & O_ACCMODE) == O_WRONLY,
          .uses_page_cache = handle.get_mode() == HandleMode::kPageCache,
          .open_tick_count = handle.get_opener_facts().open_tick_count,
          .is_active = handle.is_active(),
          .is_appending = handle.is_appending(),
          .is_mapped = handle.is_mapped(),
          .has_accessed = handle.has_accessed(),
          .has_read_pages = handle.has_read_pages(),
          .has_taken_range_lock = handle.has_taken_range_lock(),
          .has_taken_non_sqlite_lock = handle.has_taken_non_sqlite_lock()};
}

std::optional<overlay::Cut> try_take_cut(overlay::OpenFile& file, ThreadId thread_id, CutMode mode) {
  return mode == CutMode::kInodeIsLocked ? file.take_cut() : file.try_take_cut(thread_id);
}

// Finds out whether another host had replaced the file before its discard.
void check_replacement(FlushEnvironment& shared, bool refuses_conflicts, DraftSaver::Discard& discard) {
  const Environment& environment = shared.environment;
  const CallContext context = environment.contexts.make_context().with_timeout(environment.options.resolution_timeout);
  // If this fails, the next lookup of the name repeats it.
  std::ignore = shared.discards.move_to_replacements(discard.fallback.name, context);
  if (refuses_conflicts) return;
  // A file that gets the name later is unrelated, and the process of an unsynced close may already have created one.
  if (discard.cause == ClosePhase::kUnsynced ||
      environment.services.directory_tree.get_inode(discard.inode_id, context)) {
    discard.fallback = {};
  }
}

// The draft holds the file's pin meanwhile, and a publication waits for that.
void record_lost_write(const Environment& environment, InodeId inode_id) {
  const Services& services = environment.services;
  const CallContext limit{Deadline::max(), Priority::kCommit, environment.contexts.get_stop_token()};
  for (net::Backoff backoff; !metadata::record_lost_writes(services.directory_tree.get_etcd(), {&inode_id, 1},
                                                           services.host_name, environment.contexts.make_context());) {
    if (!backoff.wait(limit)) return;
  }
}

}  // namespace

std::unexpected<Error> make_refusal_error(Refusal refusal) {
  if (refusal == Refusal::kStopped) return make_error(ErrorCode::kIo, "the mount is shutting down");
  if (refusal == Refusal::kFailedWriteback) {
    return make_error(ErrorCode::kIo, "stores to a mapping of the file were lost in a failed page writeback");
  }
  return make_error(ErrorCode::kIo, "the file has unsynced changes of a writer that was killed or whose close failed");
}

Status check_refusal(const FlushActions& actions) {
  const auto* action = find_action<actions::Refuse>(actions);
  return action != nullptr ? make_refusal_error(action->refusal) : Status();
}

FlushExecutor::FlushExecutor(FlushEnvironment& shared, KernelInode& node,
                             std::function<std::shared_ptr<void>()> get_owner)
    : shared(shared),
      node(node),
      io(shared.environment, shared.inodes, node),
      marker(shared.environment, shared.inodes, node),
      tasks(shared.pool, shared.inodes, node),
      discards(shared.discards, shared.inodes, node),
      processes_(shared.environment.services.processes),
      get_owner_(std::move(get_owner)),
      state_{.max_process_count = shared.environment.options.max_tracked_process_count,
             .is_stopped = shared.is_stopped} {}

const FlushState& FlushExecutor::observe_state() {
  observe_handles();
  InodeState inode_state = shared.inodes.get_state(node);
  // The lock of an earlier killed writer outlasts its handle until its commit has ended.
  const bool has_lock_holder =
      node.is_locked() && (std::ranges::any_of(handle_ids_ | std::views::keys, &FileHandle::has_requested_lock) ||
                           node.get_handles().has_handle(&FileHandle::has_requested_lock));
  run_transition(events::FileObserved{
      {.contents = inode_state.open.file ? inode_state.open.file->get_state() : overlay::FileState{},
       .name = std::move(inode_state.last_name.name),
       .commit_policy = node.get_commit_policy(),
       .may_have_cached_pages = node.get_page_cache().may_have_cached_pages(),
       .has_lock_holder = has_lock_holder,
       .is_publication_due = marker.is_publication_due()}});
  return state_;
}

void FlushExecutor::observe_handles() {
  events::HandlesObserved event;
  event.handles.reserve(handle_ids_.size());
  for (const auto& [handle, handle_id] : handle_ids_) event.handles.emplace_back(handle_id, observe_handle(*handle));
  run_transition(std::move(event));
}

void FlushExecutor::wait_for_last_release() {
  MutexLock lock(mutex);
  while (SteadyClock::now() < release_deadline_ && is_release_expected(observe_state())) {
    wait_for_change(release_deadline_);
  }
}

HandleId FlushExecutor::track_handle(FileHandle& handle, ProcessIdentity opener) {
  send_event(events::HandleOpened{.handle = observe_handle(handle), .opener = opener});
  return handle_ids_[&handle] = state_.writers.last_handle_id;
}

HandleId FlushExecutor::find_handle_id(FileHandle& handle) const {
  const auto found = handle_ids_.find(&handle);
  return found == handle_ids_.end() ? kUntrackedHandle : found->second;
}

FileHandle* FlushExecutor::find_handle(HandleId handle_id) const {
  const auto found = std::ranges::find(handle_ids_, handle_id, [](const auto& entry) { return entry.second; });
  return found == handle_ids_.end() ? nullptr : found->first;
}

FlushActions FlushExecutor::run_transition(const events::Event& event) {
  FlushActions actions = apply_event(state_, event);
  for (const actions::Action& action : actions) run_action(action);
  return actions;
}

void FlushExecutor::run_action(const actions::Action& any_action) {
  using namespace actions;
  const Overloads runners{
      [](const ForSender&) {},
      [&](const StartCommit& action) REQUIRES(mutex) { start_commit(action); },
      [&](const ClassifyDeath& action) REQUIRES(mutex) { start_classification(action); },
      [&](const CancelPeriodicCommit&) { start_task([this] { cancel_orphaned_periodic_flush(); }); },
      [&](const StartResolution&) { start_task([this] { resolve_failure(); }, FileTasks::Kind::kResolution); },
      [&](const DiscardChanges& action) REQUIRES(mutex) { discard_changes(action); },
      [&](const RecordFirstWrite&) {
        shared.discards.record_write(get_inode_id(), shared.inodes.get_file(node)->get_state().committed_size == 0);
      },
      [&](const RecordChange&) REQUIRES(mutex) { discards.record_change(); },
      [&](const RecordCleanFile&) REQUIRES(mutex) { discards.record_clean_file(); },
      [&](const RecordSuccessfulFlush&) REQUIRES(mutex) {
        discards.record_successful_flush();
        marker.reset();
      },
      [&](const RecordConflict&) REQUIRES(mutex) { discards.record_conflict(); },
      [&](const RecordFailedTruncation&) REQUIRES(mutex) { discards.record_failed_truncation(); },
      [&](const RecordClose& action) REQUIRES(mutex) { discards.record_close(action.time, action.may_be_continued); },
      [&](const RecordCloser& action) REQUIRES(mutex) { discards.record_closer(exit_watches.at(action.process_id)); },
      [&](const SetMapped& action) REQUIRES(mutex) { discards.set_mapped(action.is_mapped); },
      [&](const SetPositionedWrites& action) { node.set_positioned_writes(action.has_writes); },
      [&](const UntrackHandle& action) REQUIRES(mutex) { handle_ids_.erase(find_handle(action.handle_id)); },
      [&](const ClearExitWatches&) REQUIRES(mutex) { exit_watches.clear(); },
      [&](const SetReleaseDeadline&)
          REQUIRES(mutex) { release_deadline_ = make_deadline(shared.environment.options.resolution_timeout); },
      [&](const WakeWaiters&) { state_changed_.notify_all(); }};
  std::visit(runners, any_action);
}

Status FlushExecutor::run_flush(Flush& flush, const Caller& caller, CutMode mode) {
  Status status = flush.cut ? Status() : take_cut(flush, caller, mode);
  if (status) status = check_cut(flush, caller.stop_token);
  if (status) status = flush.file->commit_cut(flush.cut.value(), flush.kind, caller.stop_token);
  if (!status) spdlog::warn("flush of {} failed: {}", io.describe_file(), status.error().message);
  if (status && node.get_commit_policy() == metadata::CommitPolicy::kFsync) restore_key_of_late_stores(caller);
  return convert_io_result(status);
}

Status FlushExecutor::save_draft(Flush& flush, const Caller& caller) {
  TRY(convert_io_result(take_cut(flush, caller, CutMode::kUseBarrier)));
  TRY(convert_io_result(check_cut(flush, caller.stop_token)));
  const InodeState state = shared.inodes.get_state(node);
  Status status = flush.file->save_draft(
      flush.cut.value(), {state.open.opened_name, state.get_authorized_permissions()}, caller.stop_token);
  // Another host has removed the file, which on a local disk fails no close either.
  if (status || status.error().code == ErrorCode::kStale) return {};
  spdlog::warn("the close of {} has stored no draft: {}", io.describe_file(), status.error().message);
  return convert_io_result(std::move(status));
}

Status FlushExecutor::take_cut(Flush& flush, const Caller& caller, CutMode mode) {
  // One hold of the mutex covers the cut and its event, which orders the cut against deaths.
  const auto try_assign_cut = [&](CutMode present_mode) {
    MutexLock lock(mutex);
    std::optional<overlay::Cut> cut = try_take_cut(*flush.file, caller.thread_id, present_mode);
    if (!cut) return false;
    send_event(events::CutTaken{flush.number, cut->get_last_change(), flush.kind == CommitKind::kSync});
    flush.cut.emplace(*std::move(cut));
    return true;
  };
  if (try_assign_cut(mode)) return {};
  const auto assign_cut_at_barrier = [&] {
    record_torn_writes();
    try_assign_cut(CutMode::kInodeIsLocked);
  };
  return io.run_at_barrier(assign_cut_at_barrier, caller.stop_token);
}

void FlushExecutor::record_torn_writes() {
  PartialWriteTable& writes = node.get_partial_writes();
  for (const ThreadId thread_id : writes.list_threads()) {
    if (!processes_.is_thread_ending(thread_id)) continue;  // It got a short count.
    const FileHandlePointer handle = handles.find_handle(writes.take_write(thread_id).value_or(PartialWrite{}).handle);
    if (!handle) continue;
    const ProcessTime time = processes_.get_current_time();
    MutexLock lock(mutex);
    send_event(events::ThreadKilled{.handle_id = find_handle_id(*handle), .time = time});
  }
}

Status FlushExecutor::check_cut(const Flush& flush, const std::stop_token& stop_token) {
  const auto start_time = SteadyClock::now();
  MutexLock lock(mutex);
  while (must_delay_cut(state_, flush.number, flush.kind)) {
    TRY(flush.file->check_progress(start_time, stop_token));
    wait_for_change(make_deadline(kStopPollInterval));
  }
  const std::optional<Refusal> refusal = find_cut_refusal(state_, flush.number, flush.kind);
  return refusal ? make_refusal_error(*refusal) : Status();
}

void FlushExecutor::restore_key_of_late_stores(const Caller& caller) {
  const InodeState inode_state = shared.inodes.get_state(node);
  {
    MutexLock lock(mutex);
    marker.reset();
    if (!has_unannounced_stores(observe_state())) return;
  }
  marker.remark_late_stores(inode_state, caller);
}

void FlushExecutor::start_commit(const actions::StartCommit& action) {
  Flush flush{state_.close.next_flush, CommitKind::kBackground, shared.inodes.get_file(node)};
  if (std::optional<overlay::Cut> cut = try_take_cut(*flush.file, kUnknownThread, action.mode)) {
    if (!check_refusal(send_event(events::BackgroundCutTaken{cut->get_last_change()}))) return;
    flush.cut.emplace(*std::move(cut));
    start_background_commit(std::move(flush));
  } else if (action.death) {
    start_task([this, death = *action.death] {
      const Status status = io.run_at_barrier([&] {
        record_torn_writes();
        lock_and_send_event(events::BarrierReached{.death = death});
      });
      if (!status) lock_and_send_event(events::BarrierFailed{death});
    });
  }
}

void FlushExecutor::start_background_commit(Flush flush) {
  flush.kind = CommitKind::kBackground;
  start_task([this, flush = std::move(flush)]() mutable {
    const ProcessTime start_time = processes_.get_current_time();
    if (flush.file->get_state().is_dirty) marker.mark_background_commit();
    const Status status = run_flush(flush, {}, CutMode::kUseBarrier);
    MutexLock lock(mutex);
    flush.cut.reset();
    send_event(events::BackgroundCommitEnded{
        .flush = flush.number, .has_succeeded = status.has_value(), .start_time = start_time});
  });
}

// In the background, because it may read the base.
void FlushExecutor::start_classification(const actions::ClassifyDeath& action) {
  std::vector<overlay::Edit> edits;
  if (may_abandon_changes(action.policy) && action.policy != DeathPolicy::kAbandon) {
    edits = shared.inodes.get_file(node)->list_edits();
  }
  for (overlay::Edit& edit : edits) edit.is_base_cut_by_sync |= state_.killed_writers.has_sync_cut(edit.base_change);
  auto exit_watch = action.exiting_process_id ? exit_watches.at(*action.exiting_process_id) : nullptr;
  start_task([this, action, edits = std::move(edits), exit_watch = std::move(exit_watch)]() mutable {
    cancel_orphaned_periodic_flush();
    auto protected_base =
        action.policy == DeathPolicy::kAbandon ? kEveryBase : io.find_protected_base(edits, action.needs_synced_base);
    edits.clear();  // The barrier may wait for a write that needs their staging space.
    if (protected_base && exit_watch &&
        exit_watch->wait_for_normal_exit(shared.environment.contexts.make_context().with_timeout(kExitStatusTimeout))) {
      protected_base.reset();
    }
    lock_and_send_event(events::DeathClassified{.death_id = action.death_id, .protected_base = protected_base});
  });
}

void FlushExecutor::cancel_orphaned_periodic_flush() {
  std::stop_source stop_source(std::nostopstate);
  {
    MutexLock lock(mutex);
    if (!has_living_writer(observe_state())) stop_source = periodic_stop_source;
  }
  stop_source.request_stop();
}

void FlushExecutor::resolve_failure() {
  const ProcessTime time = processes_.get_current_time();
  {
    MutexLock lock(mutex);
    const InodeState inode_state = shared.inodes.get_state(node);
    // The other processes of an LMDB database keep reading their mappings. Their commits would meet the same conflict.
    const bool is_database_conflict = discards.has_conflict() && inode_state.open.lock_key.empty() &&
                                      may_hold_lmdb_data(inode_state.inode.policy, inode_state.last_name.name);
    const FlushActions actions = send_event(events::ResolutionBegan{
        .spares_unchanged_handles = discards.is_unacknowledged() || is_database_conflict, .time = time});
    if (find_action<actions::DiscardChanges>(actions) == nullptr) return;
  }
  io.replace_pages_and_size();
  const std::optional<DiscardEntry> entry = shared.discards.find_entry(get_inode_id());
  if (!entry || entry->facts.was_written_since) return;
  // After a death or a conflict, another host's later commit is a whole save, whose rename must succeed.
  marker.mark_failed_close(/*covers_later_head=*/entry->facts.applies_to_later_processes);
  if (auto write = marker.take_missing_write()) shared.missing_keys.add_write(*std::move(write));
}

void FlushExecutor::discard_changes(const actions::DiscardChanges& action) {
  const InodeState inode_state = shared.inodes.get_state(node);
  DraftSaver::Discard discard{inode_state.inode.id, io.describe_file(), action.cause};
  discard.fallback = {inode_state.open.opened_name, inode_state.get_authorized_permissions()};
  discard.on_saved =
      discards.record_discard(action.cause, action.unreported_failure_time, action.time, action.is_caused_by_stop);
  const bool refuses_conflicts = choose_conflict_policy(inode_state.inode.policy, inode_state.open.conflict_policy) ==
                                 metadata::ConflictPolicy::kRefuse;
  const bool is_in_edit = metadata::find_reference_directory(inode_state.inode).has_value();
  discard.on_start = [&environment = shared, refuses_conflicts, is_in_edit](DraftSaver::Discard& started) {
    check_replacement(environment, refuses_conflicts, started);
    if (is_in_edit) record_lost_write(environment.environment, started.inode_id);
  };
  marker.reset();
  // First, so that a read which finds the changes gone also finds its handle revoked.
  for (const HandleId handle_id : action.changed_handle_ids) find_handle(handle_id)->record_lost_changes();
  for (const HandleId handle_id : action.revoked_handle_ids) find_handle(handle_id)->mark_revoked();
  shared.revoked_handle_count += action.revoked_handle_ids.size();
  node.get_page_cache().begin_shrink(inode_state.open.file->get_state().size);  // Until replace_pages_and_size().
  shared.drafts.save_draft(std::move(discard), inode_state.open.file->discard_changes());
  shared.inodes.get_locks().clear_released_lock_key(node);
  node.mark_kernel_size_unknown();
  for (const HandleId handle_id : action.revoked_handle_ids) {
    FileHandle* handle = find_handle(handle_id);
    handle->mark_inactive();
    handle_ids_.erase(handle);
    shared.inodes.remove_reference(node);
  }
}

}  // namespace sparsefs::vfs
