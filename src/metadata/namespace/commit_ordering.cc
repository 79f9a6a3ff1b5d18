#include "metadata/namespace/commit_ordering.h"

#include "base/hash.h"
#include "metadata/keys.h"
#include "metadata/session/commit_waiter.h"

namespace sparsefs::metadata {

Result<std::optional<AppliedUpdate>> apply_before_later_commits(etcd::KeyValueStore& etcd, UpdateApplier& applier,
                                                                Update update, const OrderedFiles& files,
                                                                bool uses_waiters, const CallContext& context) {
  if (!uses_waiters || files.ids.empty()) {
    for (const InodeId id : files.ids) {
      update.conditions.push_back(etcd::require_unchanged_since(keys::format_head(id), files.revision));
    }
    return applier.apply(std::move(update), context);
  }
  std::vector<std::string> waiter_keys;
  // With the update's conditions, no waiter outlives its file.
  etcd::Transaction creation{update.conditions};
  for (const InodeId id : files.ids) {
    waiter_keys.push_back(format_removal_waiter_prefix(id) + generate_random_id());
    creation.on_success.emplace_back(etcd::Put{waiter_keys.back()});
  }
  const auto created = TRY(etcd.execute(creation, context));
  etcd::Transaction deletion;
  for (const std::string& key : waiter_keys) {
    update.conditions.push_back(etcd::require_mod_revision(key, created.revision));
    update.writes.emplace_back(etcd::Delete{key});
    deletion.on_success.emplace_back(etcd::Delete{key});
  }
  std::optional<AppliedUpdate> applied;
  // If the outcome is unknown the waiters stay, and the next commit cancels the update by evicting them.
  if (created.succeeded) applied = TRY(applier.apply(std::move(update), context));
  if (!applied) TRY(etcd.execute(deletion, context));
  return applied;
}

}  // namespace sparsefs::metadata
