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
constexpr Duration kExemptionCheckInterval{100};

}  // namespace

RequestGate::RequestGate(WorkerPool& pool, std::function<bool(pid_t)> is_internal_thread)
    : pool_(pool), is_internal_thread_(std::move(is_internal_thread)) {
  struct sigaction action = {};  // Without SA_RESTART, the signal ends a read() that has not taken a request.
  action.sa_handler = [](int) {};
  sigaction(SIGRTMIN, &action, nullptr);
}

void RequestGate::finish_request() { get_worker().phase = Phase::kIdle; }

// A worker sets its phase before it reads is_restricted_, and a drain does the reverse, so one of them sees the other.
ssize_t RequestGate::read_request(WorkerPool& pool, MutableByteSpan buffer) {
  Worker& worker = get_worker();
  worker.phase = Phase::kReading;
  if (is_restricted_) wait_until_resumed(worker);
  const ssize_t length = pool.take_request(buffer);
  if (length <= 0) {
    worker.phase = Phase::kIdle;
    return length;
  }
  worker.pool = &pool;
  worker.payload = peek_write_payload();
  worker.request = buffer.first(length - worker.payload.size());
  worker.rank.store(get_rank(worker.request, &pool == backing_pool_), std::memory_order_relaxed);
  worker.is_exempt.store(false, std::memory_order_relaxed);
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
    has_running_exempt_request_ = false;
    for (const auto& worker : workers_) {
      if (worker->phase != Phase::kRunning) continue;
      has_running_exempt_request_ |= worker->is_exempt;
      if (worker->suspension_source && SteadyClock::now() >= worker->suspension_time) {
        waits.push_back(*worker->suspension_source);
      } else {
        rank_without_waits = std::max(rank_without_waits, worker->is_exempt ? Rank::kPage : worker->rank.load());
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
  // An exempt request that still runs may be waiting for others after all.
  for (const auto& worker : workers_) worker->is_exempt = false;
  admit_if([](const Worker&) { return true; });
}

void RequestGate::admit_exempt_requests(const std::function<bool(ByteSpan)>& is_exempt) {
  MutexLock lock(mutex_);
  if (has_running_exempt_request_) return;
  admit_if([&is_exempt, now = SteadyClock::now()](Worker& worker) {
    if (now < worker.next_exemption_check_time) return false;
    worker.next_exemption_check_time = now + kExemptionCheckInterval;
    if (!is_exempt(worker.request)) return false;
    worker.is_exempt = true;
    return true;
  });
}

void RequestGate::freeze() {
  MutexLock lock(mutex_);
  CHECK(is_draining_ && running_rank_ == Rank::kNone);
  is_frozen_ = true;
  // A worker that seems to run has just read its request, and is about to hold it.
  const auto is_unsettled = [](const auto& worker) {
    const Phase phase = worker->phase;
    return phase == Phase::kReading || phase == Phase::kRunning;
  };
  while (std::ranges::any_of(workers_, is_unsettled)) {
    signal_readers();
    resumed_.wait_until(mutex_, make_deadline(kSignalInterval));
  }
  set_pools_paused(true);
}

Result<std::vector<std::string>> RequestGate::list_unanswered_requests(WorkerPool& pool) {
  MutexLock lock(mutex_);
  std::vector<std::string> requests = TRY(pool.list_queued_requests());
  for (const auto& worker : workers_) {
    if (worker->phase != Phase::kHeld || worker->pool != &pool) continue;
    const fuse_in_header header = decode_header(worker->request);
    if (header.opcode == FUSE_INTERRUPT) continue;
    requests.push_back(copy_request(worker->request, worker->payload));
    if (&pool == &pool_ && interrupts_.contains(header.unique)) requests.push_back(interrupts_[header.unique]);
  }
  return requests;
}

void RequestGate::resume() {
  MutexLock lock(mutex_);
  is_restricted_ = is_draining_ = is_frozen_ = false;
  set_pools_paused(false);
  interrupts_.clear();
  admit_if([](const Worker&) { return true; });
  resumed_.notify_all();
}

void RequestGate::interrupt_reads() {
  MutexLock lock(mutex_);
  signal_readers();
}

void RequestGate::signal_readers() {
  for (const auto& worker : workers_) {
    if (worker->phase == Phase::kReading) syscall(SYS_tgkill, getpid(), worker->thread_id, SIGRTMIN);
  }
}

void RequestGate::set_pools_paused(bool is_paused) {
  pool_.set_paused(is_paused);
  if (backing_pool_ != nullptr) backing_pool_->set_paused(is_paused);
}

RequestGate::Rank RequestGate::get_rank(ByteSpan request, bool is_backing_request) {
  if (is_backing_request && decode_header(request).opcode == FUSE_OPEN) return Rank::kPage;
  if (get_request_class(request) == RequestClass::kIndependent) return Rank::kPage;
  switch (decode_header(request).opcode) {
    case FUSE_READ:
    case FUSE_WRITE:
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
  // A thread may exit after any request.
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

void RequestGate::wait_until_resumed(Worker& worker) {
  MutexLock lock(mutex_);
  worker.phase = Phase::kIdle;
  while (is_frozen_) resumed_.wait(mutex_);
  worker.phase = Phase::kReading;
}

void RequestGate::hold_new_request(Worker& worker) {
  const fuse_in_header header = decode_header(worker.request);
  // A lookup waits for RELEASE. Both kinds end by themselves, because closes are held.
  const bool is_awaited = header.opcode == FUSE_RELEASE || is_internal_thread_(static_cast<pid_t>(header.pid));
  MutexLock lock(mutex_);
  if (is_draining_ && header.opcode == FUSE_INTERRUPT && worker.pool == &pool_) {
    interrupts_[decode_argument<fuse_interrupt_in>(worker.request).unique] = copy_request(worker.request);
  }
  worker.admission_rank = is_awaited ? Rank::kPage : worker.rank.load();
  wait_for_admission(worker);
}

void RequestGate::wait_for_admission(Worker& worker) {
  if (!is_draining_ || worker.admission_rank < running_rank_) return;
  worker.next_exemption_check_time = {};
  worker.phase = Phase::kHeld;
  while (worker.phase == Phase::kHeld) worker.admitted.wait(mutex_);
}

void RequestGate::admit_if(const std::function<bool(Worker&)>& predicate) {
  for (const auto& worker : workers_) {
    if (worker->phase != Phase::kHeld || !predicate(*worker)) continue;
    worker->phase = Phase::kRunning;
    worker->admitted.notify_one();
  }
}

}  // namespace sparsefs::fuse
