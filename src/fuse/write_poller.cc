#include "fuse/write_poller.h"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <optional>
#include <thread>
#include <utility>

#include "base/cooperative_yield.h"
#include "base/mutex.h"
#include "fuse/write_sequence.h"

namespace sparsefs::fuse {
namespace {

constexpr std::chrono::microseconds kPollTimeout{150};
constexpr std::chrono::microseconds kSequencePollTimeout{1000};
constexpr useconds_t kPauseMicroseconds = 1000;

std::atomic<int> unanswered_write_count = 0;
// Numbers the requests after which their thread polls. It stops once another thread has read such a request.
std::atomic<uint64_t> last_ticket = 0;
std::atomic<bool> has_sequence = false;  // Spares other workloads the mutex.
Mutex pause_mutex;                       // Only its holder has a timer. Taken before `sequence_mutex`.
Mutex sequence_mutex;
WriteSequence sequence GUARDED_BY(sequence_mutex);

// A thread may exit after any request, so the count follows the lifetime of a thread-local object.
struct UnansweredWrite {
  UnansweredWrite() { ++unanswered_write_count; }
  ~UnansweredWrite() { --unanswered_write_count; }
  UnansweredWrite(const UnansweredWrite&) = delete;
  UnansweredWrite& operator=(const UnansweredWrite&) = delete;
};

thread_local std::optional<UnansweredWrite> unanswered_write;
thread_local std::optional<uint64_t> own_ticket;

bool is_readable(int descriptor) {
  pollfd event{.fd = descriptor, .events = POLLIN};
  return poll(&event, 1, 0) != 0;
}

void poll_for_request(int descriptor, uint64_t ticket) {
  const Deadline deadline = SteadyClock::now() + (is_write_sequence_active() ? kSequencePollTimeout : kPollTimeout);
  while (ticket == last_ticket && !is_readable(descriptor) && SteadyClock::now() < deadline) {
    // The reply may have woken the writer on the core of an uploader, or on this one.
    request_yields();
    std::this_thread::yield();
  }
}

}  // namespace

bool is_write_sequence_active() {
  if (!has_sequence) return false;
  const MutexLock lock(sequence_mutex);
  return sequence.is_active(SteadyClock::now());
}

void wait_before_request(int descriptor) {
  record_write_reply();  // The write may have failed.
  if (const std::optional<uint64_t> ticket = std::exchange(own_ticket, std::nullopt)) {
    if (unanswered_write_count == 0) poll_for_request(descriptor, *ticket);
    if (*ticket == last_ticket) return;
  }
  if (!is_write_sequence_active()) return;
  const MutexLock lock(pause_mutex);
  while (is_write_sequence_active()) usleep(kPauseMicroseconds);
}

void record_request(int descriptor, RequestKind kind) {
  const bool is_write = kind == RequestKind::kWrite;
  if (!is_write && !has_sequence) {
    if (kind == RequestKind::kLookup) own_ticket = ++last_ticket;
    return;
  }
  if (is_write) unanswered_write.emplace();
  const bool is_only_request = is_write && unanswered_write_count == 1 && !is_readable(descriptor);
  const MutexLock lock(sequence_mutex);
  if (is_write) {
    sequence.record_write(SteadyClock::now(), is_only_request);
  } else {
    sequence.record_other_request();
  }
  has_sequence = !sequence.is_empty();
  if (is_write || sequence.is_active(SteadyClock::now())) own_ticket = ++last_ticket;
}

void record_write_reply() { unanswered_write.reset(); }

}  // namespace sparsefs::fuse
