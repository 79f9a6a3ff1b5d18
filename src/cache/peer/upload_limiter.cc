#include "cache/peer/upload_limiter.h"

#include <algorithm>
#include <utility>

namespace sparsefs::cache {

bool UploadLimiter::acquire_slot(const std::string& requester, uint64_t byte_count, Deadline deadline) {
  MutexLock lock(mutex_);
  const auto waiter = waiters_.emplace(waiters_.end(), requester);
  bool is_granted = false;
  while (true) {
    const bool is_next = find_next_waiter() == &*waiter;
    const Deadline now = SteadyClock::now();
    is_granted = is_next && now >= next_start_time_;
    if (is_granted || now >= deadline) break;
    waiter->is_next.wait_until(mutex_, is_next ? std::min(next_start_time_, deadline) : deadline);
  }
  if (is_granted) {
    slot_owners_.push_back(requester);
    if (bytes_per_second_ != 0) {
      next_start_time_ = SteadyClock::now() + std::chrono::nanoseconds(byte_count * std::nano::den / bytes_per_second_);
    }
  }
  waiters_.erase(waiter);
  notify_next_waiter();
  return is_granted;
}

void UploadLimiter::release_slot(const std::string& requester) {
  MutexLock lock(mutex_);
  slot_owners_.erase(std::ranges::find(slot_owners_, requester));
  notify_next_waiter();
}

size_t UploadLimiter::count_uploads() {
  MutexLock lock(mutex_);
  return slot_owners_.size() + waiters_.size();
}

UploadLimiter::Waiter* UploadLimiter::find_next_waiter() {
  if (slot_owners_.size() >= kSlotCount) return nullptr;
  for (Waiter& waiter : waiters_) {
    if (std::cmp_less(std::ranges::count(slot_owners_, waiter.requester), kSlotCount / 2)) return &waiter;
  }
  return nullptr;
}

void UploadLimiter::notify_next_waiter() {
  if (Waiter* waiter = find_next_waiter()) waiter->is_next.notify_one();
}

}  // namespace sparsefs::cache
