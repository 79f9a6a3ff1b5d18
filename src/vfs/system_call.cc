#include "vfs/system_call.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "base/file.h"

namespace sparsefs::vfs {
namespace {

// The thread usually sleeps within microseconds, and the shortest pause takes about 60.
constexpr int kAttemptsBeforePause = 8;

// Returns nothing for "running".
std::optional<SystemCall> parse_system_call(const char* text) {
  char* end = nullptr;
  SystemCall call{std::strtol(text, &end, 10)};
  if (end == text) return std::nullopt;
  for (uint64_t& argument : call.arguments) argument = std::strtoull(end, &end, 16);
  return call;
}

}  // namespace

// This runs for each component of each path.
std::optional<SystemCall> read_system_call(ThreadId thread_id, SteadyClock::duration timeout) {
  constexpr std::chrono::microseconds kMaxPause{2000};
  const Deadline deadline = SteadyClock::now() + timeout;
  const auto file = File::open(std::format("/proc/{}/syscall", thread_id), O_RDONLY);
  if (!file) return std::nullopt;
  std::chrono::microseconds pause{10};
  for (int attempt = 1;; ++attempt) {
    std::array<char, 256> text{};
    if (TEMP_FAILURE_RETRY(::pread(file->descriptor(), text.data(), text.size() - 1, 0)) <= 0) return std::nullopt;
    if (const auto call = parse_system_call(text.data())) return call;
    if (attempt < kAttemptsBeforePause) continue;
    if (SteadyClock::now() >= deadline) return std::nullopt;
    std::this_thread::sleep_for(pause);
    pause = std::min(2 * pause, kMaxPause);
  }
}

}  // namespace sparsefs::vfs
