#include "fuse/barrier_operations.h"

#include <linux/openat2.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "base/thread_pool.h"
#include "fuse/barrier.h"

namespace sparsefs::fuse {
namespace {

constexpr int kPopulateRead = 22;  // MADV_POPULATE_READ of Linux 5.14, which the headers lack.
constexpr uint64_t kMaxMappingLength = 256 * kMiB;
constexpr uint64_t kMaxChildCount = 8;
constexpr int kMaxRefreshCount = 8;

// Each function that returns an int returns an error number, or 0.

int set_attribute(const char* path, const char* token) {
  const std::string name(kBarrierAttributeName);
  return setxattr(path, name.c_str(), token, std::strlen(token), 0) == 0 ? 0 : errno;
}

// A close waits for the writeback of all the file's pages.
int open_and_close(const char* path) { return File(open(path, O_RDONLY | O_CLOEXEC)).descriptor() < 0 ? errno : 0; }

// The kernel ignores a reply that a write or an invalidation has overtaken, so this compares the size that it has kept.
// If that differs every time, writes keep extending the file, and each of them sets the size.
int refresh_size(int backing_root, const char* path) {
  const File file(openat(backing_root, path, O_PATH | O_CLOEXEC));
  if (file.descriptor() < 0) return errno;
  for (int count = 0; count < kMaxRefreshCount; ++count) {
    struct statx replied{};
    struct statx cached{};
    if (statx(file.descriptor(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &replied) != 0 ||
        statx(file.descriptor(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached) != 0) {
      return errno;
    }
    if (cached.stx_size == replied.stx_size) break;
  }
  return 0;
}

int check_size(int backing_root, const char* path, uint64_t min_size) {
  struct statx attributes{};
  if (statx(backing_root, path, AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) return errno;
  return attributes.stx_size >= min_size ? 0 : ERANGE;
}

// This changes nothing, but sends a SETATTR, whose reply the kernel always applies, under the inode lock.
int replace_size(const char* path) {
  return chown(path, static_cast<uid_t>(-1), static_cast<gid_t>(-1)) == 0 ? 0 : errno;
}

// Maps the page at `address`, unless its read fails. The kernel copies the signal set before it rejects the operation.
void touch_page(const char* address) {
  constexpr int kInvalidOperation = -1;
  syscall(SYS_rt_sigprocmask, kInvalidOperation, address, nullptr, sizeof(uint64_t));
}

// A write fault holds the lock of its page until the page is dirty, and mapping a cached page needs that lock.
int wait_for_write_faults(std::span<char> mapping, std::span<unsigned char> buffer, bool can_populate) {
  const auto page_size = static_cast<size_t>(getpagesize());
  const std::span<unsigned char> residency = buffer.first((mapping.size() + page_size - 1) / page_size);
  if (madvise(mapping.data(), mapping.size(), MADV_RANDOM) != 0 ||  // This disables read-ahead.
      mincore(mapping.data(), mapping.size(), residency.data()) != 0) {
    return errno;
  }
  if (!can_populate) {
    for (size_t index = 0; index < residency.size(); ++index) {
      if ((residency[index] & 1) != 0) touch_page(&mapping[index * page_size]);
    }
    return 0;
  }
  const auto populate_pages = [&](size_t first_index, size_t count) {
    return madvise(&mapping[first_index * page_size], count * page_size, kPopulateRead) == 0;
  };
  for (size_t begin = 0, end = 0; begin < residency.size(); begin = end + 1) {
    for (end = begin; end < residency.size() && (residency[end] & 1) != 0;) ++end;
    if (end == begin || populate_pages(begin, end - begin)) continue;
    // EFAULT means that the kernel has dropped a page since, after its writeback. The mount fails the helper's reads.
    for (size_t index = begin; index < end; ++index) {
      if (!populate_pages(index, 1) && errno != EFAULT) return errno;
    }
  }
  return 0;
}

int write_back_range(const File& file, ByteRange range, const BarrierCommand& command,
                     std::span<unsigned char> buffer) {
  const auto offset = static_cast<off_t>(range.offset);
  void* const address = mmap(nullptr, range.length, PROT_READ, MAP_PRIVATE, file.descriptor(), offset);
  if (address == MAP_FAILED) return errno;
  // Before Linux 6.9, MADV_POPULATE_READ repeats a failed read for ever. The command distinguishes only 6.16.
  const int error_number = wait_for_write_faults({static_cast<char*>(address), range.length}, buffer,
                                                 /*can_populate=*/!command.has_early_writeback_end);
  // The mount records a failed writeback itself.
  sync_file_range(file.descriptor(), offset, static_cast<off_t>(range.length),
                  SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  // An O_DIRECT read waits for the mount's replies to the writeback of its range, under the inode lock. It then fails
  // with no request, because its buffer is read-only.
  if (command.has_early_writeback_end && !command.holds_inode_lock) {
    std::ignore = pread(file.descriptor(), address, range.length, offset);
  }
  munmap(address, range.length);
  return error_number;
}

// Writes back the mappings that belong to `child_index`. `buffer` has a byte for each page of a mapping.
int write_back_ranges(const File& file, const BarrierCommand& command, uint64_t child_index, uint64_t child_count,
                      std::span<unsigned char> buffer) {
  struct statx attributes{};
  if (statx(file.descriptor(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) return errno;
  for (const ByteRange range : std::span(command.ranges).first(command.range_count)) {
    const uint64_t end = std::min<uint64_t>(range.end(), attributes.stx_size);
    for (uint64_t offset = range.offset - range.offset % getpagesize(); offset < end; offset += kMaxMappingLength) {
      // The offset decides, because the children can see different sizes.
      if (offset / kMaxMappingLength % child_count != child_index) continue;
      const int error_number =
          write_back_range(file, {offset, std::min(end - offset, kMaxMappingLength)}, command, buffer);
      if (error_number != 0) return error_number;
    }
  }
  return 0;
}

// As fork(), with a shared descriptor table. At a limit on tasks it waits up to `timeout` for a free one.
pid_t start_child(Duration timeout) {
  for (const Deadline deadline = make_deadline(timeout); true;) {
    const auto pid = static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES | SIGCHLD, nullptr, nullptr, nullptr, nullptr));
    if (pid >= 0 || errno != EAGAIN || SteadyClock::now() >= deadline) return pid;
    std::this_thread::sleep_for(Duration(10));
  }
}

// Returns the first error of the children, whose exit status is an error number.
int wait_for_children(std::span<const pid_t> pids) {
  int first_error_number = 0;
  for (const pid_t pid : pids) {
    int status = 0;
    const bool has_exited = TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid;
    if (first_error_number != 0) continue;
    first_error_number = !has_exited ? errno : WIFEXITED(status) ? WEXITSTATUS(status) : EINTR;
  }
  return first_error_number;
}

// An munmap() waits for the writeback of the whole file, under the mmap lock. In the helper that would block its other
// requests, and after a crash of the daemon also the code that must refuse that writeback. So children with their own
// address spaces map the file. They share the descriptor table, so that an exit closes nothing, and they allocate no
// memory. Each cached page costs a page-table entry, so a large cache is divided among several children.
int write_back_ranges_in_children(const File& file, const BarrierCommand& command) {
  uint64_t length = 0;
  for (const ByteRange range : std::span(command.ranges).first(command.range_count)) length += range.length;
  const uint64_t child_count = std::clamp<uint64_t>(length / kMaxMappingLength, 1, kMaxChildCount);
  std::vector<unsigned char> buffer(kMaxMappingLength / getpagesize());
  std::vector<pid_t> pids;
  for (uint64_t index = 0; index < child_count; ++index) {
    pid_t pid = start_child(Duration::zero());
    if (pid < 0) {  // A limit on tasks also counts the earlier children, and idle threads until they exit.
      if (const int error_number = wait_for_children(std::exchange(pids, {}))) return error_number;
      pid = start_child(2 * ThreadPool::kDefaultIdleTimeout);
      if (pid < 0) return errno;
    }
    if (pid == 0) syscall(SYS_exit_group, write_back_ranges(file, command, index, child_count, buffer));
    pids.push_back(pid);
  }
  return wait_for_children(pids);
}

// Any user may have replaced a component with a symlink.
int resolve_directory(const char* path) {
  const open_how options{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const File directory(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path, &options, sizeof options)));
  return directory.descriptor() < 0 ? errno : 0;
}

}  // namespace

void run_barrier_operation(const BarrierRequest& request, int backing_root,
                           void (&send_reply)(const BarrierRequest&, int)) {
  switch (request.command.operation) {
    case BarrierOperation::kSetAttribute:
      return send_reply(request, set_attribute(request.path, request.token));
    case BarrierOperation::kCloseAndSetAttribute: {
      const int error_number = open_and_close(request.path);
      return send_reply(request, error_number == 0 ? set_attribute(request.path, request.token) : error_number);
    }
    case BarrierOperation::kResolveDirectory:
      return send_reply(request, resolve_directory(request.path));
    case BarrierOperation::kRefreshSize:
      return send_reply(request, refresh_size(backing_root, request.path));
    case BarrierOperation::kCheckSize:
      return send_reply(request, check_size(backing_root, request.path, request.command.min_size));
    case BarrierOperation::kReplaceSize:
      return send_reply(request, replace_size(request.path));
    case BarrierOperation::kRefreshSizeAfterWrite:
      set_attribute(request.path, "");  // The mount refuses it, once the kernel has the inode lock.
      return send_reply(request, refresh_size(backing_root, request.path));
    case BarrierOperation::kWriteBackFaultingPages: {
      // Without O_NONBLOCK, the open would wait for the caller to give up a lease.
      File file(openat(backing_root, request.path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | kHelperMappingFlag));
      const int error_number = file.descriptor() < 0 ? errno : write_back_ranges_in_children(file, request.command);
      // An open file would fail an unmount or an F_SETLEASE that follows the reply.
      if (!request.command.holds_inode_lock || !request.command.has_locking_close) file = {};
      return send_reply(request, error_number);
    }
  }
}

}  // namespace sparsefs::fuse
