#pragma once

#include <functional>
#include <utility>

namespace sparsefs::vfs {

// Held from the last check of a change's handle until the change has been applied. Without this, the changes before it
// could be discarded in between, and it would land on the clean file.
class [[nodiscard]] RunningChange {
 public:
  explicit RunningChange(std::function<void()> on_end) : on_end_(std::move(on_end)) {}
  RunningChange(RunningChange&& other) noexcept : on_end_(std::exchange(other.on_end_, nullptr)) {}
  ~RunningChange() {
    if (on_end_) on_end_();
  }

 private:
  std::function<void()> on_end_;
};

}  // namespace sparsefs::vfs
