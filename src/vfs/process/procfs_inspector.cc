#include "vfs/process/procfs_inspector.h"

#include <fcntl.h>

#include <future>

#include "base/procfs_leases.h"
#include "vfs/process/author_rules.h"
#include "vfs/process/fatal_signals.h"
#include "vfs/process/system_call.h"

namespace sparsefs::vfs {
namespace {

// For questions whose answer for an unknown call only costs time.
constexpr Duration kShortTimeout{200};
constexpr Duration kMappingSearchTimeout{2000};

// Runs `read` on another thread, because it needs the caller's mmap lock, and an mmap() that holds it can wait for this
// request. Returns an empty value after a timeout.
template <typename Function>
std::invoke_result_t<Function> read_caller_memory(ThreadPool& pool, Function read, Duration timeout = kShortTimeout) {
  if (pool.is_saturated()) return {};
  std::packaged_task task(std::move(read));
  auto result = task.get_future();
  pool.submit(std::move(task));
  if (result.wait_for(timeout) != std::future_status::ready) return {};
  return result.get();
}

}  // namespace

std::optional<SystemCall> ProcfsInspector::find_system_call(ThreadId thread_id, Duration timeout) const {
  if (!can_inspect(thread_id)) return std::nullopt;
  const Result<SystemCall> call = procfs::read_system_call(thread_id, timeout);
  return call ? std::optional(*call) : std::nullopt;
}

std::optional<WriteCall> ProcfsInspector::find_write_call(ThreadId thread_id, size_t min_buffer_count) {
  if (!can_inspect(thread_id)) return std::nullopt;
  const Result<SystemCall> system_call = procfs::read_recurring_system_call(thread_id, kBlockedCallerTimeout);
  if (!system_call) return std::nullopt;
  if (const auto copy = decode_sendfile_call(*system_call)) {
    return read_caller_memory(memory_pool_, [thread_id, call = *copy] { return find_sendfile_range(thread_id, call); })
        .transform([](ByteRange range) { return WriteCall{range}; });
  }
  const auto call = decode_write_call(*system_call);
  if (!call) return std::nullopt;
  const size_t buffer_count = call->is_vector() ? call->count : 1;
  if (buffer_count < min_buffer_count) return std::nullopt;
  const auto offset = find_start_offset(thread_id, *call);
  if (!offset) return std::nullopt;
  const std::optional<uint64_t> length = call->is_vector() ? read_vector_length(thread_id, *call) : call->count;
  if (!length) return std::nullopt;
  return WriteCall{
      {*offset, std::min(*length, kMaxCallLength)}, buffer_count, call->has_append_flag, call->has_no_append_flag};
}

std::optional<uint64_t> ProcfsInspector::read_vector_length(ThreadId thread_id, const TransferCall& call) {
  const auto buffers = read_caller_memory(memory_pool_, [=] { return list_call_buffers(thread_id, call); });
  uint64_t length = 0;
  for (const ByteRange buffer : buffers) length += buffer.length;
  return length > 0 ? std::optional(length) : std::nullopt;
}

// This runs for each component of each path.
std::optional<SystemCall> ProcfsInspector::find_path_call(ThreadId thread_id) const {
  if (!can_inspect(thread_id)) return std::nullopt;
  const Result<SystemCall> call = procfs::read_recurring_system_call(thread_id, kShortTimeout);
  return call ? std::optional(*call) : std::nullopt;
}

PathCall ProcfsInspector::classify_path_call(ThreadId thread_id) {
  return find_path_call(thread_id).transform(vfs::classify_path_call).value_or(PathCall::kUnknown);
}

std::optional<CallId> ProcfsInspector::identify_path_call(ThreadId thread_id) {
  const std::optional<SystemCall> call = find_path_call(thread_id);
  return call && find_path_address(*call) ? call_tracker_.identify_call(thread_id, *call) : std::nullopt;
}

void ProcfsInspector::record_lookup(ThreadId thread_id, uint32_t mode) {
  if (!tracks_calls_) return;
  const std::optional<SystemCall> call = find_path_call(thread_id);
  if (call && can_prefetch_next_request(*call, mode)) call_tracker_.record_use(thread_id);
}

std::optional<PathArgument> ProcfsInspector::read_path_argument(ThreadId thread_id) {
  return find_path_call(thread_id).and_then([&](const SystemCall& call) {
    return read_caller_memory(memory_pool_, [=] { return vfs::read_path_argument(thread_id, call); });
  });
}

bool ProcfsInspector::is_truncating_by_path(ThreadId thread_id) {
  return find_system_call(thread_id, kBlockedCallerTimeout).transform(is_truncation_by_path).value_or(false);
}

std::optional<bool> ProcfsInspector::is_creating(ThreadId thread_id) {
  const auto open_flags = find_system_call(thread_id, kBlockedCallerTimeout).and_then(find_open_flags);
  return open_flags.transform([](int flags) { return (flags & O_CREAT) != 0; });
}

std::optional<uint32_t> ProcfsInspector::find_access_mode(ThreadId thread_id) {
  return find_path_call(thread_id).and_then(vfs::find_access_mode);
}

bool ProcfsInspector::is_opening(ThreadId thread_id) {
  const std::optional<SystemCall> call = find_path_call(thread_id);
  // The first test excludes fstat(2), which has the number of the open of i386.
  return call && find_path_address(*call) && find_open_flags(*call);
}

// Some kernels close the descriptors after they have replaced the address space, under a lock that reading the system
// call would wait for. The others close them before they take that lock.
bool ProcfsInspector::is_in_exec(ThreadId thread_id) {
  if (!can_inspect(thread_id)) return false;
  const auto status = procfs::read_status(thread_id);
  if (!status || !status->has_address_space) return false;
  return status->code_size == 0 ||
         find_system_call(thread_id, kBlockedCallerTimeout).transform(is_exec_call).value_or(false);
}

bool ProcfsInspector::is_thread_ending(ThreadId thread_id) {
  if (!can_inspect(thread_id)) return false;
  const auto status = procfs::read_status(thread_id);
  if (!status || !status->has_address_space || has_pending_fatal_signal(*status)) return true;
  // A thread that has just dequeued its signal shows nothing, but the others of its process may.
  return std::ranges::any_of(
      procfs::list_threads(status->process_id).value_or(std::vector<procfs::TaskId>{}),
      [](procfs::TaskId id) { return procfs::read_status(id).transform(has_pending_fatal_signal).value_or(false); });
}

std::optional<std::chrono::nanoseconds> ProcfsInspector::get_cpu_time_if_runnable(ThreadId thread_id) {
  if (!can_inspect(thread_id)) return std::nullopt;
  const auto status = procfs::read_status(thread_id);
  if (!status || !status->is_runnable) return std::nullopt;
  // On a kernel that does not count the time, a caller waits until the thread sleeps.
  return procfs::read_cpu_time(thread_id).value_or(std::chrono::nanoseconds{});
}

std::vector<uint32_t> ProcfsInspector::list_groups(ThreadId thread_id) {
  if (!can_inspect(thread_id)) return {};
  return procfs::read_status(thread_id).value_or(procfs::TaskStatus{}).group_ids;
}

std::string ProcfsInspector::get_thread_name(ThreadId thread_id) {
  return can_inspect(thread_id) ? procfs::read_task_name(thread_id) : "";
}

metadata::Author ProcfsInspector::describe_process(ThreadId thread_id) {
  if (!can_inspect(thread_id)) return {};
  metadata::Author author = extract_author(procfs::read_invocation(thread_id));
  author.process_id = procfs::read_status(thread_id).value_or(procfs::TaskStatus{}).process_id;
  return author;
}

ProcessStatus ProcfsInspector::get_process_status(ThreadId thread_id) {
  return can_inspect(thread_id) ? read_process_status(thread_id) : ProcessStatus{};
}

ProcessTime ProcfsInspector::get_current_time() {
  return {procfs::get_tick_count(), procfs::read_last_task_id().value_or(UINT32_MAX)};
}

std::optional<ProcessTime> ProcfsInspector::get_start_time(ProcessId process_id) {
  if (!can_inspect(process_id)) return std::nullopt;
  const auto statistics = procfs::read_statistics(process_id);
  return statistics ? std::optional(ProcessTime{statistics->start_time, process_id}) : std::nullopt;
}

std::optional<size_t> ProcfsInspector::count_writable_descriptors(ProcessId process_id, metadata::InodeId inode_id) {
  if (!can_inspect(process_id)) return std::nullopt;
  return vfs::count_writable_descriptors(process_id, {kernel_cache_.get_device(), inode_id}, /*excluded_flags=*/0);
}

std::optional<bool> ProcfsInspector::has_writable_mapping(ProcessId process_id, metadata::InodeId inode_id) {
  if (!can_inspect(process_id)) return std::nullopt;
  const procfs::FileIdentity file{kernel_cache_.get_device(), inode_id};
  return read_caller_memory(memory_pool_, [=] { return vfs::has_writable_mapping(process_id, file); });
}

std::optional<bool> ProcfsInspector::has_mapping(ProcessId process_id, metadata::InodeId inode_id) {
  if (!can_inspect(process_id)) return std::nullopt;
  const procfs::FileIdentity file{kernel_cache_.get_device(), inode_id};
  return read_caller_memory(memory_pool_, [=] { return vfs::has_mapping(process_id, file); });
}

MappingProcesses ProcfsInspector::list_mapping_processes(metadata::InodeId inode_id, uint64_t min_start_tick_count) {
  constexpr int kMaxTimeoutCount = 3;
  const auto process_ids = procfs::list_processes();
  if (!is_procfs_usable_ || !process_ids) return {};
  const procfs::FileIdentity file{kernel_cache_.get_device(), inode_id};
  const Deadline deadline = make_deadline(kMaxTimeoutCount * kMappingSearchTimeout);
  MappingProcesses result{.is_complete = true};
  for (const ProcessId process_id : *process_ids) {
    if (SteadyClock::now() >= deadline) return {.ids = std::move(result.ids)};
    const auto inspect_process = [=]() -> std::optional<bool> {
      const auto statistics = procfs::read_statistics(process_id);
      if (statistics && statistics->start_time < min_start_tick_count) return false;
      return vfs::has_writable_mapping(process_id, file);
    };
    const std::optional<bool> has_mapping = read_caller_memory(memory_pool_, inspect_process, kMappingSearchTimeout);
    result.is_complete &= has_mapping.has_value();
    if (has_mapping.value_or(false)) result.ids.insert(process_id);
  }
  return result;
}

bool ProcfsInspector::has_used_mapping(ProcessId process_id, metadata::InodeId inode_id) {
  const procfs::FileIdentity file{kernel_cache_.get_device(), inode_id};
  const auto inspect_process = [=] { return vfs::has_used_mapping(process_id, file); };
  return read_caller_memory(memory_pool_, inspect_process, kMappingSearchTimeout).value_or(true);
}

bool ProcfsInspector::has_lease(ThreadId opener_id, metadata::InodeId inode_id) {
  return procfs::has_lease({kernel_cache_.get_device(), inode_id}, opener_id);
}

bool ProcfsInspector::has_inheriting_descendant(ProcessId process_id, metadata::InodeId inode_id) {
  return can_inspect(process_id) && std::ranges::any_of(list_descendants(process_id), [&](ProcessId descendant) {
           return vfs::count_writable_descriptors(descendant, {kernel_cache_.get_device(), inode_id}, O_CLOEXEC)
                      .value_or(0) > 0;
         });
}

}  // namespace sparsefs::vfs
