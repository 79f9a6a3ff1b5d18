#include "store_server/admission_queue.h"

#include <utility>

namespace sparsefs::store_server {
namespace {

constexpr std::array<uint64_t, 4> kCostFactors = {1, 2, 8, 16};  // By priority: the inverse of the weight.
constexpr uint64_t kMinRequestSize = 64 * kKiB;
// A paused client holds its admitted requests until they time out, so one client gets only part of the memory.
constexpr uint64_t kClientShareDivisor = 3;
constexpr uint64_t kMinAdaptiveLimit = 12 * kMiB;
constexpr Duration kServiceTimeTarget = std::chrono::seconds(1);

}  // namespace

AdmissionQueue::AdmissionQueue(uint64_t memory_limit, size_t max_queue_length, bool is_adaptive)
    : min_limit_(is_adaptive ? std::min(memory_limit, kMinAdaptiveLimit) : memory_limit),
      max_limit_(memory_limit),
      max_queue_length_(max_queue_length),
      memory_limit_(min_limit_) {}

void AdmissionQueue::enqueue(AdmissionRequest request, Callback callback) {
  request.size = std::max(request.size, kMinRequestSize);
  {
    MutexLock lock(mutex_);
    Client& client = clients_[request.client_id];
    ++client.request_count;
    const auto priority = std::to_underlying(request.priority);
    uint64_t& tag = client.last_finish_tags.at(priority);
    tag = std::max(tag, virtual_time_) + request.size / kKiB * kCostFactors.at(priority);
    waiters_.emplace(tag, Waiter{std::move(request), std::move(callback)});
  }
  dispatch();
}

void AdmissionQueue::close() {
  {
    MutexLock lock(mutex_);
    is_closed_ = true;
  }
  dispatch();
}

std::optional<AdmissionQueue::Decision> AdmissionQueue::decide_next() {
  const auto reject = [this](auto position) REQUIRES(mutex_) {
    forget_request(position->second.request.client_id);
    return Decision{std::move(waiters_.extract(position).mapped()), false};
  };
  // The last waiter belongs to the flow that is furthest beyond its share.
  if (waiters_.size() > (is_closed_ ? 0 : max_queue_length_)) return reject(std::prev(waiters_.end()));
  const SteadyClock::time_point now = SteadyClock::now();
  for (auto position = waiters_.begin(); position != waiters_.end(); ++position) {
    const AdmissionRequest& request = position->second.request;
    if (now > request.deadline) return reject(position);
    if (running_bytes_ > 0 && running_bytes_ + request.size > memory_limit_) break;
    Client& client = clients_[request.client_id];
    if (client.running_bytes >= memory_limit_ / kClientShareDivisor) continue;
    client.running_bytes += request.size;
    running_bytes_ += request.size;
    ++running_count_;
    virtual_time_ = std::max(virtual_time_, position->first);
    return Decision{std::move(waiters_.extract(position).mapped()), true};
  }
  return std::nullopt;
}

// One thread dispatches at a time, so a callback that releases its ticket at once does not recurse.
void AdmissionQueue::dispatch() {
  MutexLock lock(mutex_);
  if (std::exchange(is_dispatching_, true)) return;
  while (std::optional<Decision> decision = decide_next()) {
    mutex_.unlock();
    Ticket ticket;
    if (decision->is_admitted) {
      ticket = Ticket(this, [self = shared_from_this(), request = decision->waiter.request, start = SteadyClock::now()](
                                void*) { self->release(request, SteadyClock::now() - start); });
    }
    decision->waiter.callback(std::move(ticket));
    decision.reset();
    mutex_.lock();
  }
  is_dispatching_ = false;
}

void AdmissionQueue::release(const AdmissionRequest& request, SteadyClock::duration service_time) {
  {
    MutexLock lock(mutex_);
    if (service_time > kServiceTimeTarget) {
      memory_limit_ -= std::min(request.size / 2, memory_limit_ - min_limit_);
    } else if (!waiters_.empty() && service_time < kServiceTimeTarget / 2) {
      memory_limit_ = std::min(max_limit_, memory_limit_ + request.size);
    }
    clients_[request.client_id].running_bytes -= request.size;
    running_bytes_ -= request.size;
    --running_count_;
    forget_request(request.client_id);
  }
  dispatch();
}

void AdmissionQueue::forget_request(const std::string& client_id) {
  const auto client = clients_.find(client_id);
  if (--client->second.request_count == 0) clients_.erase(client);
}

size_t AdmissionQueue::count_running() const {
  MutexLock lock(mutex_);
  return running_count_;
}

size_t AdmissionQueue::count_queued() const {
  MutexLock lock(mutex_);
  return waiters_.size();
}

}  // namespace sparsefs::store_server
