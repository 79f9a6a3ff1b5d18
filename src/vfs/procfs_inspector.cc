#include "vfs/procfs_inspector.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <iterator>
#include <sstream>

#include "base/file.h"

namespace sparsefs::vfs {
namespace {

struct SystemCall {
  long number = -1;
  std::array<uint64_t, 3> arguments{};
};

SystemCall read_system_call(ThreadId thread_id) {
  // The file says "running" until the thread has gone to sleep after queueing its request.
  constexpr int kMaxAttemptCount = 200;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto text = read_file(std::format("/proc/{}/syscall", thread_id));
    if (!text) break;
    SystemCall call;
    std::istringstream fields(*text);
    if (fields >> call.number >> std::hex >> call.arguments[0] >> call.arguments[1] >> call.arguments[2]) return call;
    if (!text->starts_with("running")) break;
    std::this_thread::sleep_for(Duration{1});
  }
  return {};
}

// Returns the rest of the line that starts with `key` and a colon. The first line is never matched.
std::optional<std::string> find_field(const std::string& text, std::string_view key) {
  const std::string prefix = std::format("\n{}:", key);
  const size_t position = text.find(prefix);
  if (position == std::string::npos) return std::nullopt;
  const size_t begin = position + prefix.size();
  return text.substr(begin, text.find('\n', begin) - begin);
}

}  // namespace

bool ProcfsInspector::is_truncating_by_path(ThreadId thread_id) {
  return read_system_call(thread_id).number == SYS_truncate;
}

bool ProcfsInspector::may_be_creating(ThreadId thread_id) {
  const SystemCall call = read_system_call(thread_id);
  return call.number != SYS_openat || (call.arguments[2] & O_CREAT) != 0;
}

std::vector<uint32_t> ProcfsInspector::list_groups(ThreadId thread_id) {
  const std::string status = read_file(std::format("/proc/{}/status", thread_id)).value_or("");
  std::istringstream groups(find_field(status, "Groups").value_or(""));
  return {std::istream_iterator<uint32_t>(groups), {}};
}

}  // namespace sparsefs::vfs
