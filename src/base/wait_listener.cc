#include "base/wait_listener.h"

#include <utility>

#include "base/result.h"

namespace sparsefs {
namespace {

thread_local WaitListener* current_listener = nullptr;

}  // namespace

WaitListener::WaitListener(std::function<void()> callback) : callback_(std::move(callback)) {
  CHECK(callback_ && current_listener == nullptr);
  current_listener = this;
}

WaitListener::~WaitListener() { current_listener = nullptr; }

void report_blocking_wait() {
  if (current_listener != nullptr && current_listener->callback_) std::exchange(current_listener->callback_, nullptr)();
}

}  // namespace sparsefs
