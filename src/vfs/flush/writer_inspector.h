#pragma once

#include "vfs/flush/flush_executor.h"
#include "vfs/process/inspection_budget.h"

namespace sparsefs::vfs {

// What a call does with the first save of a file with `commit=fsync` that only inheritors still hold.
enum class FirstSaveAction {
  kKeep,     // The call flushes or joins it.
  kDiscard,  // The call can only publish a draft.
};

// Reads from /proc what the requests for one file do not say about its processes, and sends that as events to the
// file's FlushExecutor. The caller holds no lock. Thread-safe.
class WriterInspector {
 public:
  explicit WriterInspector(FlushExecutor& executor)
      : executor_(executor), processes_(executor.shared.environment.services.processes) {}

  // Counts the writable descriptors of the file that the opener of `handle` has, before it gets that of `handle`.
  void record_other_descriptors(FileHandle& handle);
  // Must precede the reply to each page read. An mmap() of a direct handle drops the cached pages, so a process can
  // store only to pages that were read while /proc showed its mapping.
  void detect_mappings();
  // Must lie between the application of a page writeback and its reply. An exit writes its mappings back, but sends no
  // FLUSH for one whose descriptor was closed.
  void detect_killed_mapper(FileHandle& handle);
  // Whether needs_mapper_search() holds for this close, and the search finds no other process.
  bool is_only_mapper(FileHandle& handle, const ClosingProcess& closer);
  // A ring drops a registered file with no FLUSH, so the death of such a writer must be looked up. The process that
  // holds `released_handle` may still be exiting.
  void record_ring_deaths(FileHandle* released_handle = nullptr);
  // A death is recorded at its FLUSH, which follows the kill by as long as the kernel takes to free the process's
  // memory. Waits for those of all processes but `excluded_id`, and fails if `context` expires first. With
  // `includes_logs`, also waits for writers whose changes will certainly be committed.
  Status wait_for_dying_writers(bool includes_logs, const CallContext& context,
                                ProcessId excluded_id = kUnknownProcess);
  // Before a flush by `caller`: waits for those deaths, or records them ahead of their FLUSH.
  void record_dying_writers(const Caller& caller);
  // With `commit=fsync`, records an unsynced close if only inheritors hold the changes. Fails if that is unknown.
  Status detect_unsynced_close(FirstSaveAction action);

 private:
  std::set<ProcessId> list_dying_writers(bool includes_logs);
  void add_faulting_processes(ProcessSearch& search);
  // Whether an inheritor uses a mapping of the file, or has got the file as its log.
  bool has_active_inheritor(const ProcessSearch& search);

  FlushExecutor& executor_;
  ProcessInspector& processes_;
  InspectionBudget mapping_check_budget_ GUARDED_BY(executor_.mutex);
  // Saves a classification for each further writeback of one death.
  std::tuple<ProcessId, FlushNumber, bool> last_mapper_death_ GUARDED_BY(executor_.mutex);
};

}  // namespace sparsefs::vfs
