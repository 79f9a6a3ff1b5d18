#include "store_server/fault_injector.h"

#include <random>

#include "base/metrics.h"

namespace sparsefs::store_server {
namespace {

// Past this many, the oldest waiting request loses its connection.
constexpr size_t kMaxWaitingRequests = 8192;

std::mt19937_64& get_random_engine() {
  thread_local std::mt19937_64 engine(std::random_device{}());
  return engine;
}

}  // namespace

FaultInjector::FaultInjector()
    : timer_thread_([this](const std::stop_token& stop_token) {
        const std::stop_callback on_stop(stop_token, [this] { stop(); });
        run_timers();
      }) {}

void FaultInjector::set_faults(const store::NodeFaults& faults) {
  MutexLock lock(mutex_);
  faults_ = faults;
  bandwidth_.reset();
  for (auto& [time, task] : std::exchange(timers_, {})) timers_.emplace(Deadline(), std::move(task));
  for (auto& [operation, task] : std::exchange(stalled_requests_, {})) {
    if (is_stalled(operation)) {
      stalled_requests_.emplace_back(operation, std::move(task));
    } else {
      timers_.emplace(Deadline(), std::move(task));
    }
  }
  timers_changed_.notify_one();
}

bool FaultInjector::is_stalled(store::Operation operation) const {
  return ((operation == store::Operation::kPut || operation == store::Operation::kProbe) && faults_.stall_puts) ||
         (operation == store::Operation::kGet && faults_.stall_gets);
}

// Leaves in `task` whatever is dropped, so that it is destroyed after the lock is released.
void FaultInjector::schedule_task(Deadline time, Task& task) {
  if (is_stopped_) return;
  timers_.emplace(time, std::exchange(task, nullptr));
  if (timers_.size() > kMaxWaitingRequests) task = std::move(timers_.extract(timers_.begin()).mapped());
  timers_changed_.notify_one();
}

void FaultInjector::delay_request(store::Operation operation, Task task) {
  {
    MutexLock lock(mutex_);
    if (is_stalled(operation) && !is_stopped_) {
      count_fault("stall");
      stalled_requests_.emplace_back(operation, std::exchange(task, nullptr));
      if (stalled_requests_.size() <= kMaxWaitingRequests) return;
      task = std::move(stalled_requests_.front().second);
      stalled_requests_.pop_front();
      return;
    }
    if (faults_.latency_ms > 0) {
      count_fault("latency");
      schedule_task(SteadyClock::now() + std::chrono::microseconds(std::llround(faults_.latency_ms * 1000)), task);
      return;
    }
  }
  task();
}

void FaultInjector::throttle_transfer(uint64_t size, Task task) {
  {
    MutexLock lock(mutex_);
    if (faults_.bandwidth_mibps > 0 && size > 0) {
      count_fault("throttle");
      schedule_task(bandwidth_.reserve(size, faults_.bandwidth_mibps * kMiB), task);
      return;
    }
  }
  task();
}

void FaultInjector::corrupt_bytes(MutableByteSpan bytes) {
  if (bytes.empty() || !draw_fault(&store::NodeFaults::corrupt_rate, "corrupt")) return;
  const uint64_t bit = get_random_engine()() % (bytes.size() * 8);
  bytes[bit / 8] ^= 1 << bit % 8;
}

bool FaultInjector::should_discard_fragment(const store::FragmentId& id) {
  MutexLock lock(mutex_);
  if (!faults_.discard || id.layout.chunk.length < store::kMinDiscardedChunkSize) return false;
  count_fault("discard");
  return true;
}

bool FaultInjector::draw_fault(double store::NodeFaults::* rate, const char* kind) {
  MutexLock lock(mutex_);
  if (faults_.*rate == 0 || !std::bernoulli_distribution(faults_.*rate)(get_random_engine())) return false;
  count_fault(kind);
  return true;
}

void FaultInjector::count_fault(const char* kind) {
  ++fault_counts_[kind];
  get_counter("node_injected_faults", "Faults injected into requests", {{"kind", kind}}).Increment();
}

std::map<std::string, uint64_t> FaultInjector::get_fault_counts() const {
  MutexLock lock(mutex_);
  return fault_counts_;
}

void FaultInjector::stop() {
  std::multimap<Deadline, Task> timers;
  std::deque<std::pair<store::Operation, Task>> stalled_requests;
  MutexLock lock(mutex_);
  is_stopped_ = true;
  timers.swap(timers_);
  stalled_requests.swap(stalled_requests_);
  timers_changed_.notify_one();
}

void FaultInjector::run_timers() {
  MutexLock lock(mutex_);
  while (!is_stopped_) {
    if (timers_.empty()) {
      timers_changed_.wait(mutex_);
    } else if (const Deadline time = timers_.begin()->first; time > SteadyClock::now()) {
      timers_changed_.wait_until(mutex_, time);
    } else {
      Task task = std::move(timers_.extract(timers_.begin()).mapped());
      mutex_.unlock();
      task();
      task = nullptr;
      mutex_.lock();
    }
  }
}

}  // namespace sparsefs::store_server
