#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "net/socket.h"

namespace sparsefs::net {

size_t count_usable_cores();
// The number of I/O threads of one client or server: one per usable core, at most 16.
size_t get_io_thread_count();

// Runs tasks and readiness callbacks on one thread.
class EventLoop {
 public:
  static Result<std::shared_ptr<EventLoop>> create(std::string thread_name);
  // Creates a loop with no thread. Its tasks and callbacks run in run_events(), on one thread at a time.
  static Result<std::shared_ptr<EventLoop>> create_without_thread();
  ~EventLoop();

  // Waits until `deadline` for the first event, and runs all that are ready. Only for a loop with no thread.
  void run_events(Deadline deadline);
  // Thread-safe. After stop(), destroys `task` uncalled and returns false.
  bool post(std::move_only_function<void()> task);
  // Runs the queued tasks, then `final_task`, which must destroy every Waiter of this loop, and joins the thread.
  void stop(std::move_only_function<void()> final_task);

 private:
  friend class Waiter;
  struct State;
  explicit EventLoop(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// Waits for a deadline or for a socket that it does not own. Use and destroy it only on the thread of its loop.
// A new wait replaces the pending one; a replaced or destroyed wait never calls back.
class Waiter {
 public:
  using Callback = std::move_only_function<void(bool is_ready)>;

  explicit Waiter(EventLoop& loop);
  ~Waiter();
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Level-triggered. Call detach_socket() before closing `descriptor` or waiting for another one.
  void wait_for_socket(int descriptor, IoState need, Deadline deadline, Callback callback);
  void wait_until(Deadline deadline, Callback callback);
  // Drops the pending wait and unregisters the socket, which may then move to another loop.
  void detach_socket();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sparsefs::net
