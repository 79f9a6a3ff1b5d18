#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <vector>

#include "base/call_context.h"
#include "vfs/data/read_buffers.h"
#include "vfs/process/caller.h"
#include "vfs/process/file_references.h"

namespace sparsefs::vfs {

// The system call that resolves a path.
enum class PathCall {
  kAttributeRead,  // stat, access, readlink and the like.
  kRename,
  kOther,
  kUnknown,
};

// Identifies one execution of a system call. Never 0.
using CallId = uint64_t;

struct PathArgument {
  std::string path;
  bool is_read_only_open = false;
};

// A write(2), one of its variants, or a sendfile(2).
struct WriteCall {
  ByteRange range;  // Its offset is unused if the call appends.
  size_t buffer_count = 1;
  bool has_append_flag = false;     // RWF_APPEND.
  bool has_no_append_flag = false;  // RWF_NOAPPEND.
};

using ProcessId = uint32_t;
inline constexpr ProcessId kUnknownProcess = 0;

enum class ProcessPhase {
  kRunning,
  kExiting,  // Through exit().
  kKilled,   // By a signal, or exiting in a way that cannot be told from that.
};

struct ProcessStatus {
  ProcessId id = kUnknownProcess;
  ProcessPhase phase = ProcessPhase::kRunning;
  ProcessId parent_id = kUnknownProcess;
  int signal_number = 0;  // Of a killed process, or 0 if the mount may not read it.
};

// How much /proc shows of a thread.
enum class Visibility {
  kFull,         // The mount may read its wait status, descriptors and mappings. Yama restricts none of them.
  kUntraceable,  // Only its status.
  kHidden,
  kGone,
};

// Orders an instant against the starts of processes. The kernel's start times have a resolution of 10 ms, in which a
// shell can restart a job, so the last allocated process ID breaks ties.
struct ProcessTime {
  uint64_t tick_count = 0;
  ProcessId last_process_id = kUnknownProcess;

  auto operator<=>(const ProcessTime&) const = default;
};

// The processes that have a shared writable mapping of one file.
struct MappingProcesses {
  std::set<ProcessId> ids;
  bool is_complete = false;  // False if a process could not be inspected.
};

// Tells how one process has ended, without a request from it. Thread-safe.
class ExitWatch {
 public:
  virtual ~ExitWatch() = default;

  // Whether each of its threads has ended, so that it sends no further FLUSH.
  virtual bool has_ended() const = 0;
  // Also true while it is still exiting, and if it has ended and could not be watched.
  virtual bool may_be_killed() const = 0;
  // Whether it was reaped with the exit status 0. False before Linux 6.15. Does not read /proc.
  virtual bool has_exited_successfully() const { return false; }
  // For an exiting process whose wait status /proc hides. Waits for its end, and returns whether that was by an exit
  // call. False if unknown.
  virtual bool wait_for_normal_exit(const CallContext& /*context*/) const { return false; }
};

// What a request does not say about its caller. Each method names its result for a thread that cannot be inspected.
// Thread-safe.
class ProcessInspector {
 public:
  virtual ~ProcessInspector() = default;

  // The range that the thread's read(2), or a variant of it, asks for; of length 0 for readv(2) and for a thread that
  // runs or is in another call. Nothing in a page fault, and if unknown.
  virtual std::optional<ByteRange> find_read_call_range(ThreadId thread_id) = 0;
  // Nothing if the thread is in another call, for a write with fewer than `min_buffer_count` buffers, and if unknown.
  virtual std::optional<WriteCall> find_write_call(ThreadId thread_id, size_t min_buffer_count) = 0;
  // Waits for the mmap lock of the process, so neither a page read nor a writeback may call it.
  // The mappings that receive `source_range` of the file that the thread is reading, whose st_ino is
  // `source_inode_number`. Empty if unknown.
  virtual std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ino_t source_inode_number,
                                                        ByteRange source_range) = 0;
  virtual PathCall classify_path_call(ThreadId thread_id) = 0;
  // Equal in two requests only if one system call has sent both. Ask at most once per request. Nothing if unknown, and
  // for a call that read_path_argument() does not know.
  virtual std::optional<CallId> identify_path_call(ThreadId thread_id) = 0;
  // A lookup has found an inode with `mode`. Only threads whose calls often send further requests are identified.
  virtual void record_lookup(ThreadId /*thread_id*/, uint32_t /*mode*/) {}
  // Only a hint, since another thread may have overwritten the path. Nothing if unknown.
  virtual std::optional<PathArgument> read_path_argument(ThreadId thread_id) = 0;
  // Can block while any process is in an exec.
  virtual ReferencesByInode find_file_references(dev_t device, const AccessModesByInode& files) = 0;
  // Can block while that process is in an exec. False if unknown.
  virtual bool has_descriptor(ThreadId thread_id, dev_t device, ino_t inode_number, AccessModes modes) = 0;
  // Tells truncate(2) from the truncation in an open with O_TRUNC. False if unknown.
  virtual bool is_truncating_by_path(ThreadId thread_id) = 0;
  // Whether the thread's open has O_CREAT. Nothing if unknown.
  virtual std::optional<bool> is_creating(ThreadId thread_id) = 0;
  // For a GETATTR. The mode that the thread has passed to access(2). Nothing for any other call, and if unknown.
  virtual std::optional<uint32_t> find_access_mode(ThreadId /*thread_id*/) { return std::nullopt; }
  // For a GETATTR. Whether it is that of an open. False if unknown.
  virtual bool is_opening(ThreadId /*thread_id*/) { return false; }
  // Whether the thread's FLUSH is that of a close-on-exec descriptor. False if unknown.
  virtual bool is_in_exec(ThreadId thread_id) = 0;
  // Whether the thread is exiting or gone, or its process has a pending fatal signal. Never blocks. False for
  // kUnknownThread, and otherwise true if unknown.
  virtual bool is_thread_ending(ThreadId thread_id) = 0;
  // The CPU time of a thread that runs or waits for a CPU, as of its last scheduler tick. Never blocks. Nothing for any
  // other thread, and if unknown.
  virtual std::optional<std::chrono::nanoseconds> get_cpu_time_if_runnable(ThreadId /*thread_id*/) {
    return std::nullopt;
  }
  // Whether a signal is ending the process, and it may still have descriptors to close. Never blocks. False if it is
  // hidden, and true after any other error.
  virtual bool is_process_dying(ProcessId process_id) = 0;
  // The supplementary groups. Empty if unknown.
  virtual std::vector<uint32_t> list_groups(ThreadId thread_id) = 0;
  // Whether the thread has one of the capabilities in a user namespace that maps `owner_uid`. False if unknown.
  virtual bool has_file_capability(ThreadId /*thread_id*/, uint64_t /*capability_mask*/, uint32_t /*owner_uid*/) {
    return false;
  }
  // Never blocks. Empty if unknown.
  virtual std::string get_thread_name(ThreadId thread_id) = 0;
  // All but the user ID. Waits for the mmap lock, so only AuthorResolver may call it. A default Author if unknown.
  virtual metadata::Author describe_process(ThreadId thread_id) = 0;

  virtual Visibility get_visibility(ThreadId thread_id) = 0;
  // The process of a thread that waits for a request. A default ProcessStatus if unknown.
  virtual ProcessStatus get_process_status(ThreadId thread_id) = 0;
  // For a process that may end without a FLUSH. Null if it cannot be inspected, and for a kernel thread.
  virtual std::shared_ptr<const ExitWatch> watch_exit(ProcessId process_id) = 0;
  virtual ProcessTime get_current_time() = 0;
  // Blocks while the process is in an exec, so a FLUSH must not call it. Nothing if unknown.
  virtual std::optional<ProcessTime> get_start_time(ProcessId process_id) = 0;
  // For the file `inode_id` of this mount. 0 if the process is gone, and nothing if unknown.
  virtual std::optional<size_t> count_writable_descriptors(ProcessId process_id, metadata::InodeId inode_id) = 0;
  // Whether the process has a shared writable mapping of that file. False if it is gone, and nothing if unknown.
  virtual std::optional<bool> has_writable_mapping(ProcessId process_id, metadata::InodeId inode_id) = 0;
  // The same for a mapping of any kind.
  virtual std::optional<bool> has_mapping(ProcessId process_id, metadata::InodeId inode_id) = 0;
  // Of the processes that have started since the given tick, and so can have inherited a handle that was opened then.
  // Reads the start time of every process.
  virtual MappingProcesses list_mapping_processes(metadata::InodeId /*inode_id*/, uint64_t /*min_start_tick_count*/) {
    return {};
  }
  // Whether the page table of the process has a page of such a mapping. fork(2) copies none. True if unknown.
  virtual bool has_used_mapping(ProcessId /*process_id*/, metadata::InodeId /*inode_id*/) { return true; }
  // Whether the only handle of that file, which `opener_id` opened, has a lease of F_SETLEASE. False if unknown.
  virtual bool has_lease(ThreadId /*opener_id*/, metadata::InodeId /*inode_id*/) { return false; }
  // Whether a descendant has a writable descriptor of the file that survives exec. Reads the status of every process.
  // False if unknown.
  virtual bool has_inheriting_descendant(ProcessId process_id, metadata::InodeId inode_id) = 0;
};

}  // namespace sparsefs::vfs
