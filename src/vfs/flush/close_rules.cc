#include "vfs/flush/close_rules.h"

namespace sparsefs::vfs {

CloseAction choose_close_action(const CloseFacts& facts, const std::function<bool()>& has_duplicate) {
  if (facts.role == ProcessRole::kInheritor) return CloseAction::kIgnore;
  const bool is_writer = facts.role == ProcessRole::kWriter;
  const bool needs_fsync = facts.commit_policy == metadata::CommitPolicy::kFsync;
  if (needs_fsync && facts.process_phase != ProcessPhase::kKilled) return CloseAction::kIgnore;
  if (facts.file_phase != ClosePhase::kWritebackFailed && (!facts.is_dirty || facts.is_unlinked)) {
    const bool gets_result = facts.process_phase == ProcessPhase::kRunning;
    return is_writer && gets_result && !facts.is_unlinked ? CloseAction::kConfirm : CloseAction::kIgnore;
  }
  const bool is_killed = facts.process_phase == ProcessPhase::kKilled;
  // The death of an idle holder must not fail the stores of another process.
  const bool may_have_stored =
      facts.handle_may_have_stores && !facts.are_stores_foreign && (!is_killed || facts.handle_has_accessed);
  const bool owns_changes = is_writer || facts.handle_has_changes || may_have_stored;
  if (is_killed) return owns_changes ? CloseAction::kRecordDeath : CloseAction::kIgnore;
  // A process that has not written must not publish what a failed writer left. A writer's flush fails by itself in the
  // phases that forbid it.
  if (facts.file_phase != ClosePhase::kNormal) return is_writer ? CloseAction::kCommit : CloseAction::kRefuse;
  if (!owns_changes) return CloseAction::kIgnore;
  if (facts.is_emptied && has_duplicate()) return CloseAction::kDefer;
  return facts.is_emptied && facts.has_killed_command ? CloseAction::kRecordDeath : CloseAction::kCommit;
}

ReleaseAction choose_release_action(const ReleaseFacts& facts) {
  const bool owns_changes = facts.handle_has_changes && !facts.other_handle_has_changes;
  if (owns_changes && facts.may_have_missed_close) return ReleaseAction::kRecordFailedClose;
  if (facts.has_killed_command || (facts.has_killed_last_holder && facts.handle_has_changes)) {
    return ReleaseAction::kRecordDeath;
  }
  const bool needs_fsync = facts.commit_policy == metadata::CommitPolicy::kFsync;
  if (needs_fsync && facts.is_last_handle && facts.is_dirty) {
    return facts.is_publication_due && !facts.has_failure ? ReleaseAction::kCommit
                                                          : ReleaseAction::kRecordUnsyncedClose;
  }
  if (facts.has_failure) return ReleaseAction::kResolveFailure;
  if (facts.is_last_handle && facts.is_dirty) return ReleaseAction::kCommit;
  return owns_changes && !needs_fsync ? ReleaseAction::kCommitIfNoWriteRuns : ReleaseAction::kIgnore;
}

}  // namespace sparsefs::vfs
