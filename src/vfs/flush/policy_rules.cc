#include "vfs/flush/policy_rules.h"

namespace sparsefs::vfs {

bool may_hold_lmdb_data(const metadata::Policy& policy, std::string_view file_name) {
  return policy.locks == metadata::LockPolicy::kLmdb || file_name.ends_with("mdb");
}

metadata::ConflictPolicy choose_conflict_policy(const metadata::Policy& policy, metadata::ConflictPolicy previous) {
  const metadata::ConflictPolicy current = policy.conflict.value_or(metadata::ConflictPolicy::kReplace);
  return current == metadata::ConflictPolicy::kReplace ? previous : current;
}

metadata::ConflictPolicy choose_conflict_action(const ConflictFacts& facts) {
  using enum metadata::ConflictPolicy;
  if (facts.is_moved_append || (facts.policy.conflict == kAppend && facts.is_append)) return kAppend;
  // One host may then have the file open twice, with a write lock on a different range of each.
  if (facts.is_under_range_lock && has_open_visibility(facts.policy)) return kRefuse;
  // A truncation to 0 removes the other writer's bytes on a local disk too.
  if (facts.may_have_concurrent_writer && !facts.was_emptied) return kRefuse;
  if (facts.policy.conflict == kAppend && !facts.was_emptied && !facts.is_truncating_creation && !is_rewrite(facts))
    return kRefuse;
  return facts.policy.conflict == kRefuse || facts.is_in_edit ? kRefuse : kReplace;
}

bool is_rewrite(const ConflictFacts& facts) {
  return facts.policy.conflict == metadata::ConflictPolicy::kAppend && facts.has_unflushed_truncation &&
         !facts.has_appending_handle && !facts.is_append && !facts.is_moved_append;
}

bool is_later_concurrent_save(const ConflictFacts& facts) {
  return is_rewrite(facts) && !facts.was_emptied && !facts.is_truncating_creation;
}

bool must_keep_revision(const LockedHandleFacts& facts) {
  const bool follows_head = facts.has_open_visibility && facts.has_requested_lock && !facts.may_have_writable_mapping;
  return facts.has_accessed && !follows_head;
}

}  // namespace sparsefs::vfs
