#pragma once

#include <pthread.h>

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <thread>

#include "fuse/request_class.h"
#include "fuse/request_header_table.h"
#include "fuse/spill_file.h"

namespace sparsefs::fuse {

// The threads that read and serve requests. A request keeps its thread while it waits, often for a later request, so
// there is one thread for each running request.
//
// If the system refuses a thread, requests wait in a queue, which has at most one for each blocked caller and
// background request. The pool always has a thread to read, and one for each class that has no running request, so the
// request that a handler waits for can run (journal/bugs/thread-limit-deadlocks-closes.md). Thread-safe; a process has
// one.
class WorkerPool {
 public:
  // Gets one request from take_request(), and serves it. Returns false once the connection has ended.
  using ServeFunction = std::function<bool(MutableByteSpan buffer)>;

  // Starts the reserved threads; see check_threads_started(). A queued request is refused once no request of its class
  // has started for `queue_timeout`.
  WorkerPool(RequestHeaderTable& headers, std::function<bool(pid_t)> is_helper_thread, Duration queue_timeout);
  ~WorkerPool();

  void start_serving(int descriptor, ServeFunction serve_request) EXCLUDES(mutex_);
  // Waits until every thread has exited, and meanwhile keeps calling `interrupt_reads`.
  void stop_serving(const std::function<void()>& interrupt_reads) EXCLUDES(mutex_);

  // For a ServeFunction. As receive_request(), but it prefers a queued request, and fails with EINTR if it has queued
  // or answered the one that it read.
  ssize_t take_request(MutableByteSpan buffer) EXCLUDES(mutex_);
  // For the handler of a FORGET that is about to block. Its thread stops counting as a reader.
  void begin_blocking_forget() EXCLUDES(mutex_);

  // For a handover. No thread may be in take_request().
  Result<std::vector<std::string>> list_queued_requests() EXCLUDES(mutex_);
  void add_inherited_requests(std::vector<std::string> requests) EXCLUDES(mutex_);
  // During a pause no request is refused, since another process may serve it.
  void set_paused(bool is_paused) EXCLUDES(mutex_);

 private:
  struct QueuedRequest {
    std::string bytes;
    SteadyClock::time_point queue_time;
    RequestHeaderTable::Slot header;
    ByteRange spilled_range;  // In spill_file_, if `bytes` is empty.
  };
  struct ClassState {
    size_t running_count = 0;
    std::deque<QueuedRequest> queue;
    SteadyClock::time_point last_dequeue_time;
  };
  struct Worker {
    RequestHeaderTable::Slot header;
    ClassState* running_class = nullptr;
  };

  ClassState& get_class(RequestClass request_class) REQUIRES(mutex_) {
    return classes_[static_cast<size_t>(request_class)];
  }
  void run_worker() EXCLUDES(mutex_);
  void run_timer(const std::stop_token& stop_token) EXCLUDES(mutex_);
  // Returns false if the calling thread must exit.
  bool finish_request() REQUIRES(mutex_);
  // Starts a parked thread. Returns false if the system refuses it.
  bool add_thread() REQUIRES(mutex_);
  void add_reader() REQUIRES(mutex_);
  bool is_reserved_thread_busy(const ClassState& state) REQUIRES(mutex_);
  // Counts a request as running on the calling thread, unless that would use a thread that is reserved for others.
  bool try_start_request(ClassState& state) REQUIRES(mutex_);
  // Returns the length of the request that it has put in `buffer`, or 0.
  size_t dequeue_request(MutableByteSpan buffer) EXCLUDES(mutex_);
  // Returns false if it has queued the request.
  bool admit_request(ByteSpan request, ByteSpan payload) EXCLUDES(mutex_);
  void enqueue_request(ClassState& state, std::string bytes, ByteRange spilled_range = {}) REQUIRES(mutex_);
  // If `request` is the INTERRUPT of a queued lock wait, answers that and returns true.
  bool interrupt_queued_wait(ByteSpan request) EXCLUDES(mutex_);
  void refuse_expired_requests(RequestClass request_class) REQUIRES(mutex_);

  static thread_local Worker worker_;

  RequestHeaderTable& headers_;
  const std::function<bool(pid_t)> is_helper_thread_;
  const Duration queue_timeout_;
  int descriptor_ = -1;  // This and the next are constant once a thread reads.
  ServeFunction serve_request_;
  std::atomic<size_t> queued_count_ = 0;  // Changed under the mutex.

  Mutex mutex_;
  ConditionVariable unparked_;
  ConditionVariable thread_exited_;
  std::array<ClassState, kRequestClassCount> classes_ GUARDED_BY(mutex_);
  SpillFile spill_file_ GUARDED_BY(mutex_);
  size_t thread_count_ GUARDED_BY(mutex_) = 0;
  // One for each class, and one for each further running request. The thread of kIndependent is the last reader.
  size_t required_thread_count_ GUARDED_BY(mutex_) = kRequestClassCount;
  size_t reader_count_ GUARDED_BY(mutex_) = 0;
  // A reserved thread stays out of read() until it is needed, so that few threads take turns under a light load.
  size_t parked_count_ GUARDED_BY(mutex_) = 0;
  size_t wakeup_count_ GUARDED_BY(mutex_) = 0;
  bool is_paused_ GUARDED_BY(mutex_) = true;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::optional<pthread_t> exited_thread_ GUARDED_BY(mutex_);  // The next thread to exit joins it.
  std::jthread timer_thread_;
};

}  // namespace sparsefs::fuse
