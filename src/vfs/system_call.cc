#include "vfs/system_call.h"

#include <sstream>
#include <thread>

#include "base/file.h"

namespace sparsefs::vfs {

std::optional<SystemCall> read_system_call(ThreadId thread_id, Duration timeout) {
  constexpr std::chrono::microseconds kMaxPause{2000};
  const Deadline deadline = make_deadline(timeout);
  for (std::chrono::microseconds pause{10};; pause = std::min(2 * pause, kMaxPause)) {
    const auto text = read_file(std::format("/proc/{}/syscall", thread_id));
    if (!text) return std::nullopt;
    SystemCall call;
    if (std::istringstream fields(*text); fields >> call.number) {
      for (uint64_t& argument : call.arguments) fields >> std::hex >> argument;
      return call;
    }
    if (SteadyClock::now() >= deadline) return std::nullopt;
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace sparsefs::vfs
