#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/buffer.h"
#include "base/mutex.h"
#include "base/result.h"
#include "fuse/worker_pool.h"

namespace sparsefs::fuse {

// Brings a busy mount to an instant at which no handler runs, so that its state can move (journal/handover.md).
//
// It cannot just stop reading, because a running handler may need later requests: a close waits for a barrier, which
// waits for the rest of a write(), which waits for a page read. So while it drains, a request is served only if one of
// a higher rank is running. The others are held, unanswered, and whichever process goes on serves them. Thread-safe; a
// process has one.
class RequestGate {
 public:
  RequestGate(WorkerPool& pool, std::function<bool(pid_t)> is_internal_thread);

  // Must precede the first request.
  void add_backing_pool(WorkerPool& pool) { backing_pool_ = &pool; }

  // For the FUSE threads. The first must follow each handler, and the second is as WorkerPool::take_request().
  void finish_request() EXCLUDES(mutex_);
  ssize_t read_request(WorkerPool& pool, MutableByteSpan buffer) EXCLUDES(mutex_);
  // For a handler that may wait for ever. `wait` must fail with kCancelled, and leave no effect, once its token is
  // stopped. Unless `interrupt_token` caused that, the request is held, and `wait` is called again when it is admitted.
  Status run_suspendable_wait(const std::function<Status(const std::stop_token&)>& wait,
                              const std::stop_token& interrupt_token) EXCLUDES(mutex_);

  // For the thread that hands the mount over.
  // Starts or continues draining. Returns true if no handler runs; none then starts before the next call of this group.
  bool try_drain(bool has_running_tasks) EXCLUDES(mutex_);
  // Serves every request that is held now. This bounds their delay, and resolves a dependency that the ranks miss.
  void admit_held_requests() EXCLUDES(mutex_);
  // Serves the held requests for which `is_exempt` returns true, unless one from the previous call is still running. So
  // the drain sees an instant without any, however many arrive. `is_exempt` is called under the gate's mutex.
  void admit_exempt_requests(const std::function<bool(ByteSpan)>& is_exempt) EXCLUDES(mutex_);
  // After try_drain() has returned true: stops reading, and pauses the pools.
  void freeze() EXCLUDES(mutex_);
  // After freeze(): each request that a thread of `pool` has read, and that is not answered.
  Result<std::vector<std::string>> list_unanswered_requests(WorkerPool& pool) EXCLUDES(mutex_);
  void resume() EXCLUDES(mutex_);

  // Makes the reads that wait for a request fail with EINTR.
  void interrupt_reads() EXCLUDES(mutex_);

 private:
  enum class Rank : uint8_t {
    kNone,
    kPage,     // Waits for no other request.
    kData,     // May wait for page reads, writeback and RELEASE.
    kLocked,   // The kernel may hold an inode lock for it.
    kBarrier,  // May wait for a barrier, as a background task may.
  };
  enum class Phase : uint8_t { kIdle, kReading, kHeld, kRunning, kExited };

  // One FUSE thread. It writes its plain fields before it sets `phase`, or under the mutex.
  struct Worker {
    pid_t thread_id = 0;
    std::atomic<Phase> phase = Phase::kIdle;
    std::atomic<Rank> rank = Rank::kNone;
    WorkerPool* pool = nullptr;
    ByteSpan request;  // Without `payload`.
    ByteSpan payload;
    Rank admission_rank = Rank::kNone;
    std::atomic<bool> is_exempt = false;  // Such a request admits no other.
    SteadyClock::time_point next_exemption_check_time;
    std::optional<std::stop_source> suspension_source;
    Deadline suspension_time;
    ConditionVariable admitted;
  };

  static Rank get_rank(ByteSpan request, bool is_backing_request);
  void set_pools_paused(bool is_paused);
  Worker& get_worker() EXCLUDES(mutex_);
  void wait_until_resumed(Worker& worker) EXCLUDES(mutex_);
  void signal_readers() REQUIRES(mutex_);
  void hold_new_request(Worker& worker) EXCLUDES(mutex_);
  void wait_for_admission(Worker& worker) REQUIRES(mutex_);
  void admit_if(const std::function<bool(Worker&)>& predicate) REQUIRES(mutex_);

  WorkerPool& pool_;
  WorkerPool* backing_pool_ = nullptr;
  const std::function<bool(pid_t)> is_internal_thread_;
  std::atomic<bool> is_restricted_ = false;  // It drains. Otherwise no request locks.

  Mutex mutex_;
  ConditionVariable resumed_;
  std::vector<std::shared_ptr<Worker>> workers_ GUARDED_BY(mutex_);
  bool is_draining_ GUARDED_BY(mutex_) = false;
  bool is_frozen_ GUARDED_BY(mutex_) = false;
  bool has_running_exempt_request_ GUARDED_BY(mutex_) = false;  // As of the last try_drain().
  Rank running_rank_ GUARDED_BY(mutex_) = Rank::kNone;
  // The outer INTERRUPT requests of this drain, by the ID of their target. The kernel sends each only once.
  std::map<uint64_t, std::string> interrupts_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::fuse
