#include "vfs/names/name_locks.h"

#include <set>

namespace sparsefs::vfs {

Result<std::unique_lock<std::timed_mutex>> lock_unless_expired(std::timed_mutex& mutex, const CallContext& context) {
  constexpr Duration kPollInterval{100};
  std::unique_lock lock(mutex, std::defer_lock);
  // ThreadSanitizer does not intercept the wait on a steady clock.
  while (!lock.try_lock_until(std::chrono::system_clock::now() + kPollInterval)) {
    if (context.is_expired())
      return make_error(ErrorCode::kUnavailable, "timeout behind another call on the same file");
  }
  return lock;
}

NameLocks::Change::~Change() {
  for (Stripe* stripe : stripes_) {
    ++stripe->version;
    stripe->mutex.unlock();
  }
}

Result<NameLocks::Change> NameLocks::begin_change(std::initializer_list<metadata::EntryName> names,
                                                  const CallContext& context) {
  std::set<Stripe*> stripes;  // In address order, which is the lock order.
  for (const metadata::EntryName& name : names) stripes.insert(&get_stripe(name));
  Change change;
  for (Stripe* stripe : stripes) {
    TRY(lock_unless_expired(stripe->mutex, context)).release();
    ++stripe->version;
    change.stripes_.push_back(stripe);
  }
  return change;
}

}  // namespace sparsefs::vfs
