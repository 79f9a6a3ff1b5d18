#include "net/event_loop.h"

// ThreadSanitizer does not support fences, and a loop with one thread needs none around its handlers.
#define BOOST_ASIO_DISABLE_FENCED_BLOCK

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "base/mutex.h"
#include "base/wait_listener.h"

namespace sparsefs::net {

namespace asio = boost::asio;

size_t count_usable_cores() {
  cpu_set_t cores;
  // The call fails only with more cores than cpu_set_t holds.
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return CPU_SETSIZE;
  return CPU_COUNT(&cores);
}

size_t get_io_thread_count() {
  constexpr size_t kMaxThreadCount = 16;
  return std::min(count_usable_cores(), kMaxThreadCount);
}

struct EventLoop::State {
  std::string thread_name;
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  // Opens the epoll descriptors now, so that constructing a Waiter cannot fail at the descriptor limit.
  asio::steady_timer reactor_initializer{context};
  Mutex mutex;
  bool is_stopped GUARDED_BY(mutex) = false;
  std::jthread thread GUARDED_BY(mutex);
};

EventLoop::EventLoop(std::unique_ptr<State> state) : state_(std::move(state)) {}

EventLoop::~EventLoop() {
  stop([] {});
}

Result<std::shared_ptr<EventLoop>> EventLoop::create(std::string thread_name) {
  try {
    auto state = std::make_unique<State>(std::move(thread_name));
    {
      // Started now, because post() could not report that the system refuses the thread.
      const MutexLock lock(state->mutex);
      state->thread = std::jthread([state = state.get()] {
        pthread_setname_np(pthread_self(), state->thread_name.c_str());
        state->context.run();
      });
    }
    return std::shared_ptr<EventLoop>(new EventLoop(std::move(state)));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot start the thread of an event loop: {}", error.code().message());
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot create an event loop: {}", error.code().message());
  }
}

Result<std::shared_ptr<EventLoop>> EventLoop::create_without_thread() {
  try {
    return std::shared_ptr<EventLoop>(new EventLoop(std::make_unique<State>()));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot create an event loop: {}", error.code().message());
  }
}

void EventLoop::run_events(Deadline deadline) {
  if (state_->context.poll() > 0 || deadline <= SteadyClock::now()) return;
  report_blocking_wait();
  state_->context.run_one_until(deadline);
  state_->context.poll();
}

bool EventLoop::post(std::move_only_function<void()> task) {
  const MutexLock lock(state_->mutex);
  if (state_->is_stopped) return false;
  asio::post(state_->context, std::move(task));
  return true;
}

void EventLoop::stop(std::move_only_function<void()> final_task) {
  std::jthread thread;
  {
    const MutexLock lock(state_->mutex);
    if (std::exchange(state_->is_stopped, true)) return;
    thread = std::move(state_->thread);
  }
  asio::post(state_->context, std::move(final_task));
  state_->work.reset();
}

struct Waiter::State : std::enable_shared_from_this<State> {
  explicit State(asio::io_context& context) : socket(context), timer(context) {}

  void complete(bool is_ready) {
    ++generation;
    std::exchange(callback, nullptr)(is_ready);
  }

  // Leaves a timer with an earlier expiry running, which saves a system call per wait.
  void arm_timer() {
    if (is_timer_armed && timer.expiry() <= deadline) return;
    is_timer_armed = true;
    timer.expires_at(deadline);
    timer.async_wait([self = shared_from_this()](boost::system::error_code error) {
      if (error) return;
      self->is_timer_armed = false;
      if (!self->callback) return;
      SteadyClock::now() >= self->deadline ? self->complete(false) : self->arm_timer();
    });
  }

  asio::posix::stream_descriptor socket;
  asio::steady_timer timer;
  bool is_timer_armed = false;
  Deadline deadline;
  Callback callback;
  uint64_t generation = 0;  // Identifies the pending wait.
};

Waiter::Waiter(EventLoop& loop) : state_(std::make_shared<State>(loop.state_->context)) {}

Waiter::~Waiter() {
  detach_socket();
  state_->timer.cancel();
}

void Waiter::wait_until(Deadline deadline, Callback callback) {
  ++state_->generation;
  state_->deadline = deadline;
  state_->callback = std::move(callback);
  state_->arm_timer();
}

void Waiter::wait_for_socket(int descriptor, IoState need, Deadline deadline, Callback callback) {
  boost::system::error_code error;
  if (!state_->socket.is_open()) error = state_->socket.assign(descriptor, error);
  // A socket that epoll refuses is reported as an immediate timeout.
  wait_until(error ? SteadyClock::now() : deadline, std::move(callback));
  if (error) return;
  using Socket = asio::posix::stream_descriptor;
  state_->socket.async_wait(need == IoState::kNeedsRead ? Socket::wait_read : Socket::wait_write,
                            [state = state_, generation = state_->generation](boost::system::error_code) {
                              if (state->generation == generation) state->complete(true);
                            });
}

void Waiter::detach_socket() {
  ++state_->generation;
  state_->callback = nullptr;
  if (state_->socket.is_open()) state_->socket.release();
}

}  // namespace sparsefs::net
