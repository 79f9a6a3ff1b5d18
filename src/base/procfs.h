#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

// The only reader of /proc. A mount reads the files of threads that wait for it, so each function names the lock of
// the inspected process that it can wait for. The others take none. All but open_task() also work when this process
// has reached its limit on descriptors.

namespace sparsefs::procfs {

// A process ID or a thread ID.
using TaskId = uint32_t;
inline constexpr TaskId kSelf = UINT32_MAX;

// Bit N - 1 stands for signal N.
using SignalSet = uint64_t;

// /proc/ID/status.
struct TaskStatus {
  TaskId process_id = 0;
  TaskId parent_id = 0;
  TaskId tracer_id = 0;
  uint32_t real_uid = 0;
  std::vector<TaskId> namespace_process_ids;  // In each PID namespace, from that of /proc down to that of the task.
  std::vector<uint32_t> group_ids;
  uint64_t effective_capabilities = 0;
  bool is_zombie = false;
  bool is_runnable = false;        // It runs, or waits for a CPU.
  bool has_address_space = false;  // An exit drops it before it closes the descriptors. An exec does not.
  uint64_t code_size = 0;          // In KiB. 0 from when an exec replaces the address space until it loads the program.
  SignalSet thread_pending_signals = 0;
  SignalSet process_pending_signals = 0;
  SignalSet blocked_signals = 0;
  SignalSet ignored_signals = 0;
  SignalSet caught_signals = 0;
};

// /proc/ID/stat.
struct TaskStatistics {
  bool is_exiting = false;
  uint64_t start_time = 0;  // In clock ticks since the boot.
  int wait_status = 0;      // The thread group's status. 0 without the permission to trace the task.
  // The thread did not end by its own exit call. Such a call ends the other threads of its process by a signal too.
  bool is_ended_by_signal = false;
};

// /proc/ID/fdinfo/DESCRIPTOR.
struct DescriptorState {
  uint64_t position = 0;
  int open_flags = 0;
  uint64_t mount_id = 0;
  std::optional<ino_t> inode_number;  // Since Linux 5.14.
};

struct FileIdentity {
  dev_t device = 0;
  ino_t inode_number = 0;

  bool operator==(const FileIdentity&) const = default;
};

// A line of /proc/ID/maps.
struct Mapping {
  ByteRange addresses;
  bool is_writable = false;
  bool is_shared = false;
  uint64_t file_offset = 0;
  FileIdentity file;
};

// A line of /proc/ID/mountinfo. The paths keep the kernel's octal escapes.
struct Mount {
  uint64_t id = 0;
  dev_t device = 0;
  std::string root;
  std::string mount_point;
  std::string type;
};

// /proc/ID/syscall. It does not say to which ABI `number` belongs.
struct SystemCall {
  static constexpr long kNone = -1;  // The thread is blocked outside a system call, as in a page fault.
  // The kernel runs the thread on behalf of its process, as for io_uring. Its registers are those of its creator.
  static constexpr long kKernelWorker = -2;

  long number = kNone;
  std::array<uint64_t, 6> arguments{};
  uint64_t stack_pointer = 0;

  bool operator==(const SystemCall&) const = default;
};

// How a process was started. A part that cannot be read is empty.
struct Invocation {
  std::string program;         // The target of /proc/ID/exe, or else the task's name.
  std::string arguments;       // /proc/ID/cmdline.
  std::string environment;     // /proc/ID/environ.
  std::string control_groups;  // /proc/ID/cgroup.
};

// Each parser accepts any bytes, and leaves out what is malformed.
std::optional<TaskStatus> parse_status(std::string_view text);
std::optional<TaskStatistics> parse_statistics(std::string_view text);
std::optional<DescriptorState> parse_descriptor_state(std::string_view text);
std::optional<Mapping> parse_mapping(std::string_view line);
std::vector<Mount> parse_mounts(std::string_view text);
std::optional<std::chrono::nanoseconds> parse_cpu_time(std::string_view text);
std::optional<SystemCall> parse_system_call(std::string_view text);

Result<std::vector<TaskId>> list_processes();
Result<std::vector<TaskId>> list_threads(TaskId id);
Result<std::vector<int>> list_descriptors(TaskId id);
// False for a zombie, and for a task that this process may not inspect or see.
bool is_absent(TaskId id);
// The result refers to this use of `id`. It is not present after the task has been reaped, even if the ID is reused.
Result<File> open_task(TaskId id);
bool is_task_present(const File& task);
// Whether /proc numbers processes as getpid() does, and as the requests to this process's mounts do.
bool is_of_own_pid_namespace();
bool is_in_initial_pid_namespace();

Result<TaskStatus> read_status(TaskId id);
// The first field of /proc/ID/schedstat. It can lag by a scheduler tick while the thread runs.
Result<std::chrono::nanoseconds> read_cpu_time(TaskId id);
// /proc/ID/comm. Empty if the file cannot be read.
std::string read_task_name(TaskId id);
Result<DescriptorState> read_descriptor_state(TaskId id, int descriptor);
// Empty if the file cannot be read.
std::vector<Mount> list_mounts(TaskId id);
// Waits for an exec.
Result<TaskStatistics> read_statistics(TaskId id);
// `name` is a link such as "cwd". Can wait for an exec.
Result<std::filesystem::path> read_link(TaskId id, std::string_view name);
// The files of the task's descriptors. Sends no request to their filesystems, and leaves out a file that has no cached
// attributes. Can wait for an exec.
Result<std::vector<FileIdentity>> list_open_files(TaskId id);
// The cached size of the regular file behind `descriptor`. Sends no request either, and can wait for an exec.
Result<uint64_t> read_open_file_size(TaskId id, int descriptor);
// The mappings that begin below `end_address`, in address order. Waits for an exec and for the mmap lock.
Result<std::vector<Mapping>> list_mappings(TaskId id, uint64_t end_address = UINT64_MAX);
// These three wait likewise. From Linux 6.11 on, the first does not format the other mappings, and is far faster.
Result<std::vector<Mapping>> list_shared_writable_mappings(TaskId id);
// Whether the task's page table has a page of a shared writable mapping of `file`. Walks the whole page table.
Result<bool> has_resident_shared_page(TaskId id, FileIdentity file);
// Whether the task has mapped a ring of io_uring or of io_setup(2).
Result<bool> has_io_ring(TaskId id);
// Waits for an exec, for the mmap lock and for the kernel's cgroup mutex. Yama restricts none of these files.
Invocation read_invocation(TaskId id);

// Whether the task has a capability of `capability_mask`, and its user namespace maps the ID that is `owner_uid` in
// this process's.
bool has_file_capability(TaskId id, uint64_t capability_mask, uint32_t owner_uid);
bool has_ptrace_capability();
// Whether kernel.yama.ptrace_scope now keeps this process from reading the system calls and the memory of others. Yama
// logs each refusal under the mmap lock of the target, so the functions below fail without asking the kernel then.
bool is_attach_restricted();
// These two wait for an exec and for the mmap lock.
Status read_memory(TaskId id, uint64_t address, MutableByteSpan output);
Status write_memory(TaskId id, uint64_t address, ByteSpan bytes);
// Returns the call that a thread is blocked in. Fails with kUnavailable if it still runs after `timeout`. Waits for an
// exec.
Result<SystemCall> read_system_call(TaskId id, SteadyClock::duration timeout);
// The same for a thread that is inspected often. It keeps up to 128 files open, because the open costs more than the
// read.
Result<SystemCall> read_recurring_system_call(TaskId id, SteadyClock::duration timeout);

// The addresses in /proc/net/unix that start with `prefix`, up to their first space. An abstract one starts with '@'.
std::vector<std::string> list_socket_addresses(std::string_view prefix);
// Empty if the file cannot be read.
std::string read_boot_id();
// The ID that the kernel allocated last in this process's PID namespace.
std::optional<TaskId> read_last_task_id();
// The present time in the unit of TaskStatistics::start_time.
uint64_t get_tick_count();

}  // namespace sparsefs::procfs
