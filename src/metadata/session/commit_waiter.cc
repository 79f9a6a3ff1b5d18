#include "metadata/session/commit_waiter.h"

#include "base/hash.h"
#include "base/metrics.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// Sorts after the keys of removals and of earlier releases. A waiter with a later key was written after `revision`.
std::string format_ordered_key(const std::string& prefix, etcd::Sequence revision) {
  return std::format("{}~{:016x}", prefix, revision);
}

}  // namespace

std::vector<etcd::Compare> make_uncontended_conditions(InodeId id, etcd::Sequence observed_revision) {
  return {etcd::require_unchanged_since(keys::format_head(id), observed_revision),
          etcd::require_no_keys(keys::format_prefix(keys::kCommitWaiters, id))};
}

std::string format_removal_waiter_prefix(InodeId id) {
  return keys::format_prefix(keys::kCommitWaiters, id) + "removal-";
}

// The time only orders the waiters of one revision roughly as they will finish.
CommitWaiter::CommitWaiter(PinRegistry& registry, InodeId id, etcd::Sequence known_revision)
    : registry_(registry),
      inode_id_(id),
      prefix_(keys::format_prefix(keys::kCommitWaiters, id)),
      key_(std::format("{}-{:016x}-{}", format_ordered_key(prefix_, known_revision),
                       get_wall_time().time_since_epoch().count(), generate_random_id())) {}

CommitWaiter::~CommitWaiter() {
  if (!is_deleted_) registry_.release_waiter(key_);
}

// etcd loads every key of the range while it applies nothing else, so the range leaves out the later waiters. It
// includes this one, because an empty range fails the comparison.
etcd::Compare CommitWaiter::require_no_older_waiter(etcd::Sequence start_revision) const {
  return {.key = prefix_,
          .comparison = etcd::Compare::Operator::kGreater,
          .revision = start_revision,
          .range_end = std::max(format_ordered_key(prefix_, start_revision), key_ + '\0')};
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
