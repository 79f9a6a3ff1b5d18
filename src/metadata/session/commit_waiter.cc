#include "metadata/session/commit_waiter.h"

#include "base/hash.h"
#include "base/metrics.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {

std::vector<etcd::Compare> make_uncontended_conditions(InodeId id, etcd::Sequence observed_revision) {
  return {etcd::require_unchanged_since(keys::format_head(id), observed_revision),
          etcd::require_no_keys(keys::format_prefix(keys::kCommitWaiters, id))};
}

std::string format_removal_waiter_prefix(InodeId id) {
  return keys::format_prefix(keys::kCommitWaiters, id) + "removal-";
}

CommitWaiter::CommitWaiter(PinRegistry& registry, InodeId id)
    : registry_(registry),
      inode_id_(id),
      prefix_(keys::format_prefix(keys::kCommitWaiters, id)),
      key_(prefix_ + generate_random_id()) {}

CommitWaiter::~CommitWaiter() {
  if (!is_deleted_) registry_.release_waiter(key_);
}

etcd::Compare CommitWaiter::require_no_older_waiter(etcd::Sequence start_revision) const {
  return {.key = prefix_,
          .comparison = etcd::Compare::Operator::kGreater,
          .revision = start_revision,
          .range_end = etcd::get_prefix_end(prefix_)};
}

Result<bool> CommitWaiter::evict_older_waiters(etcd::KeyValueStore& etcd, etcd::Sequence start_revision,
                                               const CallContext& context) const {
  static auto& evictions = get_counter("commit_waiter_evictions", "Unfinished commits of others that this host ended");
  std::vector<etcd::Operation> deletions;
  const auto check_waiter = [&](const etcd::KeyValue& key) {
    if (key.mod_revision <= start_revision) deletions.emplace_back(etcd::Delete{key.key});
    return Status();
  };
  TRY(etcd.scan(prefix_, 0, check_waiter, context));
  TRY(etcd.execute_in_batches(deletions, context));
  evictions.Increment(deletions.size());
  return !deletions.empty();
}

}  // namespace sparsefs::metadata
