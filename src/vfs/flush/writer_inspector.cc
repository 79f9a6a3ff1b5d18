#include "vfs/flush/writer_inspector.h"

#include "vfs/process/holder_search.h"

namespace sparsefs::vfs {
namespace {

constexpr Duration kExitPollInterval{10};
constexpr ProcessId kInitProcessId = 1;

}  // namespace

void WriterInspector::record_other_descriptors(FileHandle& handle) {
  const auto count = processes_.count_writable_descriptors(handle.get_opener().thread_id, executor_.get_inode_id());
  MutexLock lock(executor_.mutex);
  if (count) executor_.send_event(events::OtherDescriptorsCounted{executor_.find_handle_id(handle), *count});
}

void WriterInspector::detect_mappings() {
  FlushActions actions;
  {
    MutexLock lock(executor_.mutex);
    executor_.observe_handles();
    actions = executor_.send_event(events::PageReadBegan{mapping_check_budget_.is_exhausted(SteadyClock::now())});
  }
  const auto* check = find_action<actions::InspectMappings>(actions);
  if (check == nullptr) return;
  const InodeId inode_id = executor_.get_inode_id();
  for (const auto& [handle_id, opener_id] : check->openers) {
    const auto start_time = SteadyClock::now();
    const std::optional<bool> has_mapping = processes_.has_writable_mapping(opener_id, inode_id);
    MutexLock lock(executor_.mutex);
    mapping_check_budget_.record_inspection(start_time, SteadyClock::now());
    executor_.send_event(events::OpenerInspected{handle_id, has_mapping, check->mapped_handle_count});
  }
  if (check->first_mapped_handle_id == kUntrackedHandle) return;
  // A child of one of those openers may have mapped its handle.
  if (has_no_other_mapper(processes_, inode_id, executor_.query_state(get_first_open_tick_count),
                          check->first_mapper_id)) {
    executor_.lock_and_send_event(events::OnlyMapperFound{check->first_mapped_handle_id});
  }
}

void WriterInspector::detect_killed_mapper(FileHandle& handle) {
  std::optional<ProcessId> mapper_id;
  {
    MutexLock lock(executor_.mutex);
    if (executor_.get_state().writers.handles.size() > 1) executor_.observe_handles();
    mapper_id = find_closed_mapper(executor_.get_state(), executor_.find_handle_id(handle));
  }
  if (!mapper_id || !may_interrupt_stores(processes_.get_process_status(*mapper_id).signal_number)) return;
  {
    MutexLock lock(executor_.mutex);
    // A writeback beyond the base can precede the one that overwrites it.
    const std::tuple death{*mapper_id, executor_.get_state().close.next_flush,
                           handle.get_file()->get_state().overwrites_committed_bytes};
    if (std::exchange(last_mapper_death_, death) == death) return;
  }
  // The stores may be those of a living inheritor.
  const uint64_t open_tick_count = handle.get_opener_facts().open_tick_count;
  if (!processes_.list_mapping_processes(executor_.get_inode_id(), open_tick_count).ids.empty()) return;
  const ProcessTime time = processes_.get_current_time();
  MutexLock lock(executor_.mutex);
  executor_.send_event(events::ClosedMapperKilled{.handle_id = executor_.find_handle_id(handle), .time = time});
}

bool WriterInspector::is_only_mapper(FileHandle& handle, const ClosingProcess& closer) {
  {
    MutexLock lock(executor_.mutex);
    if (!needs_mapper_search(executor_.observe_state(), executor_.find_handle_id(handle), closer)) return false;
  }
  return has_no_other_mapper(processes_, executor_.get_inode_id(), handle.get_opener_facts().open_tick_count,
                             closer.process.id);
}

void WriterInspector::record_ring_deaths(FileHandle* released_handle) {
  FlushExecutor::ExitWatches exit_watches;
  {
    MutexLock lock(executor_.mutex);
    exit_watches = executor_.exit_watches;
  }
  for (const auto& [process_id, exit_watch] : exit_watches) {
    const auto holds_released_handle = [&] {
      MutexLock lock(executor_.mutex);
      return executor_.find_handle(find_held_handle(executor_.get_state(), process_id)) == released_handle;
    };
    const bool was_killed = (exit_watch->has_ended() || (released_handle != nullptr && holds_released_handle())) &&
                            exit_watch->may_be_killed();
    const ProcessTime time = was_killed ? processes_.get_current_time() : ProcessTime();
    MutexLock lock(executor_.mutex);
    if (find_held_handle(executor_.get_state(), process_id) == kUntrackedHandle) {
      executor_.exit_watches.erase(process_id);
      executor_.send_event(events::ExitWatchRemoved{});
    } else if (was_killed) {
      executor_.send_event(events::WatchedWriterKilled{.process_id = process_id, .time = time});
    }
  }
}

void WriterInspector::add_faulting_processes(ProcessSearch& search) {
  if (search.may_be_mapped) search.process_ids.merge(executor_.node.get_page_faults().list_processes());
}

std::set<ProcessId> WriterInspector::list_dying_writers(bool includes_logs) {
  ProcessSearch search;
  {
    MutexLock lock(executor_.mutex);
    if (executor_.get_state().writers.handles.empty()) return {};  // Saves the open of a reader an observation.
    search = plan_dying_writer_search(executor_.observe_state(), includes_logs);
  }
  add_faulting_processes(search);
  if (search.may_be_mapped) {
    // A closing process may have moved from the faulting processes to the writers between those two reads.
    MutexLock lock(executor_.mutex);
    search.process_ids.merge(plan_dying_writer_search(executor_.get_state(), includes_logs).process_ids);
  }
  std::erase_if(search.process_ids, [&](ProcessId process_id) { return !processes_.is_process_dying(process_id); });
  return std::move(search.process_ids);
}

Status WriterInspector::wait_for_dying_writers(bool includes_logs, const CallContext& context, ProcessId excluded_id) {
  while (std::ranges::any_of(list_dying_writers(includes_logs), [&](ProcessId id) { return id != excluded_id; })) {
    if (context.is_expired()) return make_refusal_error(Refusal::kFailedWriter);
    MutexLock lock(executor_.mutex);
    executor_.wait_for_change(make_deadline(kExitPollInterval));
  }
  return {};
}

// The timeout is short, because the FLUSH of such a writer may need the caller's inode lock.
void WriterInspector::record_dying_writers(const Caller& caller) {
  if (list_dying_writers(/*includes_logs=*/false).empty()) return;
  // A flush continues if its own caller is killed.
  const ProcessId caller_id = processes_.get_process_status(caller.thread_id).id;
  const Deadline deadline = make_deadline(executor_.shared.environment.options.resolution_timeout);
  if (wait_for_dying_writers(/*includes_logs=*/false, {deadline}, caller_id)) return;
  const ProcessTime time = processes_.get_current_time();
  PageFaultTable& faults = executor_.node.get_page_faults();
  for (const ProcessId process_id : list_dying_writers(/*includes_logs=*/false)) {
    if (process_id == caller_id) continue;
    const bool may_have_stored = faults.has_other_stores(caller_id) && faults.list_processes().contains(process_id);
    executor_.lock_and_send_event(
        events::DyingWriterTimedOut{.process_id = process_id, .may_have_stored = may_have_stored, .time = time});
  }
}

bool WriterInspector::has_active_inheritor(const ProcessSearch& search) {
  const InodeId inode_id = executor_.get_inode_id();
  if (search.may_be_mapped && executor_.node.get_page_cache().may_have_cached_pages() &&
      has_active_mapping_inheritor(processes_, inode_id, executor_.query_state(get_first_open_tick_count))) {
    return true;
  }
  // A launcher passes a log to its workers by a descriptor that survives exec, and may exit before them.
  const auto has_worker = [&](ProcessId id) { return processes_.has_inheriting_descendant(id, inode_id); };
  return search.is_log && (std::ranges::any_of(search.process_ids, has_worker) || has_worker(kInitProcessId));
}

Status WriterInspector::detect_unsynced_close(FirstSaveAction action) {
  if (executor_.node.get_commit_policy() != metadata::CommitPolicy::kFsync) return {};
  executor_.wait_for_last_release();
  const auto plan_search = [&](const FlushState& state) {
    std::optional<ProcessSearch> search = plan_holder_search(state, action == FirstSaveAction::kKeep);
    if (search) search->process_ids.merge(executor_.node.get_page_faults().list_processes());
    return search;
  };
  const std::optional<ProcessSearch> search = executor_.query_observed_state(plan_search);
  if (!search) return {};
  const Result<bool> is_held =
      has_writable_holder(processes_, search->process_ids, executor_.get_inode_id(), search->may_be_mapped);
  if (!is_held.value_or(false) && has_active_inheritor(*search)) return {};
  MutexLock lock(executor_.mutex);
  const std::optional<ProcessSearch> later_search = plan_search(executor_.observe_state());
  if (later_search && later_search->process_ids == search->process_ids && !TRY(is_held)) {
    executor_.send_event(events::UnsyncedCloseDetected{});
  }
  return {};
}

}  // namespace sparsefs::vfs
