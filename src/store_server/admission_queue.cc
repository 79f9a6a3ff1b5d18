#include "store_server/admission_queue.h"

#include <utility>

namespace sparsefs::store_server {

void AdmissionQueue::enqueue(AdmissionRequest request, Callback callback) {
  {
    MutexLock lock(mutex_);
    callbacks_.emplace(policy_.add_request(std::move(request)), std::move(callback));
  }
  run_callbacks();
}

void AdmissionQueue::close() {
  {
    MutexLock lock(mutex_);
    policy_.close_queue();
  }
  run_callbacks();
}

void AdmissionQueue::finish_request(AdmissionPolicy::RequestId id) {
  {
    MutexLock lock(mutex_);
    policy_.finish_request(id);
  }
  run_callbacks();
}

void AdmissionQueue::run_callbacks() {
  // A callback that releases its permit at once must not recurse: the loop that called it takes the next decision.
  thread_local const AdmissionQueue* active_queue = nullptr;
  if (active_queue == this) return;
  const AdmissionQueue* const outer_queue = std::exchange(active_queue, this);
  while (true) {
    Callback callback;
    AdmissionPermit permit;
    {
      MutexLock lock(mutex_);
      const std::optional<AdmissionPolicy::Decision> decision = policy_.decide_next();
      if (!decision) break;
      callback = std::move(callbacks_.extract(decision->id).mapped());
      if (decision->is_admitted) {
        permit =
            AdmissionPermit(this, [self = shared_from_this(), id = decision->id](void*) { self->finish_request(id); });
      }
    }
    callback(std::move(permit));
  }
  active_queue = outer_queue;
}

size_t AdmissionQueue::count_running() const {
  MutexLock lock(mutex_);
  return policy_.count_running();
}

size_t AdmissionQueue::count_queued() const {
  MutexLock lock(mutex_);
  return policy_.count_queued();
}

}  // namespace sparsefs::store_server
