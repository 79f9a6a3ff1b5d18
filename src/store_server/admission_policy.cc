#include "store_server/admission_policy.h"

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

AdmissionPolicy::AdmissionPolicy(const Clock& clock, const AdmissionLimits& limits)
    : clock_(clock),
      min_limit_(limits.is_adaptive ? std::min(limits.memory_bytes, kMinAdaptiveLimit) : limits.memory_bytes),
      max_limit_(limits.memory_bytes),
      max_queue_length_(limits.queue_length),
      memory_limit_(min_limit_) {}

AdmissionPolicy::RequestId AdmissionPolicy::add_request(AdmissionRequest request) {
  request.size = std::max(request.size, kMinRequestSize);
  Client& client = clients_[request.client_id];
  ++client.request_count;
  const auto priority = std::to_underlying(request.priority);
  uint64_t& tag = client.last_finish_tags.at(priority);
  tag = std::max(tag, virtual_time_) + request.size / kKiB * kCostFactors.at(priority);
  waiting_.emplace(tag, Entry{++last_id_, std::move(request)});
  return last_id_;
}

std::optional<AdmissionPolicy::Decision> AdmissionPolicy::decide_next() {
  const auto reject_request = [this](auto position) {
    untrack_request(position->second.request.client_id);
    return Decision{waiting_.extract(position).mapped().id, false};
  };
  // The last waiter belongs to the flow that is furthest beyond its share.
  if (waiting_.size() > max_queue_length_) return reject_request(std::prev(waiting_.end()));
  const SteadyClock::time_point now = clock_.now();
  for (auto position = waiting_.begin(); position != waiting_.end(); ++position) {
    const AdmissionRequest& request = position->second.request;
    if (now > request.deadline) return reject_request(position);
    if (running_bytes_ > 0 && running_bytes_ + request.size > memory_limit_) break;
    Client& client = clients_[request.client_id];
    if (client.running_bytes >= memory_limit_ / kClientShareDivisor) continue;
    client.running_bytes += request.size;
    running_bytes_ += request.size;
    virtual_time_ = std::max(virtual_time_, position->first);
    position->second.admission_time = now;
    const RequestId id = position->second.id;
    running_.emplace(id, std::move(waiting_.extract(position).mapped()));
    return Decision{id, true};
  }
  return std::nullopt;
}

void AdmissionPolicy::finish_request(RequestId id) {
  const Entry entry = std::move(running_.extract(id).mapped());
  const AdmissionRequest& request = entry.request;
  const SteadyClock::duration service_time = clock_.now() - entry.admission_time;
  if (service_time > kServiceTimeTarget) {
    memory_limit_ -= std::min(request.size / 2, memory_limit_ - min_limit_);
  } else if (!waiting_.empty() && service_time < kServiceTimeTarget / 2) {
    memory_limit_ = std::min(max_limit_, memory_limit_ + request.size);
  }
  clients_[request.client_id].running_bytes -= request.size;
  running_bytes_ -= request.size;
  untrack_request(request.client_id);
}

void AdmissionPolicy::untrack_request(const std::string& client_id) {
  const auto client = clients_.find(client_id);
  if (--client->second.request_count == 0) clients_.erase(client);
}

}  // namespace sparsefs::store_server
