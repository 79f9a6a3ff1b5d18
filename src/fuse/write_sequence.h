#pragma once

#include <cstdint>

#include "base/units.h"

namespace sparsefs::fuse {

// Recognizes that the mount's requests are writes which follow each other promptly, with one in flight at a time.
// No I/O, clock or lock.
class WriteSequence {
 public:
  static constexpr uint64_t kMinLength = 4;
  // From the arrival of one write to that of the next.
  static constexpr std::chrono::microseconds kMaxInterval{2000};

  // `is_only_request` says that no other request is queued, and no other write unanswered.
  void record_write(SteadyClock::time_point now, bool is_only_request) {
    if (now >= deadline_) length_ = 0;
    length_ = is_only_request ? length_ + 1 : 0;
    deadline_ = now + kMaxInterval;
  }
  void record_other_request() { length_ = 0; }

  bool is_empty() const { return length_ == 0; }
  bool is_active(SteadyClock::time_point now) const { return length_ >= kMinLength && now < deadline_; }

 private:
  uint64_t length_ = 0;
  Deadline deadline_;
};

}  // namespace sparsefs::fuse
