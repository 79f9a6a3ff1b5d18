#include "fuse/worker_pool.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/address_space.h"
#include "base/call_context.h"
#include "base/thread_start.h"
#include "fuse/raw_request.h"
#include "fuse/write_receiver.h"

namespace sparsefs::fuse {
namespace {

constexpr const char* kThreadName = "fuse_worker";
constexpr size_t kMaxReaderCount = 128;
constexpr size_t kMaxReaderCountNearTaskLimit = 2;
constexpr Duration kStartRetryInterval{10};
constexpr Duration kTimerInterval{100};
// The fractions of RLIMIT_AS that new threads and queued writes leave free for the running requests. A queued write
// takes at most half as much as one with a thread (journal/bugs/blocked-writers-abort-mount.md).
constexpr uint64_t kThreadReserveDivisor = 4;
constexpr uint64_t kQueueReserveDivisor = 8;
constexpr size_t kMinThreadCountAtAddressSpaceLimit = 64;
constexpr uint64_t kMaxSpilledBytesInHandover = 8 * kMiB;

// The handler of a stop signal must not interrupt the system calls of a request.
void block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void refuse_write(int descriptor, const fuse_in_header& header) {
  static std::atomic<Deadline> next_log_time;
  if (SteadyClock::now() >= next_log_time.load()) {
    next_log_time = make_deadline(std::chrono::seconds(10));
    spdlog::error(
        "failing writes with ENOMEM, because blocked calls fill the address space: raise RLIMIT_AS "
        "(LimitAS or `ulimit -v`)");
  }
  send_error_reply(descriptor, header, ENOMEM);
}

}  // namespace

thread_local WorkerPool::Worker WorkerPool::worker_;

WorkerPool::WorkerPool(RequestHeaderTable& headers, std::function<bool(pid_t)> is_helper_thread, Duration queue_timeout)
    : headers_(headers),
      is_helper_thread_(std::move(is_helper_thread)),
      queue_timeout_(queue_timeout),
      timer_thread_(std::bind_front(&WorkerPool::run_timer, this)) {
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < required_thread_count_; ++index) add_thread();
}

WorkerPool::~WorkerPool() {
  stop_serving([] {});
}

void WorkerPool::start_serving(int descriptor, ServeFunction serve_request) {
  const MutexLock lock(mutex_);
  descriptor_ = descriptor;
  serve_request_ = std::move(serve_request);
  is_paused_ = false;
  add_reader();
}

void WorkerPool::stop_serving(const std::function<void()>& interrupt_reads) {
  timer_thread_ = {};
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  unparked_.notify_all();
  while (thread_count_ > 0) {
    mutex_.unlock();
    interrupt_reads();
    mutex_.lock();
    thread_exited_.wait_until(mutex_, make_deadline(kStartRetryInterval));
  }
  if (const auto last_thread = std::exchange(exited_thread_, std::nullopt)) pthread_join(*last_thread, nullptr);
}

ssize_t WorkerPool::take_request(MutableByteSpan buffer) {
  auto length = static_cast<ssize_t>(queued_count_ > 0 ? dequeue_request(buffer) : 0);
  bool is_admitted = true;
  if (length == 0) {
    length = receive_request(descriptor_, buffer.data(), buffer.size(), *worker_.header);
    if (length <= 0) return length;
    const ByteSpan payload = peek_write_payload();
    is_admitted = admit_request(buffer.first(length - payload.size()), payload);
  }
  if (is_admitted && !interrupt_queued_wait(buffer.first(length))) return length;
  errno = EINTR;
  return -1;
}

void WorkerPool::begin_blocking_forget() {
  const MutexLock lock(mutex_);
  if (worker_.running_class == nullptr) try_start_request(get_class(RequestClass::kIndependent));
}

Result<std::vector<std::string>> WorkerPool::list_queued_requests() {
  std::vector<std::string> requests;
  uint64_t spilled_bytes = 0;
  const MutexLock lock(mutex_);
  for (const ClassState& state : classes_) {
    for (const QueuedRequest& request : state.queue) {
      std::string& bytes = requests.emplace_back(request.bytes);
      if (!bytes.empty()) continue;
      spilled_bytes += request.spilled_range.length;
      if (spilled_bytes > kMaxSpilledBytesInHandover) {
        return make_error(ErrorCode::kUnavailable, "its queued writes exceed what RLIMIT_AS leaves free: retry later");
      }
      bytes.resize(request.spilled_range.length);
      spill_file_.read_bytes(request.spilled_range, bytes.data());
    }
  }
  return requests;
}

void WorkerPool::add_inherited_requests(std::vector<std::string> requests) {
  const MutexLock lock(mutex_);
  for (std::string& request : requests) {
    ClassState& state = get_class(get_request_class(as_byte_span(request)));
    enqueue_request(state, std::move(request));
  }
}

void WorkerPool::set_paused(bool is_paused) {
  const MutexLock lock(mutex_);
  is_paused_ = is_paused;
}

void WorkerPool::run_worker() {
  // The kernel refuses a buffer that has no room for the largest write and its headers.
  constexpr size_t kBufferSize = kMaxWriteSize + 4 * kKiB;
  pthread_setname_np(pthread_self(), kThreadName);
  block_stop_signals();
  const auto buffer = std::make_unique_for_overwrite<std::array<uint8_t, kBufferSize>>();
  worker_.header = headers_.allocate_slot();
  std::optional<pthread_t> previous_thread;
  {
    const MutexLock lock(mutex_);
    while (wakeup_count_ == 0 && !is_stopping_) unparked_.wait(mutex_);
    if (!is_stopping_) --wakeup_count_;
    for (bool is_needed = true; is_needed && !is_stopping_;) {
      mutex_.unlock();
      const bool is_connected = serve_request_(*buffer);
      // After a crash, the helper takes each WRITE in the table for lost.
      if (worker_.header->opcode == FUSE_WRITE) *worker_.header = {};
      mutex_.lock();
      is_stopping_ |= !is_connected;
      is_needed = finish_request();
    }
    worker_.header.reset();
    --thread_count_;
    previous_thread = std::exchange(exited_thread_, pthread_self());
    thread_exited_.notify_all();
  }
  if (previous_thread) pthread_join(*previous_thread, nullptr);
}

// Queued requests must also proceed if the limit rises while every running one waits.
void WorkerPool::run_timer(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kTimerInterval, stop_token)) {
    if (queued_count_ == 0) continue;
    const MutexLock lock(mutex_);
    if (is_paused_) continue;
    if (add_thread()) add_reader();
    for (size_t index = 0; index < kRequestClassCount; ++index) {
      refuse_expired_requests(static_cast<RequestClass>(index));
    }
  }
}

bool WorkerPool::finish_request() {
  ClassState* const state = std::exchange(worker_.running_class, nullptr);
  if (state == nullptr) return true;
  --state->running_count;
  if (is_reserved_thread_busy(*state)) --required_thread_count_;
  const bool is_surplus = queued_count_ == 0 && thread_count_ > required_thread_count_ &&
                          reader_count_ >= (is_near_task_limit() ? kMaxReaderCountNearTaskLimit : kMaxReaderCount);
  if (!is_surplus) ++reader_count_;
  return !is_surplus;
}

bool WorkerPool::add_thread() {
  const auto run_thread = [](void* pool) -> void* {
    static_cast<WorkerPool*>(pool)->run_worker();
    return nullptr;
  };
  if (is_stopping_ || has_thread_start_failed(kStartRetryInterval)) return false;
  if (thread_count_ >= kMinThreadCountAtAddressSpaceLimit && is_address_space_low(kThreadReserveDivisor)) return false;
  if (!try_start_thread(kThreadName, run_thread, this)) return false;
  ++thread_count_;
  ++parked_count_;
  return true;
}

void WorkerPool::add_reader() {
  if (parked_count_ == 0 && !add_thread()) return;
  --parked_count_;
  ++reader_count_;
  ++wakeup_count_;
  unparked_.notify_one();
}

// An independent request may borrow any thread, because it returns that without the help of another.
bool WorkerPool::is_reserved_thread_busy(const ClassState& state) {
  return state.running_count > 0 && &state != &get_class(RequestClass::kIndependent);
}

bool WorkerPool::try_start_request(ClassState& state) {
  if (is_reserved_thread_busy(state)) {
    if (thread_count_ <= required_thread_count_ && !add_thread()) return false;
    ++required_thread_count_;
  }
  ++state.running_count;
  worker_.running_class = &state;
  if (--reader_count_ == 0) add_reader();
  return true;
}

size_t WorkerPool::dequeue_request(MutableByteSpan buffer) {
  const MutexLock lock(mutex_);
  // The oldest request of a class whose reserved thread is free, or else the oldest of all.
  ClassState* selected = nullptr;
  std::pair<bool, SteadyClock::time_point> selected_key;
  for (ClassState& state : classes_) {
    if (state.queue.empty()) continue;
    const std::pair key{is_reserved_thread_busy(state), state.queue.front().queue_time};
    if (selected != nullptr && selected_key <= key) continue;
    selected = &state;
    selected_key = key;
  }
  if (selected == nullptr || !try_start_request(*selected)) return 0;
  const QueuedRequest request = std::move(selected->queue.front());
  selected->queue.pop_front();
  selected->last_dequeue_time = SteadyClock::now();
  // A thread that is in read() would not notice the rest of the queue.
  if (--queued_count_ > 0) add_reader();
  *worker_.header = *request.header;
  const size_t length = request.bytes.size() + request.spilled_range.length;
  CHECK(length <= buffer.size());
  std::ranges::copy(as_byte_span(request.bytes), buffer.begin());
  if (request.bytes.empty()) {
    spill_file_.read_bytes(request.spilled_range, buffer.data());
    spill_file_.release_range(request.spilled_range);
  }
  take_write_payload();  // That of the thread's previous request, if no handler took it.
  return length;
}

bool WorkerPool::admit_request(ByteSpan request, ByteSpan payload) {
  const fuse_in_header header = decode_header(request);
  // These come in bursts and take no time, so their thread still counts as a reader.
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) return true;
  const RequestClass request_class = get_request_class(request);
  const MutexLock lock(mutex_);
  ClassState* state = &get_class(request_class);
  if (state->queue.empty() && try_start_request(*state)) return true;
  if (is_helper_thread_(static_cast<pid_t>(header.pid))) {
    state = &get_class(RequestClass::kHelper);
    if (state->queue.empty() && try_start_request(*state)) return true;
  }
  if (state != &get_class(RequestClass::kWrite) || !is_address_space_low(kQueueReserveDivisor)) {
    enqueue_request(*state, copy_request(request, payload));
  } else if (const Result<ByteRange> range = spill_file_.append_bytes({request, payload})) {
    enqueue_request(*state, {}, *range);
  } else {
    refuse_write(descriptor_, header);
  }
  return false;
}

void WorkerPool::enqueue_request(ClassState& state, std::string bytes, ByteRange spilled_range) {
  RequestHeaderTable::Slot header = headers_.allocate_slot();
  if (bytes.empty()) {
    spill_file_.read_bytes({spilled_range.offset, sizeof *header}, &*header);
  } else {
    *header = decode_header(as_byte_span(bytes));
  }
  state.queue.push_back({std::move(bytes), SteadyClock::now(), std::move(header), spilled_range});
  ++queued_count_;
}

bool WorkerPool::interrupt_queued_wait(ByteSpan request) {
  if (decode_header(request).opcode != FUSE_INTERRUPT) return false;
  const MutexLock lock(mutex_);
  std::deque<QueuedRequest>& queue = get_class(RequestClass::kLockWait).queue;
  const auto found = std::ranges::find(queue, decode_argument<fuse_interrupt_in>(request).unique,
                                       [](const QueuedRequest& queued) { return queued.header->unique; });
  if (found == queue.end()) return false;
  send_error_reply(descriptor_, *found->header, EINTR);
  queue.erase(found);
  --queued_count_;
  return true;
}

void WorkerPool::refuse_expired_requests(RequestClass request_class) {
  ClassState& state = get_class(request_class);
  const int error_number = get_refusal_error_number(request_class);
  const SteadyClock::time_point expiry_time = SteadyClock::now() - queue_timeout_;
  if (error_number == 0 || state.last_dequeue_time > expiry_time) return;
  size_t refused_count = 0;
  for (; !state.queue.empty() && state.queue.front().queue_time <= expiry_time; ++refused_count) {
    send_error_reply(descriptor_, *state.queue.front().header, error_number);
    state.queue.pop_front();
  }
  if (refused_count == 0) return;
  queued_count_ -= refused_count;
  spdlog::error("failing {} calls that got no thread within mount.io_timeout: {}", refused_count,
                make_task_limit_error().message);
}

}  // namespace sparsefs::fuse
