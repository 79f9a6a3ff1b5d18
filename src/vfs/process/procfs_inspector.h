#pragma once

#include "base/thread_pool.h"
#include "vfs/kernel.h"
#include "vfs/process/call_tracker.h"
#include "vfs/process/exit_watcher.h"
#include "vfs/process/inspection_limits.h"
#include "vfs/process/mapping_reader.h"
#include "vfs/process/process_files.h"
#include "vfs/process/system_call.h"

namespace sparsefs::vfs {

// Reads /proc. Most of its files need permission to trace the thread, which root has.
class ProcfsInspector final : public ProcessInspector {
 public:
  // Without `tracks_calls`, identify_path_call() returns nothing.
  ProcfsInspector(const KernelCache& kernel_cache, bool tracks_calls)
      : kernel_cache_(kernel_cache), tracks_calls_(tracks_calls) {}

  std::optional<ByteRange> find_read_call_range(ThreadId thread_id) override {
    return can_inspect(thread_id) ? vfs::find_read_call_range(thread_id) : std::nullopt;
  }
  std::optional<WriteCall> find_write_call(ThreadId thread_id, size_t min_buffer_count) override;
  std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ino_t source_inode_number,
                                                ByteRange source_range) override {
    if (!can_inspect(thread_id)) return {};
    return vfs::list_mapped_buffers(thread_id, source_inode_number, source_range);
  }
  PathCall classify_path_call(ThreadId thread_id) override;
  std::optional<CallId> identify_path_call(ThreadId thread_id) override;
  void record_lookup(ThreadId thread_id, uint32_t mode) override;
  std::optional<PathArgument> read_path_argument(ThreadId thread_id) override;
  ReferencesByInode find_file_references(dev_t device, const AccessModesByInode& files) override {
    return scan_file_references(device, files, std::bind_front(&MappingReader::list_mappings, &mapping_reader_));
  }
  bool has_descriptor(ThreadId thread_id, dev_t device, ino_t inode_number, AccessModes modes) override {
    return can_inspect(thread_id) && has_file_descriptor(thread_id, device, inode_number, modes);
  }
  bool is_truncating_by_path(ThreadId thread_id) override;
  std::optional<bool> is_creating(ThreadId thread_id) override;
  std::optional<uint32_t> find_access_mode(ThreadId thread_id) override;
  bool is_opening(ThreadId thread_id) override;
  bool is_in_exec(ThreadId thread_id) override;
  bool is_thread_ending(ThreadId thread_id) override;
  std::optional<std::chrono::nanoseconds> get_cpu_time_if_runnable(ThreadId thread_id) override;
  bool is_process_dying(ProcessId process_id) override {
    return can_inspect(process_id) && vfs::is_process_dying(process_id);
  }
  std::vector<uint32_t> list_groups(ThreadId thread_id) override;
  bool has_file_capability(ThreadId thread_id, uint64_t capability_mask, uint32_t owner_uid) override {
    return can_inspect(thread_id) && procfs::has_file_capability(thread_id, capability_mask, owner_uid);
  }
  std::string get_thread_name(ThreadId thread_id) override;
  metadata::Author describe_process(ThreadId thread_id) override;
  Visibility get_visibility(ThreadId thread_id) override {
    return can_inspect(thread_id) ? read_visibility(thread_id) : Visibility::kHidden;
  }
  ProcessStatus get_process_status(ThreadId thread_id) override;
  std::shared_ptr<const ExitWatch> watch_exit(ProcessId process_id) override {
    return can_inspect(process_id) ? exit_watcher_.watch_exit(process_id) : nullptr;
  }
  ProcessTime get_current_time() override;
  std::optional<ProcessTime> get_start_time(ProcessId process_id) override;
  std::optional<size_t> count_writable_descriptors(ProcessId process_id, metadata::InodeId inode_id) override;
  std::optional<bool> has_writable_mapping(ProcessId process_id, metadata::InodeId inode_id) override;
  std::optional<bool> has_mapping(ProcessId process_id, metadata::InodeId inode_id) override;
  MappingProcesses list_mapping_processes(metadata::InodeId inode_id, uint64_t min_start_tick_count) override;
  bool has_used_mapping(ProcessId process_id, metadata::InodeId inode_id) override;
  bool has_lease(ThreadId opener_id, metadata::InodeId inode_id) override;
  bool has_inheriting_descendant(ProcessId process_id, metadata::InodeId inode_id) override;

 private:
  // In the procfs of another PID namespace, the same number is another process.
  bool can_inspect(uint32_t id) const { return id != 0 && is_procfs_usable_; }
  std::optional<procfs::SystemCall> find_system_call(ThreadId thread_id, Duration timeout) const;
  std::optional<procfs::SystemCall> find_path_call(ThreadId thread_id) const;
  std::optional<uint64_t> read_vector_length(ThreadId thread_id, const TransferCall& call);

  const bool is_procfs_usable_ = procfs::is_of_own_pid_namespace();
  const KernelCache& kernel_cache_;
  const bool tracks_calls_;
  ThreadPool memory_pool_{"proc-memory", /*max_thread_count=*/256};
  MappingReader mapping_reader_{[](procfs::TaskId id) { return procfs::list_mappings(id); }, /*timeout=*/Duration{500}};
  ExitWatcher exit_watcher_;
  CallTracker call_tracker_{CallTracker::Limits()};
};

}  // namespace sparsefs::vfs
