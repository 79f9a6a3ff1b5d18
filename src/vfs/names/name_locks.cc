#include "vfs/names/name_locks.h"

#include <set>

namespace sparsefs::vfs {

NameLocks::Change::~Change() {
  for (const auto& [stripe, ownership] : stripes_) ++stripe->version;
}

Result<NameLocks::Change> NameLocks::begin_change(std::initializer_list<metadata::EntryName> names,
                                                  const CallContext& context) {
  std::set<Stripe*> stripes;  // In address order, which is the lock order.
  for (const metadata::EntryName& name : names) stripes.insert(&get_stripe(name));
  Change change;
  for (Stripe* stripe : stripes) {
    change.stripes_.emplace_back(stripe, TRY(stripe->mutex.lock(context)));
    ++stripe->version;
  }
  return change;
}

}  // namespace sparsefs::vfs
