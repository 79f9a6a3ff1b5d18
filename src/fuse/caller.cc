#include "fuse/caller.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <sstream>

namespace sparsefs::fuse {
namespace {

struct SystemCall {
  long number = -1;
  std::array<uint64_t, 3> arguments{};
};

SystemCall read_system_call(overlay::WriterId thread_id) {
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

}  // namespace

bool is_truncating_by_path(overlay::WriterId thread_id) { return read_system_call(thread_id).number == SYS_truncate; }

bool may_be_creating(overlay::WriterId thread_id) {
  const SystemCall call = read_system_call(thread_id);
  return call.number != SYS_openat || (call.arguments[2] & O_CREAT) != 0;
}

}  // namespace sparsefs::fuse
