#pragma once

#include "model/faulty_link.h"
#include "model/open_file_model.h"
#include "model/suspended_call.h"
#include "vfs/simulated_host.h"

namespace sparsefs::model {

struct HostSettings {
  vfs::Options options;
  overlay::OverlayOptions overlay_options;
  vfs::TreeOptions tree_options;
  bool has_faults = false;
  bool has_visible_processes = true;
  bool writes_zeros = false;
};

struct CheckedFile {
  std::string name;
  metadata::InodeId inode_id = 0;
  HeadModel head;
};

// One file on one host: the filesystem's side and the model's.
struct CheckedOpenFile {
  bool may_fail_permanently() const { return was_fenced || model.may_be_behind_own_commit(); }

  CheckedFile& file;
  std::shared_ptr<overlay::OpenFile> overlay_file;
  OpenFileModel model;
  bool was_fenced = false;
  bool has_unknown_contents = false;  // It was unreadable after a discard, so the model cannot follow changes to it.
};

struct CheckedHandle {
  size_t id = 0;
  vfs::FileHandlePointer handle;
  CheckedOpenFile& open_file;
  HandleModel& model;
};

// What the hosts of a scenario share.
struct ScenarioContext {
  const StepIndex& step;
  std::function<void(std::string)> add_trace;
  // Passes the commits that etcd has applied to the HeadModel of their files.
  std::function<void()> check_commits;
  // Starts a new step.
  std::function<void()> advance_step;
};

// One mount. Each method makes a system call both on a SimulatedHost and in the model, waits for the commits and
// discards that it starts in the background, and throws a Violation if the two disagree.
class CheckedHost {
 public:
  CheckedHost(const ScenarioContext& context, FaultyLink& link, size_t index, const HostSettings& settings);
  ~CheckedHost();

  std::vector<ProcessId> list_processes() const;
  // Those that are not released.
  std::vector<CheckedHandle*> list_handles();
  size_t count_suspended_flushes() const { return flushes_.size(); }
  bool is_flushing(const CheckedHandle& handle) const;
  vfs::FakeKernel& get_kernel() { return host_->get_kernel(); }

  ProcessId start_process();
  void fork_process(ProcessId parent_id);
  void end_process(ProcessId process_id, ProcessState state);

  // Returns null if the open failed.
  CheckedHandle* open_file(ProcessId process_id, CheckedFile& file, int flags);
  void duplicate_descriptor(ProcessId process_id, CheckedHandle& handle);
  void take_lock(ProcessId process_id, CheckedHandle& handle, bool is_byte_range);
  // Renames the file to an unused name, and back. Needs a host without faults.
  void rename_file(ProcessId process_id, CheckedFile& file);
  void map_file(ProcessId process_id, CheckedHandle& handle);
  void unmap_files(ProcessId process_id);
  void release_handle(CheckedHandle& handle);

  void read_range(CheckedHandle& handle, ByteRange range);
  // With `is_on_main_thread`, the close of that process needs no barrier. Returns false if the call failed.
  bool write_range(ProcessId process_id, CheckedHandle& handle, uint64_t offset, Bytes bytes, bool is_on_main_thread);
  void store_range(CheckedHandle& handle, uint64_t offset, const Bytes& bytes);
  // Stores to a mapping are lost in their writeback.
  void fail_writeback(CheckedHandle& handle);
  void truncate_file(ProcessId process_id, CheckedHandle& handle, uint64_t size);
  // truncate(2) of the file that `handle` holds. `size` is not 0, which the simulated /proc would show as O_TRUNC.
  void truncate_by_path(ProcessId process_id, CheckedHandle& handle, uint64_t size);
  // `range` starts inside the file.
  void punch_hole(ProcessId process_id, CheckedHandle& handle, ByteRange range);
  void clone_range(ProcessId process_id, CheckedHandle& source, ByteRange range, CheckedHandle& target,
                   uint64_t offset);

  // With `point_index`, the call stays suspended at that point until resume_flush(). Returns true if it succeeded.
  bool flush_file(ProcessId process_id, CheckedHandle& handle, bool is_close, std::optional<size_t> point_index = {});
  void resume_flush(size_t index);

  void record_fencing();
  // As SIGTERM does. No other call may follow.
  void stop_mount();

 private:
  struct RunningFlush {
    CheckedHandle& handle;
    Flush model;
    std::stop_source stop_source;
    std::unique_ptr<SuspendedCall> call;
  };

  void begin_call(ProcessId process_id, const std::string& description);
  void trace_result(const Status& status) const;
  vfs::Caller make_caller(ProcessId process_id) const;
  CheckedOpenFile& find_or_add_open_file(CheckedFile& file, const std::shared_ptr<overlay::OpenFile>& overlay_file);
  void record_change(ProcessId process_id, CheckedHandle& handle, ChangeKind kind, const Status& status,
                     uint64_t offset, Bytes contents);
  bool end_flush(CheckedHandle& handle, const Flush& flush, const Status& status);
  // Ends a step. `check_result` runs once the commits of the step are known.
  void check_step(const std::function<void()>& check_result = {});
  // Ends the step of a call that must neither make the file dirty nor commit it.
  void check_ignored_call(const Status& status);
  void observe_file(CheckedOpenFile& open_file);
  // Injects no fault. Returns nothing if the file has lost chunks that it could not keep pinned.
  std::optional<Bytes> read_contents(CheckedOpenFile& open_file);

  const ScenarioContext& context_;
  FaultyLink& link_;
  HostModel model_;
  std::unique_ptr<metadata::Namespace> directory_tree_;
  std::unique_ptr<metadata::Session> session_;
  metadata::ClusterLocks locks_;
  std::unique_ptr<vfs::SimulatedHost> host_;
  std::map<const CheckedFile*, DiscardErrorModel> discard_errors_;
  std::set<std::pair<ProcessId, const CheckedFile*>> refused_renames_;  // The ID is 0 if the mount does not see it.
  std::list<CheckedOpenFile> open_files_;
  std::list<CheckedHandle> handles_;
  std::list<RunningFlush> flushes_;
  bool is_stopped_ = false;
};

std::string format_host_name(size_t index);

}  // namespace sparsefs::model
