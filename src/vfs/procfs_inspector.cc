#include "vfs/procfs_inspector.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <iterator>
#include <sstream>

#include "base/file.h"
#include "vfs/system_call.h"

namespace sparsefs::vfs {
namespace {

constexpr Duration kSleepTimeout{200};

// Returns the rest of the line that starts with `key` and a colon. The first line is never matched.
std::optional<std::string> find_field(const std::string& text, std::string_view key) {
  const std::string prefix = std::format("\n{}:", key);
  const size_t position = text.find(prefix);
  if (position == std::string::npos) return std::nullopt;
  const size_t begin = position + prefix.size();
  return text.substr(begin, text.find('\n', begin) - begin);
}

}  // namespace

PathCall ProcfsInspector::classify_path_call(ThreadId thread_id) {
  if (thread_id == kUnknownThread) return PathCall::kUnknown;
  const std::optional<SystemCall> call = read_system_call(thread_id, kSleepTimeout);
  if (!call) return PathCall::kUnknown;
  switch (call->number) {
#ifdef SYS_stat  // Architectures newer than x86-64 have only the calls that take a directory descriptor.
    case SYS_stat:
    case SYS_lstat:
    case SYS_access:
    case SYS_readlink:
#endif
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_readlinkat:
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
      return PathCall::kAttributeRead;
#ifdef SYS_rename
    case SYS_rename:
#endif
    case SYS_renameat:
    case SYS_renameat2:
      return PathCall::kRename;
    default:
      return PathCall::kOther;
  }
}

bool ProcfsInspector::is_truncating_by_path(ThreadId thread_id) {
  return read_system_call(thread_id, kSleepTimeout).value_or(SystemCall{}).number == SYS_truncate;
}

bool ProcfsInspector::may_be_creating(ThreadId thread_id) {
  const SystemCall call = read_system_call(thread_id, kSleepTimeout).value_or(SystemCall{});
  return call.number != SYS_openat || (call.arguments[2] & O_CREAT) != 0;
}

std::vector<uint32_t> ProcfsInspector::list_groups(ThreadId thread_id) {
  const std::string status = read_file(std::format("/proc/{}/status", thread_id)).value_or("");
  std::istringstream groups(find_field(status, "Groups").value_or(""));
  return {std::istream_iterator<uint32_t>(groups), {}};
}

}  // namespace sparsefs::vfs
