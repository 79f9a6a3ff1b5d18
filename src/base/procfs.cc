#include "base/procfs.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/descriptor_table.h"
#include "base/mutex.h"
#include "base/word_reader.h"

namespace sparsefs::procfs {
namespace {

// The argument of PROCMAP_QUERY, which the headers of kernels before 6.11 lack.
struct MappingQuery {
  static constexpr uint64_t kWritable = 0x02;
  static constexpr uint64_t kShared = 0x08;
  static constexpr uint64_t kCoveringOrNext = 0x10;

  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = kWritable | kShared | kCoveringOrNext;
  uint64_t query_address = 0;
  uint64_t start_address = 0;
  uint64_t end_address = 0;
  uint64_t flags = 0;
  uint64_t page_size = 0;
  uint64_t file_offset = 0;
  uint64_t inode_number = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::array<uint64_t, 3> name_and_build_id{};  // Zeros ask for neither.
};

std::string make_path(TaskId id, std::string_view name) {
  return id == kSelf ? std::format("/proc/self/{}", name) : std::format("/proc/{}/{}", id, name);
}

std::unexpected<Error> make_read_error(const std::string& path, const std::error_code& error) {
  errno = error.value();
  return make_system_error("cannot read " + path);
}

std::unexpected<Error> make_attach_error() {
  return make_error(ErrorCode::kPermissionDenied, "kernel.yama.ptrace_scope forbids the access");
}

Result<std::string> read_text(const std::string& path) {
  return run_despite_descriptor_limit([&] { return read_file(path); });
}

template <typename T>
Result<T> read_and_parse(const std::string& path, std::optional<T> (&parse)(std::string_view)) {
  std::optional<T> value = parse(TRY(read_text(path)));
  if (!value) return make_error(ErrorCode::kCorrupt, "cannot parse {}", path);
  return *std::move(value);
}

template <typename T>
Result<std::vector<T>> list_numbered_entries(const std::string& directory) {
  return run_despite_descriptor_limit([&]() -> Result<std::vector<T>> {
    std::vector<T> numbers;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      if (const auto number = parse_integer<T>(entry->path().filename().native())) numbers.push_back(*number);
    }
    if (error) return make_read_error(directory, error);
    return numbers;
  });
}

// The value is not cached, because an administrator can raise it at any time.
int read_ptrace_scope() {
  static const Result<File> file = File::open("/proc/sys/kernel/yama/ptrace_scope", O_RDONLY);
  // A procfs that was mounted with subset=pid does not show whether the kernel has Yama.
  static const bool lacks_yama = has_error_code(file, ErrorCode::kNotFound) && access("/proc/sys/kernel", F_OK) == 0;
  if (lacks_yama) return 0;
  constexpr int kDefaultScope = 1;
  char digit = 0;
  return file && pread(file->descriptor(), &digit, 1, 0) == 1 ? digit - '0' : kDefaultScope;
}

struct CachedFile {
  Mutex mutex;
  TaskId id GUARDED_BY(mutex) = 0;
  std::shared_ptr<const File> file GUARDED_BY(mutex);
};

void close_files_of_ended_threads(std::span<CachedFile> cached_files) {
  for (CachedFile& cached : cached_files) {
    const MutexLock lock(cached.mutex);
    if (cached.file && is_absent(cached.id)) cached.file = nullptr;
  }
}

Result<SystemCall> poll_system_call(const File& file, TaskId id, SteadyClock::duration timeout) {
  // The thread usually sleeps within microseconds, and the shortest pause takes about 60.
  constexpr int kAttemptsBeforePause = 8;
  constexpr std::chrono::microseconds kMaxPause{2000};
  const Deadline deadline = SteadyClock::now() + timeout;
  std::chrono::microseconds pause{10};
  for (int attempt = 1;; ++attempt) {
    std::array<char, 256> text{};
    const ssize_t length = TEMP_FAILURE_RETRY(pread(file.descriptor(), text.data(), text.size(), 0));
    if (length < 0) return make_system_error("cannot read " + make_path(id, "syscall"));
    if (const auto call = parse_system_call(std::string_view(text.data(), length))) return *call;
    if (attempt < kAttemptsBeforePause) continue;
    if (SteadyClock::now() >= deadline) return make_error(ErrorCode::kUnavailable, "thread {} is running", id);
    std::this_thread::sleep_for(pause);
    pause = std::min(2 * pause, kMaxPause);
  }
}

}  // namespace

Result<std::vector<TaskId>> list_processes() { return list_numbered_entries<TaskId>("/proc"); }

Result<std::vector<TaskId>> list_threads(TaskId id) { return list_numbered_entries<TaskId>(make_path(id, "task")); }

Result<std::vector<int>> list_descriptors(TaskId id) { return list_numbered_entries<int>(make_path(id, "fd")); }

bool is_absent(TaskId id) {
  if (id == kSelf || access(make_path(id, "").c_str(), F_OK) == 0) return false;
  return kill(static_cast<pid_t>(id), 0) != 0 && errno == ESRCH;  // With hidepid, /proc lacks some living tasks.
}

Result<File> open_task(TaskId id) { return File::open(make_path(id, ""), O_PATH); }

bool is_task_present(const File& task) { return faccessat(task.descriptor(), "stat", F_OK, 0) == 0; }

bool is_of_own_pid_namespace() {
  const Result<TaskStatus> status = read_status(kSelf);
  return status && status->namespace_process_ids == std::vector{static_cast<TaskId>(getpid())};
}

bool is_in_initial_pid_namespace() {
  constexpr ino_t kInitialNamespaceInode = 0xEFFFFFFC;  // PROC_PID_INIT_INO.
  struct stat attributes{};
  return stat(make_path(kSelf, "ns/pid").c_str(), &attributes) == 0 && attributes.st_ino == kInitialNamespaceInode;
}

Result<TaskStatus> read_status(TaskId id) { return read_and_parse(make_path(id, "status"), parse_status); }

Result<std::chrono::nanoseconds> read_cpu_time(TaskId id) {
  return read_and_parse(make_path(id, "schedstat"), parse_cpu_time);
}

std::string read_task_name(TaskId id) {
  std::string name = read_text(make_path(id, "comm")).value_or("");
  if (name.ends_with('\n')) name.pop_back();
  return name;
}

Result<DescriptorState> read_descriptor_state(TaskId id, int descriptor) {
  return read_and_parse(make_path(id, std::format("fdinfo/{}", descriptor)), parse_descriptor_state);
}

std::vector<Mount> list_mounts(TaskId id) { return parse_mounts(read_text(make_path(id, "mountinfo")).value_or("")); }

// Not task/ID/stat, which has the wait status of the thread alone: that of an io_uring thread is always 0.
Result<TaskStatistics> read_statistics(TaskId id) { return read_and_parse(make_path(id, "stat"), parse_statistics); }

Result<std::filesystem::path> read_link(TaskId id, std::string_view name) {
  const std::string path = make_path(id, name);
  std::error_code error;
  std::filesystem::path target = std::filesystem::read_symlink(path, error);
  if (error) return make_read_error(path, error);
  return target;
}

Result<std::vector<FileIdentity>> list_open_files(TaskId id) {
  return run_despite_descriptor_limit([&]() -> Result<std::vector<FileIdentity>> {
    const File directory = TRY(File::open(make_path(id, "fd"), O_PATH));
    std::vector<FileIdentity> files;
    for (const int descriptor : TRY(list_descriptors(id))) {
      const std::string name = std::to_string(descriptor);
      struct statx attributes{};
      if (statx(directory.descriptor(), name.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &attributes) == 0) {
        files.push_back({makedev(attributes.stx_dev_major, attributes.stx_dev_minor), attributes.stx_ino});
      } else if (errno == EACCES && has_error_code(read_link(id, "fd/" + name), ErrorCode::kPermissionDenied)) {
        return make_error(ErrorCode::kPermissionDenied, "cannot inspect the descriptors of task {}", id);
      }
    }
    return files;
  });
}

Result<uint64_t> read_open_file_size(TaskId id, int descriptor) {
  const std::string path = make_path(id, std::format("fd/{}", descriptor));
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &attributes) != 0) {
    return make_system_error("cannot read the size of " + path);
  }
  if (!S_ISREG(attributes.stx_mode)) return make_error(ErrorCode::kUnsupported, "{} is not a regular file", path);
  return attributes.stx_size;
}

Result<std::vector<Mapping>> list_mappings(TaskId id, uint64_t end_address) {
  return run_despite_descriptor_limit([&]() -> Result<std::vector<Mapping>> {
    const std::string path = make_path(id, "maps");
    std::ifstream lines(path);
    if (!lines) return make_system_error("cannot open " + path);
    std::vector<Mapping> mappings;
    for (std::string line; std::getline(lines, line);) {
      const std::optional<Mapping> mapping = parse_mapping(line);
      if (!mapping) return make_error(ErrorCode::kCorrupt, "cannot parse {}", path);
      if (mapping->addresses.offset >= end_address) break;
      mappings.push_back(*mapping);
    }
    if (lines.bad()) return make_error(ErrorCode::kIo, "cannot read {}", path);
    return mappings;
  });
}

Result<std::vector<Mapping>> list_shared_writable_mappings(TaskId id) {
  return run_despite_descriptor_limit([&]() -> Result<std::vector<Mapping>> {
    const File file = TRY(File::open(make_path(id, "maps"), O_RDONLY));
    std::vector<Mapping> mappings;
    for (MappingQuery query; ioctl(file.descriptor(), _IOWR('f', 17, MappingQuery), &query) == 0;
         query = {.query_address = query.end_address}) {
      mappings.push_back({.addresses = {query.start_address, query.end_address - query.start_address},
                          .is_writable = true,
                          .is_shared = true,
                          .file_offset = query.file_offset,
                          .file = {makedev(query.device_major, query.device_minor), query.inode_number}});
    }
    if (errno == ENOENT) return mappings;
    mappings = TRY(list_mappings(id));
    std::erase_if(mappings, [](const Mapping& mapping) { return !mapping.is_writable || !mapping.is_shared; });
    return mappings;
  });
}

Result<bool> has_resident_shared_page(TaskId id, FileIdentity file) {
  std::istringstream lines(TRY(read_text(make_path(id, "smaps"))));
  bool is_selected = false;
  for (std::string line; std::getline(lines, line);) {
    if (const std::optional<Mapping> mapping = parse_mapping(line)) {
      is_selected = mapping->file == file && mapping->is_shared && mapping->is_writable;
    } else if (WordReader words(line); is_selected && words.read_word() == "Rss:" && words.read_number() > 0) {
      return true;
    }
  }
  return false;
}

Result<bool> has_io_ring(TaskId id) {
  const std::string text = TRY(read_text(make_path(id, "maps")));
  return text.contains("anon_inode:[io_uring]") || text.contains(" /[aio]");
}

Invocation read_invocation(TaskId id) {
  const auto program = read_link(id, "exe");
  return {.program = program ? program->string() : read_task_name(id),
          .arguments = read_text(make_path(id, "cmdline")).value_or(""),
          .environment = read_text(make_path(id, "environ")).value_or(""),
          .control_groups = read_text(make_path(id, "cgroup")).value_or("")};
}

bool has_file_capability(TaskId id, uint64_t capability_mask, uint32_t owner_uid) {
  const Result<TaskStatus> status = read_status(id);
  if (!status || (status->effective_capabilities & capability_mask) == 0) return false;
  const Result<std::string> uid_map = read_text(make_path(id, "uid_map"));
  if (!uid_map) return false;
  // The second column has the IDs of the reader's namespace, but those of the parent if the task is in that namespace.
  if (*uid_map == read_text(make_path(kSelf, "uid_map")).value_or("")) return true;
  std::istringstream ranges(*uid_map);
  for (uint64_t inner_uid = 0, outer_uid = 0, count = 0; ranges >> inner_uid >> outer_uid >> count;) {
    if (outer_uid <= owner_uid && owner_uid < outer_uid + count) return true;
  }
  return false;
}

bool has_ptrace_capability() {
  static const uint64_t capabilities = read_status(kSelf).value_or(TaskStatus{}).effective_capabilities;
  return (capabilities >> CAP_SYS_PTRACE & 1) != 0;
}

bool is_attach_restricted() {
  constexpr int kNoAttachScope = 3;
  const int scope = read_ptrace_scope();
  return scope >= kNoAttachScope || (scope > 0 && !has_ptrace_capability());
}

Status read_memory(TaskId id, uint64_t address, MutableByteSpan output) {
  if (is_attach_restricted()) return make_attach_error();
  const iovec local{output.data(), output.size()};
  const iovec remote{std::bit_cast<void*>(address), output.size()};
  if (std::cmp_equal(process_vm_readv(static_cast<pid_t>(id), &local, 1, &remote, 1, 0), output.size())) return {};
  return make_error(ErrorCode::kIo, "cannot read {} bytes at {:#x} of thread {}", output.size(), address, id);
}

Status write_memory(TaskId id, uint64_t address, ByteSpan bytes) {
  if (is_attach_restricted()) return make_attach_error();
  const iovec local{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  const iovec remote{std::bit_cast<void*>(address), bytes.size()};
  if (std::cmp_equal(process_vm_writev(static_cast<pid_t>(id), &local, 1, &remote, 1, 0), bytes.size())) return {};
  return make_error(ErrorCode::kIo, "cannot write {} bytes at {:#x} of thread {}", bytes.size(), address, id);
}

Result<SystemCall> read_system_call(TaskId id, SteadyClock::duration timeout) {
  if (is_attach_restricted()) return make_attach_error();
  return run_despite_descriptor_limit([&]() -> Result<SystemCall> {
    return poll_system_call(TRY(File::open(make_path(id, "syscall"), O_RDONLY)), id, timeout);
  });
}

// The kernel checks the permission at each read. The file of a thread that has ended fails, even if its ID is in use.
Result<SystemCall> read_recurring_system_call(TaskId id, SteadyClock::duration timeout) {
  static std::array<CachedFile, 128> cached_files;
  if (is_attach_restricted()) return make_attach_error();
  CachedFile& cached = cached_files[id % cached_files.size()];
  std::shared_ptr<const File> file;
  if (const MutexLock lock(cached.mutex); cached.id == id) file = cached.file;
  if (file) {
    if (auto call = poll_system_call(*file, id, timeout); call || has_error_code(call, ErrorCode::kUnavailable))
      return call;
  }
  Result<File> opened_file = File::open(make_path(id, "syscall"), O_RDONLY);
  if (!opened_file && errno == EMFILE) return read_system_call(id, timeout);
  file = std::make_shared<const File>(TRY(std::move(opened_file)));
  std::shared_ptr<const File> replaced_file;
  {
    const MutexLock lock(cached.mutex);
    cached.id = id;
    replaced_file = std::exchange(cached.file, file);
  }
  // Only when the count of open files grows, so that two threads which share an entry do not scan at every call.
  if (!replaced_file) close_files_of_ended_threads(cached_files);
  return poll_system_call(*file, id, timeout);
}

std::vector<std::string> list_socket_addresses(std::string_view prefix) {
  const std::string text = read_text("/proc/net/unix").value_or("");
  std::vector<std::string> addresses;
  WordReader reader(text);
  for (std::string_view word = reader.read_word(); !word.empty(); word = reader.read_word()) {
    if (word.starts_with(prefix)) addresses.emplace_back(word);
  }
  return addresses;
}

std::string read_boot_id() {
  return std::string(WordReader(read_text("/proc/sys/kernel/random/boot_id").value_or("")).read_word());
}

std::optional<TaskId> read_last_task_id() {
  const std::string text = read_text("/proc/loadavg").value_or("");
  return parse_integer<TaskId>(WordReader(std::string_view(text).substr(text.rfind(' ') + 1)).read_word());
}

uint64_t get_tick_count() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const int64_t ticks_per_second = sysconf(_SC_CLK_TCK);
  return time.tv_sec * ticks_per_second + time.tv_nsec * ticks_per_second / std::nano::den;
}

}  // namespace sparsefs::procfs
