#include "fuse/writeback_tracker.h"

#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <map>
#include <memory>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "fuse/kernel_notifier.h"
#include "fuse/raw_request.h"

namespace sparsefs::fuse {
namespace {

constexpr std::chrono::microseconds kPollInterval{50};

struct Worker {
  const pid_t thread_id = static_cast<pid_t>(syscall(SYS_gettid));
  Mutex mutex;
  uint64_t read_count GUARDED_BY(mutex) = 0;
  bool is_reading GUARDED_BY(mutex) = false;
  bool has_signal GUARDED_BY(mutex) = false;
  bool has_background_request GUARDED_BY(mutex) = false;
  vfs::KernelInodeId writeback_node_id GUARDED_BY(mutex) = 0;  // 0 unless its request is a writeback.
};

Mutex workers_mutex;  // Taken before that of a worker.
std::set<std::shared_ptr<Worker>> workers GUARDED_BY(workers_mutex);
std::atomic<uint64_t> received_background_count = 0;
std::atomic<uint64_t> answered_background_count = 0;

void clear_request(Worker& worker) {
  MutexLock lock(worker.mutex);
  worker.is_reading = false;
  worker.writeback_node_id = 0;
  if (std::exchange(worker.has_background_request, false)) ++answered_background_count;
}

// A thread may exit after any request.
struct Registration {
  Registration() {
    MutexLock lock(workers_mutex);
    workers.insert(worker);
  }
  ~Registration() {
    clear_request(*worker);
    MutexLock lock(workers_mutex);
    workers.erase(worker);
  }
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;

  const std::shared_ptr<Worker> worker = std::make_shared<Worker>();
};

Worker& get_worker() {
  thread_local const Registration registration;
  return *registration.worker;
}

// Whether the worker's read number `read_count` may have taken a writeback of `node_id` that is not answered yet.
bool may_have_writeback(Worker& worker, uint64_t read_count, vfs::KernelInodeId node_id) {
  MutexLock lock(worker.mutex);
  if (worker.read_count != read_count) return false;
  if (!worker.is_reading) return vfs::remove_generation(worker.writeback_node_id) == node_id;
  // RequestGate's handler of this signal ends a read that has taken no request.
  worker.has_signal = true;
  syscall(SYS_tgkill, getpid(), worker.thread_id, SIGRTMIN);
  return true;
}

void wait_for_received_writebacks(vfs::KernelInodeId node_id, const CallContext& context) {
  std::map<std::shared_ptr<Worker>, uint64_t> read_counts;
  {
    MutexLock lock(workers_mutex);
    for (const std::shared_ptr<Worker>& worker : workers) {
      MutexLock worker_lock(worker->mutex);
      read_counts[worker] = worker->read_count;
    }
  }
  while (!context.is_expired()) {
    std::erase_if(read_counts,
                  [&](const auto& entry) { return !may_have_writeback(*entry.first, entry.second, node_id); });
    if (read_counts.empty()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void begin_device_read() {
  Worker& worker = get_worker();
  clear_request(worker);
  MutexLock lock(worker.mutex);
  ++worker.read_count;
  worker.is_reading = true;
}

void end_device_read(ByteSpan request) {
  const fuse_in_header header = decode_header(request);
  const bool is_writeback =
      header.opcode == FUSE_WRITE && (decode_argument<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0;
  Worker& worker = get_worker();
  MutexLock lock(worker.mutex);
  worker.is_reading = false;
  worker.writeback_node_id = is_writeback ? header.nodeid : 0;
  worker.has_background_request = is_writeback || header.opcode == FUSE_READ || header.opcode == FUSE_RELEASE;
  if (worker.has_background_request) ++received_background_count;
  // The return from any system call delivers the signal, which must not interrupt a call of the request's handler.
  if (std::exchange(worker.has_signal, false)) syscall(SYS_gettid);
}

void end_device_request() { clear_request(get_worker()); }

// The kernel delivers requests in order, so each queued writeback has been read once a later request is answered. But
// it holds background requests back while it has kMaxBackgroundCount unanswered ones.
Status wait_for_queued_writebacks(vfs::KernelInodeId node_id, const std::function<Status()>& send_request,
                                  const CallContext& context) {
  while (true) {
    const uint64_t answered_count = answered_background_count;
    TRY(send_request());
    wait_for_received_writebacks(node_id, context);
    if (context.is_expired()) return make_error(ErrorCode::kIo, "a writeback of node {} is still running", node_id);
    if (received_background_count - answered_count < kMaxBackgroundCount) return {};
  }
}

}  // namespace sparsefs::fuse
