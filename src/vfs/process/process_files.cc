#include "vfs/process/process_files.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <map>

#include "vfs/process/fatal_signals.h"

namespace sparsefs::vfs {
namespace {

using procfs::TaskId;
using procfs::TaskStatus;

// The link needs the same permission as the wait status, and remains during an exit.
bool may_read_wait_status(ThreadId thread_id) { return procfs::read_link(thread_id, "ns/pid").has_value(); }

// A process whose main thread has exited shows its descriptors only in its other threads.
TaskId find_running_thread(TaskId id) {
  const auto is_running = [](TaskId thread_id) {
    return procfs::read_status(thread_id).value_or(TaskStatus{}).has_address_space;
  };
  if (is_running(id)) return id;
  const std::vector<TaskId> thread_ids = procfs::list_threads(id).value_or(std::vector<TaskId>{});
  const auto found = std::ranges::find_if(thread_ids, is_running);
  return found == thread_ids.end() ? id : *found;
}

// True for a mount that the process does not list: it may have changed its root or its mount namespace since the open.
bool may_be_on_device(TaskId id, uint64_t mount_id, dev_t device) {
  const std::vector<procfs::Mount> mounts = procfs::list_mounts(id);
  const auto found = std::ranges::find(mounts, mount_id, &procfs::Mount::id);
  return found == mounts.end() || found->device == device;
}

// Without the wait status, only a thread that has made an exit call shows a normal exit. Any thread but `thread` and
// the main one may be gone, so its exit call counts as a death.
bool may_be_killed(const TaskStatus& thread, const procfs::TaskStatistics& statistics) {
  if (shows_exit_by_signal(thread, procfs::read_status(thread.process_id).value_or(thread))) return true;
  return statistics.is_ended_by_signal &&
         procfs::read_statistics(thread.process_id).value_or(statistics).is_ended_by_signal;
}

}  // namespace

Visibility read_visibility(ThreadId thread_id) {
  if (may_read_wait_status(thread_id)) return Visibility::kFull;
  if (procfs::is_absent(thread_id)) return Visibility::kGone;
  return procfs::read_status(thread_id) ? Visibility::kUntraceable : Visibility::kHidden;
}

ProcessStatus read_process_status(ThreadId thread_id) {
  const TaskStatus status = procfs::read_status(thread_id).value_or(TaskStatus{});
  const ProcessId process_id = status.process_id;
  // A thread with an address space may be in an exec, which read_statistics() would wait for.
  if (process_id == kUnknownProcess || status.has_address_space) {
    return {process_id, ProcessPhase::kRunning, status.parent_id};
  }
  const auto statistics = procfs::read_statistics(thread_id);
  if (!statistics) return {process_id, ProcessPhase::kKilled};
  if (!statistics->is_exiting) return {process_id, ProcessPhase::kRunning};  // A kernel thread.
  const bool is_killed = WTERMSIG(statistics->wait_status) != 0 ||
                         (!may_read_wait_status(thread_id) && may_be_killed(status, *statistics));
  return {process_id, is_killed ? ProcessPhase::kKilled : ProcessPhase::kExiting, status.parent_id,
          WTERMSIG(statistics->wait_status)};
}

// An exit frees the memory before it closes the descriptors, and the main thread can be a zombie before the others.
bool is_process_dying(ProcessId process_id) {
  const auto status = procfs::read_status(process_id);
  if (!status) return status.error().code == ErrorCode::kIo && !procfs::is_absent(process_id);
  if (status->has_address_space) return has_pending_kill_signal(*status);
  const auto is_alive = [](TaskId id) {
    return !procfs::read_status(id).value_or(TaskStatus{.is_zombie = true}).is_zombie;
  };
  return read_process_status(process_id).phase == ProcessPhase::kKilled &&
         std::ranges::any_of(procfs::list_threads(process_id).value_or(std::vector<TaskId>{}), is_alive);
}

// Does not use list_open_files(), because the caller may be in an exec.
std::optional<size_t> count_writable_descriptors(TaskId id, procfs::FileIdentity file, int excluded_flags) {
  const TaskId thread_id = find_running_thread(id);
  const auto descriptors = procfs::list_descriptors(thread_id);
  if (!descriptors) return procfs::is_absent(id) ? std::optional<size_t>(0) : std::nullopt;
  size_t descriptor_count = 0;
  std::map<uint64_t, bool> is_on_device;  // By mount ID. Each entry costs a read of all mounts.
  for (const int descriptor : *descriptors) {
    const auto state = procfs::read_descriptor_state(thread_id, descriptor);
    if (has_error_code(state, ErrorCode::kNotFound)) continue;
    if (!state || !state->inode_number) return std::nullopt;
    const bool is_selected = (state->open_flags & O_ACCMODE) != O_RDONLY && (state->open_flags & excluded_flags) == 0;
    if (!is_selected || state->inode_number != file.inode_number) continue;
    const auto [mount, is_new] = is_on_device.try_emplace(state->mount_id);
    if (is_new) mount->second = may_be_on_device(thread_id, state->mount_id, file.device);
    if (mount->second) ++descriptor_count;
  }
  return descriptor_count;
}

namespace {

std::optional<bool> is_file_listed(TaskId id, procfs::FileIdentity file,
                                   Result<std::vector<procfs::Mapping>> (*list_mappings)(TaskId)) {
  const TaskId thread_id = find_running_thread(id);
  if (procfs::is_absent(id)) return false;
  if (const auto status = procfs::read_status(thread_id); status && !status->has_address_space) return false;
  const auto mappings = list_mappings(thread_id);
  if (!mappings) return procfs::is_absent(id) ? std::optional(false) : std::nullopt;
  return std::ranges::contains(*mappings, file, &procfs::Mapping::file);
}

}  // namespace

std::optional<bool> has_mapping(TaskId id, procfs::FileIdentity file) {
  return is_file_listed(id, file, [](TaskId thread_id) { return procfs::list_mappings(thread_id); });
}

std::optional<bool> has_writable_mapping(TaskId id, procfs::FileIdentity file) {
  return is_file_listed(id, file, procfs::list_shared_writable_mappings);
}

std::optional<bool> has_used_mapping(TaskId id, procfs::FileIdentity file) {
  const Result<bool> has_page = procfs::has_resident_shared_page(find_running_thread(id), file);
  if (has_page) return *has_page;
  return procfs::is_absent(id) ? std::optional(false) : std::nullopt;
}

// Many kernels are built without /proc/PID/task/TID/children.
std::vector<ProcessId> list_descendants(ProcessId process_id) {
  std::multimap<ProcessId, ProcessId> children_by_parent;
  for (const TaskId id : procfs::list_processes().value_or(std::vector<TaskId>{})) {
    if (const auto status = procfs::read_status(id)) children_by_parent.emplace(status->parent_id, id);
  }
  std::vector<ProcessId> descendants{process_id};
  for (size_t index = 0; index < descendants.size(); ++index) {
    while (const auto child = children_by_parent.extract(descendants[index])) descendants.push_back(child.mapped());
  }
  descendants.erase(descendants.begin());
  return descendants;
}

}  // namespace sparsefs::vfs
