#include "fuse/write_poller.h"

#include <poll.h>

#include <atomic>
#include <optional>
#include <thread>

#include "base/units.h"

namespace sparsefs::fuse {
namespace {

constexpr std::chrono::microseconds kMaxPollTime{150};

std::atomic<int> running_write_count = 0;
std::atomic<bool> is_polling = false;

// libfuse may end a thread after any request, so the count follows the lifetime of a thread-local object.
struct RunningWrite {
  RunningWrite() { ++running_write_count; }
  ~RunningWrite() { --running_write_count; }
  RunningWrite(const RunningWrite&) = delete;
  RunningWrite& operator=(const RunningWrite&) = delete;
};

thread_local std::optional<RunningWrite> running_write;

}  // namespace

void begin_large_write() { running_write.emplace(); }

void poll_after_large_write(int descriptor) {
  if (!running_write) return;
  running_write.reset();
  if (running_write_count > 0 || is_polling.exchange(true)) return;
  const Deadline deadline = SteadyClock::now() + kMaxPollTime;
  pollfd event{.fd = descriptor, .events = POLLIN};
  // The reply may have woken the writer on this core.
  while (poll(&event, 1, 0) == 0 && SteadyClock::now() < deadline) std::this_thread::yield();
  is_polling = false;
}

}  // namespace sparsefs::fuse
