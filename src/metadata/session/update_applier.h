#pragma once

#include "base/mutex.h"
#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

struct Update {
  std::vector<etcd::Compare> conditions;
  std::vector<etcd::Operation> writes;
  std::optional<etcd::Get> final_read;  // Runs after `writes`, in their transaction.
  bool is_removal = false;              // See etcd::Transaction::is_removal.
};

struct AppliedUpdate {
  etcd::Sequence sequence = 0;
  std::vector<etcd::KeyValue> final_keys;  // The result of Update::final_read. Empty if the reply was lost.
};

// Applies updates at most once and learns their outcome, whatever their conditions, under lost replies and delayed
// duplicates. Each update takes a request slot, a key that only this object writes: it is conditional on the slot's
// mod_revision, and writes the slot. Thread-safe.
class UpdateApplier {
 public:
  explicit UpdateApplier(etcd::KeyValueStore& etcd) : etcd_(etcd) {}

  // Succeeds only once the metadata log has the update. Returns nothing if a condition failed; no copy of it can apply
  // after that.
  Result<std::optional<AppliedUpdate>> apply(Update update, const CallContext& context) EXCLUDES(mutex_);

 private:
  struct Slot {
    std::string key;
    etcd::Sequence revision = 0;      // 0 if the key is yet to be created.
    bool has_pending_update = false;  // The last update in this slot may still apply.
  };

  Slot take_slot() EXCLUDES(mutex_);
  Result<std::optional<AppliedUpdate>> apply_in_slot(Slot& slot, Update update, const CallContext& context);
  // Writes the slot unless an update already has. Returns that update's sequence. `transaction` has no operations, and
  // only says how to confirm that update.
  Result<std::optional<etcd::Sequence>> resolve_pending_update(Slot& slot, etcd::Transaction transaction,
                                                               const CallContext& context);

  etcd::KeyValueStore& etcd_;
  Mutex mutex_;
  std::vector<Slot> idle_slots_ GUARDED_BY(mutex_);  // Bounded by the peak number of concurrent calls.
};

}  // namespace sparsefs::metadata
