#include "vfs/process/call_tracker.h"

#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/tracepoint.h"

namespace sparsefs::vfs {

class CallTracker::Counter {
 public:
  Counter(File task, File event) : task_(std::move(task)), event_(std::move(event)) {}

  static Result<std::shared_ptr<Counter>> open(ThreadId thread_id, uint64_t tracepoint_id) {
    File task = TRY(procfs::open_task(thread_id));
    perf_event_attr attributes{.type = PERF_TYPE_TRACEPOINT, .size = sizeof attributes};
    attributes.config = tracepoint_id;
    attributes.read_format = PERF_FORMAT_TOTAL_TIME_RUNNING;
    File event(static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
    if (event.descriptor() < 0) return make_system_error("cannot open the sys_exit tracepoint");
    return std::make_shared<Counter>(std::move(task), std::move(event));
  }

  bool has_thread_ended() const { return !procfs::is_task_present(task_); }

  // A constant count is evidence only while the counter works. It stops if its thread has ended, after which another
  // may have the ID, and a BPF program on the tracepoint can filter out its events. Returns nothing then.
  std::optional<CallId> identify_call(const SystemCall& call) EXCLUDES(mutex_) {
    static std::atomic<CallId> last_call_id = 0;
    Reading reading;
    if (read(event_.descriptor(), &reading, sizeof reading) != sizeof reading) return std::nullopt;
    if (has_thread_ended() || may_be_filtered()) return std::nullopt;
    const MutexLock lock(mutex_);
    if (call_id_ != 0 && reading.run_time == reading_.run_time) return std::nullopt;
    if (call_id_ == 0 || reading.return_count != reading_.return_count) {
      call_id_ = ++last_call_id;
      call_ = call;
    }
    reading_ = reading;
    return call == call_ ? std::optional(call_id_) : std::nullopt;
  }

 private:
  struct Reading {
    uint64_t return_count = 0;
    uint64_t run_time = 0;
  };

  bool may_be_filtered() const {
    perf_event_query_bpf query{};
    if (ioctl(event_.descriptor(), PERF_EVENT_IOC_QUERY_BPF, &query) == 0) return query.prog_cnt != 0;
    return errno != EOPNOTSUPP;  // That is the answer of a kernel without BPF tracing.
  }

  const File task_;
  const File event_;
  Mutex mutex_;
  Reading reading_ GUARDED_BY(mutex_);
  SystemCall call_ GUARDED_BY(mutex_);
  CallId call_id_ GUARDED_BY(mutex_) = 0;
};

CallTracker::CallTracker(const Limits& limits)
    : limits_(limits),
      tracepoint_id_(
          TracepointFormat::load("raw_syscalls/sys_exit").and_then([](const auto& format) { return format.get_id(); })),
      expiry_thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(limits_.period, stop_token)) remove_idle_threads();
      }) {}

std::optional<CallId> CallTracker::identify_call(ThreadId thread_id, const SystemCall& call) {
  const std::shared_ptr<Counter> counter = find_counter(thread_id);
  if (!counter) return std::nullopt;
  const std::optional<CallId> call_id = counter->identify_call(call);
  if (!call_id) replace_thread(thread_id, {});
  return call_id;
}

// Opening the first counter and closing the last one wait for an RCU grace period, so neither happens under `mutex_`.
void CallTracker::record_use(ThreadId thread_id) {
  if (!tracepoint_id_) return;
  {
    const MutexLock lock(mutex_);
    if (threads_.size() >= limits_.max_thread_count && !threads_.contains(thread_id)) return;
    Thread& thread = threads_[thread_id];
    if (++thread.use_count != limits_.min_use_count || thread.counter) return;
  }
  replace_thread(thread_id, {limits_.min_use_count, Counter::open(thread_id, *tracepoint_id_).value_or(nullptr)});
  remove_ended_threads();
}

std::shared_ptr<CallTracker::Counter> CallTracker::find_counter(ThreadId thread_id) {
  const MutexLock lock(mutex_);
  const auto thread = threads_.find(thread_id);
  return thread == threads_.end() ? nullptr : thread->second.counter;
}

void CallTracker::remove_ended_threads() {
  std::vector<std::shared_ptr<Counter>> ended_counters;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  std::erase_if(threads_, [&](const auto& entry) {
    const std::shared_ptr<Counter>& counter = entry.second.counter;
    const bool has_ended = counter && counter->has_thread_ended();
    if (has_ended) ended_counters.push_back(counter);
    return has_ended;
  });
}

void CallTracker::replace_thread(ThreadId thread_id, Thread thread) {
  const MutexLock lock(mutex_);
  std::swap(threads_[thread_id], thread);
}

void CallTracker::remove_idle_threads() {
  std::map<ThreadId, Thread> previous_threads;
  const MutexLock lock(mutex_);
  previous_threads.swap(threads_);
  for (const auto& [thread_id, thread] : previous_threads) {
    if (thread.use_count >= limits_.min_use_count) threads_[thread_id].counter = thread.counter;
  }
}

}  // namespace sparsefs::vfs
