#pragma once

#include <functional>
#include <memory>

#include "base/mutex.h"
#include "store_server/admission_policy.h"

namespace sparsefs::store_server {

// Releases an admitted request's memory when the last copy is destroyed.
using AdmissionPermit = std::shared_ptr<void>;

// Calls back each request when an AdmissionPolicy has decided on it. Create it with std::make_shared. Thread-safe.
class AdmissionQueue : public std::enable_shared_from_this<AdmissionQueue> {
 public:
  // Gets a null permit if the request is rejected. It must not block.
  using Callback = std::move_only_function<void(AdmissionPermit)>;

  AdmissionQueue(const Clock& clock, const AdmissionLimits& limits) : policy_(clock, limits) {}

  void enqueue(AdmissionRequest request, Callback callback) EXCLUDES(mutex_);
  void close() EXCLUDES(mutex_);
  size_t count_running() const EXCLUDES(mutex_);
  size_t count_queued() const EXCLUDES(mutex_);

 private:
  void finish_request(AdmissionPolicy::RequestId id) EXCLUDES(mutex_);
  void run_callbacks() EXCLUDES(mutex_);

  mutable Mutex mutex_;
  AdmissionPolicy policy_ GUARDED_BY(mutex_);
  std::map<AdmissionPolicy::RequestId, Callback> callbacks_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
