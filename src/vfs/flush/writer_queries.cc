#include "vfs/flush/writer_queries.h"

#include <ranges>

namespace sparsefs::vfs {
namespace {

auto list_handles(const FlushState& state) { return state.writers.handles | std::views::values; }

bool is_writer(const FlushState& state, const HandleRecord& handle, const ProcessRecord& process) {
  return process.has_written || (process.has_truncated && !state.is_pending(handle.failure_flush));
}

bool is_active_writer(const FlushState& state, const HandleRecord& handle, const ProcessRecord& process) {
  return is_writer(state, handle, process) && !process.has_closed && state.is_pending(process.change_flush);
}

// Also counts stores that have not arrived: before Linux 6.16, munmap and exit only queue their writeback.
bool may_have_stores(const FlushState& state, const HandleRecord& handle) {
  return handle.observed.is_mappable && (state.has_pending_writeback() || state.file.may_have_cached_pages);
}

bool has_no_stores(const FlushState& state, const HandleRecord& handle) {
  // Writeback that began before its mmap() can carry the stores of a handle that uses the page cache.
  return !handle.observed.uses_page_cache && !may_opener_have_mapping(handle) &&
         !state.is_pending(handle.possible_store_flush);
}

bool are_stores_foreign(const FlushState& state, HandleId handle_id, ProcessIdentity process) {
  if (!has_no_stores(state, state.writers.handles.at(handle_id))) return false;
  const auto may_be_process = [&](const ProcessRecord& other) {
    return compare_processes(other.process, process).value_or(true);
  };
  return std::ranges::none_of(state.writers.handles, [&](const auto& entry) {
    return entry.first != handle_id && std::ranges::any_of(entry.second.processes, may_be_process);
  });
}

}  // namespace

std::optional<bool> compare_processes(ProcessIdentity left, ProcessIdentity right) {
  if (left.id != kUnknownProcess && right.id != kUnknownProcess) return left.id == right.id;
  if (left.lock_owner != 0 && right.lock_owner != 0) return left.lock_owner == right.lock_owner;
  return std::nullopt;
}

bool is_same_process(ProcessIdentity left, ProcessIdentity right) {
  return compare_processes(left, right).value_or(left.id == right.id && left.lock_owner == right.lock_owner);
}

std::optional<ProcessId> find_opener(const HandleRecord& handle) {
  const auto opener = std::ranges::find_if(handle.processes, &ProcessRecord::is_opener);
  return opener == handle.processes.end() ? std::nullopt : std::optional(opener->process.id);
}

bool has_unclosed_process(const HandleRecord& handle) {
  return !std::ranges::all_of(handle.processes, &ProcessRecord::has_closed);
}

bool can_forget(const FlushState& state, const ProcessRecord& process) {
  return process.has_closed && !state.is_pending(process.change_flush);
}

bool may_have_pending_stores(const FlushState& state, const HandleRecord& handle) {
  return state.has_pending_writeback() && handle.observed.is_mappable;
}

ProcessRole get_role(const FlushState& state, ProcessIdentity process, HandleId closed_handle_id) {
  bool is_opener = false;
  bool may_be_opener = false;
  bool has_other_writer = false;
  for (const auto& [handle_id, handle] : state.writers.handles) {
    for (const ProcessRecord& other : handle.processes) {
      if (!other.is_opener && can_forget(state, other)) continue;  // Another process may have its ID by now.
      const std::optional<bool> is_same = compare_processes(other.process, process);
      if (is_same.has_value() ? *is_same && is_writer(state, handle, other) : other.has_written) {
        return ProcessRole::kWriter;
      }
      has_other_writer |= other.has_written && !other.has_closed;
      if (closed_handle_id != kUntrackedHandle && handle_id != closed_handle_id && !other.has_truncated) continue;
      is_opener |= is_same == true;
      may_be_opener |= !is_same.has_value();
    }
  }
  return is_opener || (may_be_opener && !has_other_writer) ? ProcessRole::kOpener : ProcessRole::kInheritor;
}

bool has_active_writer(const FlushState& state, std::optional<ProcessId> process_id) {
  return std::ranges::any_of(list_handles(state), [&](const HandleRecord& handle) {
    return std::ranges::any_of(handle.processes, [&](const ProcessRecord& process) {
      return (!process_id || process.process.id == *process_id) && is_active_writer(state, handle, process);
    });
  });
}

std::set<ProcessId> list_active_writers(const FlushState& state) {
  std::set<ProcessId> process_ids;
  for (const HandleRecord& handle : list_handles(state)) {
    for (const ProcessRecord& process : handle.processes) {
      if (is_active_writer(state, handle, process)) process_ids.insert(process.process.id);
    }
  }
  return process_ids;
}

bool has_unfinished_edit(const FlushState& state) {
  return std::ranges::any_of(list_handles(state), [&](const HandleRecord& handle) {
    if (handle.processes.empty() || state.is_pending(handle.failure_flush)) return false;
    return state.is_pending(handle.deferred_close_flush) ||
           (may_have_pending_stores(state, handle) && state.is_pending(handle.change_flush));
  });
}

std::vector<HandleId> list_affected_handles(const FlushState& state) {
  std::vector<HandleId> handle_ids;
  for (const auto& [handle_id, handle] : state.writers.handles) {
    if (state.is_pending(handle.change_flush) || may_have_pending_stores(state, handle) ||
        state.is_pending(handle.failure_flush)) {
      handle_ids.push_back(handle_id);
    }
  }
  return handle_ids;
}

size_t count_other_open_handles(const FlushState& state, HandleId handle_id, ProcessIdentity process) {
  const auto is_opener = [&](const ProcessRecord& other) {
    return other.is_opener && is_same_process(other.process, process);
  };
  const auto is_holding_opener = [&](const ProcessRecord& other) {
    return is_opener(other) && !other.has_closed && !other.may_have_closed;
  };
  const int64_t opened_count = std::ranges::count_if(state.writers.handles, [&](const auto& entry) {
    return entry.first != handle_id && std::ranges::any_of(entry.second.processes, is_holding_opener);
  });
  const auto found = state.writers.handles.find(handle_id);
  if (found == state.writers.handles.end() || std::ranges::none_of(found->second.processes, is_opener)) {
    return opened_count;
  }
  return std::max(opened_count, found->second.other_descriptor_count);
}

bool are_other_handles_idle(const FlushState& state, HandleId handle_id) {
  return std::ranges::all_of(state.writers.handles, [&](const auto& entry) {
    const auto& [other_id, other] = entry;
    const bool may_have_stored = other.observed.is_mappable && !has_no_stores(state, other);
    return other_id == handle_id || (!may_have_stored && !state.is_pending(other.change_flush));
  });
}

std::optional<ProcessId> find_closed_mapper(const FlushState& state, HandleId handle_id) {
  if (!state.has_handle(handle_id) || !are_other_handles_idle(state, handle_id)) return std::nullopt;
  const HandleRecord& handle = state.writers.handles.at(handle_id);
  return handle.processes.size() == 1 && !has_unclosed_process(handle) ? find_opener(handle) : std::nullopt;
}

uint64_t get_first_open_tick_count(const FlushState& state) {
  uint64_t tick_count = UINT64_MAX;
  for (const HandleRecord& handle : list_handles(state)) {
    if (handle.observed.is_mappable) tick_count = std::min(tick_count, handle.observed.open_tick_count);
  }
  return tick_count;
}

bool has_mappable_handle(const FlushState& state) {
  return std::ranges::any_of(list_handles(state), [](const auto& handle) { return handle.observed.is_mappable; });
}

HandleId find_held_handle(const FlushState& state, ProcessId process_id, bool includes_unseen_stores) {
  for (const auto& [handle_id, handle] : state.writers.handles) {
    const bool may_be_mapped =
        includes_unseen_stores ? may_have_stores(state, handle) : may_have_pending_stores(state, handle);
    const auto is_holder = [&](const ProcessRecord& other) {
      return other.process.id == process_id && (!other.has_closed || may_be_mapped);
    };
    if (std::ranges::any_of(handle.processes, is_holder)) return handle_id;
  }
  return kUntrackedHandle;
}

bool may_opener_have_mapping(const HandleRecord& handle) {
  return handle.opener_may_have_mapping || handle.change_flush != 0 || handle.observed.has_read_pages;
}

std::set<ProcessId> list_possible_writers(const FlushState& state, const HandleRecord& handle) {
  const bool may_be_mapped = may_have_stores(state, handle);
  std::set<ProcessId> process_ids;
  if (!may_be_mapped && !state.is_pending(handle.change_flush)) return process_ids;
  for (const ProcessRecord& process : handle.processes) {
    if (!can_forget(state, process) || (may_be_mapped && process.is_opener)) process_ids.insert(process.process.id);
  }
  return process_ids;
}

std::optional<std::set<ProcessId>> list_possible_holders(const FlushState& state) {
  std::set<ProcessId> process_ids;
  for (const HandleRecord& handle : list_handles(state)) {
    for (const ProcessRecord& other : handle.processes) {
      // An open names no lock owner, so no close can be attributed to an unidentified opener.
      const bool is_close_known = other.process.id != kUnknownProcess || other.process.lock_owner != 0;
      if (is_close_known ? !other.has_closed : handle.observed.is_active) return std::nullopt;
      process_ids.insert(other.process.id);
    }
  }
  return process_ids;
}

bool has_only_foreign_edit(const FlushState& state, HandleId handle_id, ThreadId opener_thread_id,
                           ProcessIdentity process) {
  // flock(1) locks the descriptor of its shell.
  const auto may_have_process = [&](const HandleRecord& handle) {
    return std::ranges::any_of(handle.processes, [&](const ProcessRecord& other) {
      return compare_processes(other.process, process).value_or(true) || other.process.id == opener_thread_id;
    });
  };
  // A redirection has truncated the file and its command has yet to write, or a living process may have a mapping.
  const auto is_being_edited = [&](const HandleRecord& handle) {
    return state.is_pending(handle.deferred_close_flush) ||
           (may_have_pending_stores(state, handle) && state.is_pending(handle.change_flush) &&
            has_unclosed_process(handle));
  };
  // With `commit=fsync`, the changes of workers that have closed the file are left to its other openers.
  const bool is_left_to_opener =
      !state.writers.handles.empty() && state.file.commit_policy == metadata::CommitPolicy::kFsync &&
      !state.has_handle(handle_id) && std::ranges::none_of(list_handles(state), may_have_process);
  const bool has_editor =
      is_left_to_opener || has_active_writer(state) || std::ranges::any_of(list_handles(state), is_being_edited);
  if (!has_editor || !state.is_pending(state.writers.unlocked_change_flush)) return false;
  return std::ranges::none_of(state.writers.handles, [&](const auto& entry) {
    const auto& [other_id, other] = entry;
    if (state.is_pending(other.failure_flush)) return true;  // The record of a killed writer is gone.
    const bool may_be_mapped =
        (other.observed.is_mappable && other.observed.has_read_pages) || other.opener_may_have_mapping;
    return (other_id == handle_id || may_have_process(other)) &&
           (state.is_pending(other.change_flush) || may_be_mapped);
  });
}

std::vector<HandleFacts> describe_handles(const FlushState& state, HandleId handle_id, ProcessIdentity process) {
  const auto is_process = [&](const ProcessRecord& other) { return compare_processes(other.process, process) == true; };
  std::vector<HandleFacts> facts;
  for (const auto& [other_id, other] : state.writers.handles) {
    if (other_id != handle_id && std::ranges::none_of(other.processes, is_process)) continue;
    const bool has_positioned_write = state.is_pending(other.positioned_write_flush);
    facts.push_back({.has_changes = state.is_pending(other.change_flush) || may_have_pending_stores(state, other),
                     .appends = other.observed.is_appending && !has_positioned_write,
                     .has_taken_range_lock = other.observed.has_taken_range_lock,
                     .has_taken_non_sqlite_lock = other.observed.has_taken_non_sqlite_lock,
                     .has_positioned_write = has_positioned_write});
  }
  return facts;
}

CloseFacts get_close_facts(const FlushState& state, HandleId handle_id, ProcessIdentity process, ProcessPhase phase) {
  const HandleRecord& handle = state.writers.handles.at(handle_id);
  const overlay::FileState& contents = state.file.contents;
  return {.role = get_role(state, process, handle_id),
          .process_phase = phase,
          .file_phase = state.close.phase,
          .is_dirty = contents.is_dirty,
          .is_unlinked = contents.is_unlinked,
          .is_emptied = contents.size == 0 && contents.overwrites_committed_bytes,
          .handle_has_changes = state.is_pending(handle.change_flush),
          .handle_may_have_stores = may_have_pending_stores(state, handle),
          .handle_has_accessed = handle.observed.has_accessed || may_opener_have_mapping(handle),
          .are_stores_foreign = are_stores_foreign(state, handle_id, process),
          .has_killed_command = state.is_pending(handle.killed_command_flush),
          .commit_policy = state.file.commit_policy};
}

ReleaseFacts get_release_facts(const FlushState& state, HandleId handle_id) {
  const HandleRecord& handle = state.writers.handles.at(handle_id);
  const auto is_other_changed_handle = [&](const auto& entry) {
    return entry.first != handle_id && state.is_pending(entry.second.change_flush);
  };
  return {.is_last_handle = state.writers.handles.size() == 1,
          .is_dirty = state.file.contents.is_dirty,
          .has_failure = state.has_failure(),
          .handle_has_changes = state.is_pending(handle.change_flush),
          .other_handle_has_changes = std::ranges::any_of(state.writers.handles, is_other_changed_handle),
          .has_killed_last_holder = state.is_pending(handle.killed_holder_flush),
          .has_killed_command = state.is_pending(handle.killed_command_flush),
          .may_have_missed_close = state.may_miss_close && has_unclosed_process(handle),
          .commit_policy = state.file.commit_policy,
          .is_publication_due = state.file.is_publication_due};
}

}  // namespace sparsefs::vfs
