#pragma once

#include <functional>

namespace sparsefs {

// Tells the caller of a request when the request's computation on this thread ends and its wait begins, so that the
// caller can give the core to other work. A thread has at most one.
class WaitListener {
 public:
  // The first report_blocking_wait() of this thread runs `callback`.
  explicit WaitListener(std::function<void()> callback);
  ~WaitListener();
  WaitListener(const WaitListener&) = delete;
  WaitListener& operator=(const WaitListener&) = delete;

  bool has_waited() const { return !callback_; }

 private:
  friend void report_blocking_wait();

  mutable std::function<void()> callback_;
};

// Call it before a wait for another machine, with no lock held.
void report_blocking_wait();

}  // namespace sparsefs
