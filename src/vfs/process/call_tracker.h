#pragma once

#include <map>
#include <memory>
#include <thread>

#include "base/mutex.h"
#include "vfs/process/system_call.h"

namespace sparsefs::vfs {

// Tells whether two requests of a thread belong to one system call, by having the kernel count the thread's returns
// from system calls. While any counter exists, every system call on the host passes through a tracepoint, so only
// threads that often gain from one have one. Thread-safe.
class CallTracker {
 public:
  struct Limits {
    size_t min_use_count = 64;  // Per `period`, to get a counter and to keep it.
    Duration period{10000};
    size_t max_thread_count = 4096;
  };

  explicit CallTracker(const Limits& limits);

  // Counts a request of the thread that a counter makes cheaper, whether or not it has one.
  void record_use(ThreadId thread_id) EXCLUDES(mutex_);
  // `thread_id` must be blocked in `call` until this returns. Two results are equal only if the thread has not returned
  // from its call in between. Nothing if unknown. Ask at most once per request: a counter that has not advanced in time
  // is taken for that of an ended thread.
  std::optional<CallId> identify_call(ThreadId thread_id, const SystemCall& call) EXCLUDES(mutex_);

 private:
  class Counter;
  struct Thread {
    size_t use_count = 0;
    std::shared_ptr<Counter> counter;
  };

  std::shared_ptr<Counter> find_counter(ThreadId thread_id) EXCLUDES(mutex_);
  void replace_thread(ThreadId thread_id, Thread thread) EXCLUDES(mutex_);
  void remove_ended_threads() EXCLUDES(mutex_);
  void remove_idle_threads() EXCLUDES(mutex_);

  const Limits limits_;
  const Result<uint64_t> tracepoint_id_;
  Mutex mutex_;
  std::map<ThreadId, Thread> threads_ GUARDED_BY(mutex_);
  std::jthread expiry_thread_;
};

}  // namespace sparsefs::vfs
