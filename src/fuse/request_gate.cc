#include "fuse/request_gate.h"

#include <pthread.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/stop_token_union.h"
#include "fuse/raw_request.h"
#include "fuse/write_receiver.h"

namespace sparsefs::fuse {
namespace {

// A lock call that meets no conflict ends sooner by itself.
constexpr Duration kSuspensionDelay{100};
constexpr Duration kSignalInterval{1};

// libfuse lets a thread be cancelled while it reads a request, which must not unwind a wait that holds the mutex.
class CancellationBlocker {
 public:
  CancellationBlocker() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  ~CancellationBlocker() { pthread_setcancelstate(previous_state_, nullptr); }
  CancellationBlocker(const CancellationBlocker&) = delete;
  CancellationBlocker& operator=(const CancellationBlocker&) = delete;

 private:
  int previous_state_ = 0;
};

std::string copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace

RequestGate::RequestGate(std::function<bool(pid_t)> is_helper_thread) : is_helper_thread_(std::move(is_helper_thread)) {
  struct sigaction action = {};  // Without SA_RESTART, the signal ends a read() that has not taken a request.
  action.sa_handler = [](int) {};
  sigaction(SIGRTMIN, &action, nullptr);
}

void RequestGate::finish_request() { get_worker().phase = Phase::kIdle; }

// A worker sets its phase before it reads is_restricted_, and a drain does the reverse, so one of them sees the other.
ssize_t RequestGate::read_request(int descriptor, void* buffer, size_t capacity) {
  Worker& worker = get_worker();
  worker.phase = Phase::kReading;
  auto length = static_cast<ssize_t>(is_restricted_ ? wait_for_turn(worker, buffer, capacity) : 0);
  if (length == 0) length = receive_request(descriptor, buffer, capacity);
  if (length <= 0) {
    worker.phase = Phase::kIdle;
    return length;
  }
  worker.payload = peek_write_payload();
  worker.request = {static_cast<const uint8_t*>(buffer), length - worker.payload.size()};
  worker.rank.store(get_rank(worker.request), std::memory_order_relaxed);
  worker.phase = Phase::kRunning;
  if (is_restricted_) hold_new_request(worker);
  return length;
}

Status RequestGate::run_suspendable_wait(const std::function<Status(const std::stop_token&)>& wait,
                                         const std::stop_token& interrupt_token) {
  Worker& worker = get_worker();
  MutexLock lock(mutex_);
  while (true) {
    const std::stop_token suspension_token = worker.suspension_source.emplace().get_token();
    worker.suspension_time = make_deadline(kSuspensionDelay);
    mutex_.unlock();
    Status status = wait(StopTokenUnion(suspension_token, interrupt_token).get_token());
    mutex_.lock();
    worker.suspension_source.reset();
    const bool is_suspended = suspension_token.stop_requested() && !interrupt_token.stop_requested();
    if (!is_suspended || !has_error_code(status, ErrorCode::kCancelled)) return status;
    worker.admission_rank = Rank::kBarrier;
    wait_for_admission(worker);
  }
}

bool RequestGate::try_drain(bool has_running_tasks) {
  std::vector<std::stop_source> waits;
  Rank rank_without_waits = has_running_tasks ? Rank::kBarrier : Rank::kNone;
  {
    MutexLock lock(mutex_);
    is_restricted_ = is_draining_ = true;
    // The call that follows a close waits only briefly for its RELEASE.
    admit_if([](const Worker& worker) { return decode_header(worker.request).opcode == FUSE_RELEASE; });
    for (const auto& worker : workers_) {
      if (worker->phase != Phase::kRunning) continue;
      if (worker->suspension_source && SteadyClock::now() >= worker->suspension_time) {
        waits.push_back(*worker->suspension_source);
      } else {
        rank_without_waits = std::max(rank_without_waits, worker->rank.load());
      }
    }
    const Rank rank = running_rank_ = waits.empty() ? rank_without_waits : Rank::kBarrier;
    admit_if([rank](const Worker& worker) { return worker.admission_rank < rank; });
  }
  // A suspended wait loses its position in the lock's queue, so it goes on while other requests delay the handover.
  if (rank_without_waits < Rank::kBarrier) {
    for (const std::stop_source& source : waits) source.request_stop();
  }
  return waits.empty() && rank_without_waits == Rank::kNone;
}

void RequestGate::admit_held_requests() {
  MutexLock lock(mutex_);
  admit_if([](const Worker&) { return true; });
}

std::vector<std::string> RequestGate::freeze() {
  MutexLock lock(mutex_);
  CHECK(is_draining_ && running_rank_ == Rank::kNone);
  is_frozen_ = true;
  // A worker that seems to run has just read its request, and is about to hold it.
  const auto is_unsettled = [](const auto& worker) {
    const Phase phase = worker->phase;
    if (phase == Phase::kReading) syscall(SYS_tgkill, getpid(), worker->thread_id, SIGRTMIN);
    return phase == Phase::kReading || phase == Phase::kRunning;
  };
  while (std::ranges::count_if(workers_, is_unsettled) > 0) resumed_.wait_until(mutex_, make_deadline(kSignalInterval));

  std::vector<std::string> requests(inherited_requests_.begin(), inherited_requests_.end());
  for (const auto& worker : workers_) {
    if (worker->phase != Phase::kHeld) continue;
    const fuse_in_header header = decode_header(worker->request);
    if (header.opcode == FUSE_INTERRUPT) continue;
    requests.push_back(copy_bytes(worker->request) + copy_bytes(worker->payload));
    if (interrupts_.contains(header.unique)) requests.push_back(interrupts_[header.unique]);
  }
  return requests;
}

void RequestGate::resume() {
  MutexLock lock(mutex_);
  is_draining_ = is_frozen_ = false;
  is_restricted_ = !inherited_requests_.empty();
  interrupts_.clear();
  admit_if([](const Worker&) { return true; });
  resumed_.notify_all();
}

void RequestGate::add_inherited_requests(std::vector<std::string> requests) {
  MutexLock lock(mutex_);
  std::ranges::move(requests, std::back_inserter(inherited_requests_));
  is_restricted_ = !inherited_requests_.empty();
}

RequestGate::Rank RequestGate::get_rank(ByteSpan request) {
  switch (decode_header(request).opcode) {
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
      return Rank::kPage;
    case FUSE_READ:
      return (decode_argument<fuse_read_in>(request).read_flags & FUSE_READ_LOCKOWNER) != 0 ? Rank::kData : Rank::kPage;
    case FUSE_WRITE:
      return (decode_argument<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0 ? Rank::kPage : Rank::kData;
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_GETXATTR:
      return Rank::kData;
    case FUSE_OPEN:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    case FUSE_IOCTL:
      return Rank::kBarrier;
    default:
      return Rank::kLocked;
  }
}

RequestGate::Worker& RequestGate::get_worker() {
  // libfuse may end a thread after any request.
  struct Registration {
    std::shared_ptr<Worker> worker;
    ~Registration() {
      if (worker) worker->phase = Phase::kExited;
    }
  };
  thread_local Registration registration;
  if (!registration.worker) {
    registration.worker = std::make_shared<Worker>(static_cast<pid_t>(syscall(SYS_gettid)));
    MutexLock lock(mutex_);
    std::erase_if(workers_, [](const auto& worker) { return worker->phase == Phase::kExited; });
    workers_.push_back(registration.worker);
  }
  return *registration.worker;
}

size_t RequestGate::wait_for_turn(Worker& worker, void* buffer, size_t capacity) {
  const CancellationBlocker blocker;
  MutexLock lock(mutex_);
  worker.phase = Phase::kIdle;
  while (is_frozen_) resumed_.wait(mutex_);
  worker.phase = Phase::kReading;
  if (inherited_requests_.empty()) return 0;
  const std::string request = std::move(inherited_requests_.front());
  inherited_requests_.pop_front();
  is_restricted_ = is_draining_ || !inherited_requests_.empty();
  CHECK(request.size() <= capacity);
  take_write_payload();  // That of the thread's previous request, if no handler took it.
  return request.copy(static_cast<char*>(buffer), capacity);
}

void RequestGate::hold_new_request(Worker& worker) {
  const CancellationBlocker blocker;
  const fuse_in_header header = decode_header(worker.request);
  // A lookup waits for RELEASE. Both kinds end by themselves, because closes are held.
  const bool is_awaited = header.opcode == FUSE_RELEASE || is_helper_thread_(static_cast<pid_t>(header.pid));
  MutexLock lock(mutex_);
  if (is_draining_ && header.opcode == FUSE_INTERRUPT) {
    interrupts_[decode_argument<fuse_interrupt_in>(worker.request).unique] = copy_bytes(worker.request);
  }
  worker.admission_rank = is_awaited ? Rank::kPage : worker.rank.load();
  wait_for_admission(worker);
}

void RequestGate::wait_for_admission(Worker& worker) {
  if (!is_draining_ || worker.admission_rank < running_rank_) return;
  worker.phase = Phase::kHeld;
  while (worker.phase == Phase::kHeld) worker.admitted.wait(mutex_);
}

void RequestGate::admit_if(const std::function<bool(const Worker&)>& predicate) {
  for (const auto& worker : workers_) {
    if (worker->phase != Phase::kHeld || !predicate(*worker)) continue;
    worker->phase = Phase::kRunning;
    worker->admitted.notify_one();
  }
}

}  // namespace sparsefs::fuse
