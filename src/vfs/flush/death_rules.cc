#include "vfs/flush/death_rules.h"

#include <algorithm>

namespace sparsefs::vfs {

bool is_reader_table_name(std::string_view name) {
  return name == "lock.mdb" || name.ends_with(".mdb-lock") || name.ends_with("lmdb-lock");
}

bool is_journal_name(std::string_view file_name) {
  return file_name.ends_with("-wal") || file_name.ends_with("-journal") || is_reader_table_name(file_name);
}

metadata::CommitPolicy choose_commit_policy(const metadata::Policy& policy, std::string_view file_name) {
  using enum metadata::CommitPolicy;
  return policy.commit == kFsync && is_journal_name(file_name) ? kClose : policy.commit.value_or(kClose);
}

DeathPolicy choose_death_policy(metadata::CommitPolicy commit_policy, std::string_view file_name,
                                std::span<const HandleFacts> handles) {
  if (commit_policy == metadata::CommitPolicy::kFsync) return DeathPolicy::kAbandon;
  if (commit_policy == metadata::CommitPolicy::kAlways) return DeathPolicy::kCommitAtOnce;
  // SQLite locks single bytes of a database, through any one of a process's descriptors, and no byte of its journal.
  if (is_journal_name(file_name)) return DeathPolicy::kCommitAtOnce;
  const auto may_have_edited = [](const HandleFacts& handle) { return handle.has_changes && !handle.appends; };
  if (std::ranges::any_of(handles, &HandleFacts::has_taken_range_lock)) {
    const bool is_sqlite =
        file_name.ends_with("-shm") || std::ranges::none_of(handles, &HandleFacts::has_taken_non_sqlite_lock);
    if (is_sqlite || std::ranges::none_of(handles, &HandleFacts::has_positioned_write))
      return DeathPolicy::kCommitAtOnce;
    return DeathPolicy::kProtectSyncedBase;
  }
  const bool is_log =
      std::ranges::any_of(handles, &HandleFacts::appends) && std::ranges::none_of(handles, may_have_edited);
  return is_log ? DeathPolicy::kCommit : DeathPolicy::kProtectCheckpoint;
}

bool is_checkpoint_edit(const EditFacts& facts, const std::function<bool()>& changes_committed_data) {
  if (!facts.overwrites_base) return false;
  if (facts.is_base_synced) return true;
  return !facts.changes_size && !facts.truncates && !facts.is_file_locked && changes_committed_data();
}

bool must_report_discard(const DiscardFacts& facts) {
  if (!facts.was_written_since || (facts.is_unsynced_close && facts.has_empty_base)) return true;
  if (facts.caller_has_seen_failure) return false;
  return facts.applies_to_later_processes || !facts.caller_started_after_death;
}

bool must_fail_close(const DiscardFacts& facts) {
  DiscardFacts close_facts = facts;
  close_facts.applies_to_later_processes = false;
  return !facts.is_reported_by_close && must_report_discard(close_facts);
}

DiscardFacts merge_discard_facts(const DiscardFacts& earlier, const DiscardFacts& later) {
  return {.was_written_since = later.was_written_since,
          .is_unsynced_close = earlier.is_unsynced_close || later.is_unsynced_close,
          .has_empty_base = earlier.has_empty_base || later.has_empty_base,
          .applies_to_later_processes = earlier.applies_to_later_processes || later.applies_to_later_processes,
          .is_reported_by_close = earlier.is_reported_by_close && later.is_reported_by_close};
}

bool is_draft_publishable(const DiscardFacts& facts) {
  return facts.is_unsynced_close && facts.has_empty_base && facts.has_saved_draft && !facts.was_written_since;
}

}  // namespace sparsefs::vfs
