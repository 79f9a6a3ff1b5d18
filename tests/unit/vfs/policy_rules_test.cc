#include "vfs/flush/policy_rules.h"

#include <gtest/gtest.h>

#include "vfs/flush/close_rules.h"
#include "vfs/flush/death_rules.h"

namespace sparsefs::vfs {
namespace {

TEST(PolicyRulesTest, NoCloseCommitsOrFailsWithCommitFsync) {
  using enum CloseAction;
  using enum ProcessPhase;
  std::vector<std::tuple<std::string_view, CloseFacts, CloseAction>> cases{
      {"writer", {}, kIgnore},
      {"exiting writer", {.process_phase = kExiting}, kIgnore},
      {"killed writer", {.process_phase = kKilled}, kRecordDeath},
      {"killed writer of a clean file", {.process_phase = kKilled, .is_dirty = false}, kIgnore},
      {"killed idle opener", {.role = ProcessRole::kOpener, .process_phase = kKilled}, kIgnore},
      {"writer of a clean file", {.is_dirty = false}, kIgnore},
      {"survivor", {.file_phase = ClosePhase::kAbandoned}, kIgnore},
      {"O_TRUNC", {.is_emptied = true}, kIgnore},
  };
  for (auto& [name, facts, expected] : cases) {
    facts.commit_policy = metadata::CommitPolicy::kFsync;
    bool has_read_procfs = false;
    EXPECT_EQ(choose_close_action(facts, [&] { return has_read_procfs = true; }), expected) << name;
    EXPECT_FALSE(has_read_procfs) << name;
  }
}

TEST(PolicyRulesTest, OnlyTheLastReleaseDiscardsWithCommitFsync) {
  using enum ReleaseAction;
  std::vector<std::tuple<std::string_view, ReleaseFacts, ReleaseAction>> cases{
      {"clean file", {.is_dirty = false}, kIgnore},
      {"last handle", {}, kRecordUnsyncedClose},
      {"last handle during a death", {.has_failure = true}, kRecordUnsyncedClose},
      {"writer beside an idle handle", {.is_last_handle = false, .handle_has_changes = true}, kIgnore},
      {"killed last holder", {.handle_has_changes = true, .has_killed_last_holder = true}, kRecordDeath},
  };
  for (auto& [name, facts, expected] : cases) {
    facts.commit_policy = metadata::CommitPolicy::kFsync;
    EXPECT_EQ(choose_release_action(facts), expected) << name;
  }
}

TEST(PolicyRulesTest, UnsyncedCloseIsPublishedOrReportedUnlessTheSaveWasRepeated) {
  struct Case {
    std::string_view name;
    DiscardFacts facts;
    bool is_publishable;
    bool is_reported;  // If it is not published.
  };
  const std::vector<Case> cases{
      {"new file", {.is_unsynced_close = true, .has_empty_base = true, .has_saved_draft = true}, true, true},
      {"lost draft", {.is_unsynced_close = true, .has_empty_base = true}, false, true},
      {"overwritten checkpoint", {.is_unsynced_close = true, .has_saved_draft = true}, false, true},
      {"killed writer", {.has_empty_base = true, .has_saved_draft = true}, false, true},
      {"second edit", {.was_written_since = true, .is_unsynced_close = true, .has_saved_draft = true}, false, true},
      {"restarted job",
       {.caller_started_after_death = true, .was_written_since = true, .is_unsynced_close = true},
       false,
       false},
      {"second part of a new file",
       {.was_written_since = true, .is_unsynced_close = true, .has_empty_base = true, .has_saved_draft = true},
       false,
       true},
  };
  for (const auto& [name, facts, is_publishable, is_reported] : cases) {
    EXPECT_EQ(is_draft_publishable(facts), is_publishable) << name;
    EXPECT_EQ(must_report_discard(facts), is_reported) << name;
  }
}

TEST(PolicyRulesTest, EachConflictHasItsAction) {
  using enum metadata::ConflictPolicy;
  const metadata::Policy open_policy{.visibility = metadata::VisibilityPolicy::kOpen};
  const std::vector<std::tuple<std::string_view, ConflictFacts, metadata::ConflictPolicy>> cases{
      {"default", {.is_append = true, .is_under_range_lock = true}, kReplace},
      {"refused edit", {.policy = {.conflict = kRefuse}}, kRefuse},
      {"refused append", {.policy = {.conflict = kRefuse}, .is_append = true}, kRefuse},
      {"append", {.policy = {.conflict = kAppend}, .is_append = true}, kAppend},
      {"edit of a log", {.policy = {.conflict = kAppend}}, kRefuse},
      {"rewrite of a log", {.policy = {.conflict = kAppend}, .was_emptied = true}, kReplace},
      {"first save beside logs", {.policy = {.conflict = kAppend}, .is_truncating_creation = true}, kReplace},
      {"moved append after a change of the policy", {.is_moved_append = true}, kAppend},
      {"concurrent writer", {.may_have_concurrent_writer = true}, kRefuse},
      {"rewrite beside a concurrent writer", {.may_have_concurrent_writer = true, .was_emptied = true}, kReplace},
      {"open visibility", {.policy = open_policy}, kReplace},
      {"open visibility and a range lock", {.policy = open_policy, .is_under_range_lock = true}, kRefuse},
  };
  for (const auto& [name, facts, expected] : cases) EXPECT_EQ(choose_conflict_action(facts), expected) << name;
}

TEST(PolicyRulesTest, OnlyUnusedHandlesAndLockUsersFollowTheHead) {
  const std::vector<std::tuple<std::string_view, LockedHandleFacts, bool>> cases{
      {"unused", {}, false},
      {"lock user by default", {.has_accessed = true, .has_requested_lock = true}, true},
      {"lock user", {.has_open_visibility = true, .has_accessed = true, .has_requested_lock = true}, false},
      {"reader", {.has_open_visibility = true, .has_accessed = true}, true},
      {"lock user with a writable mapping",
       {.has_open_visibility = true,
        .has_accessed = true,
        .has_requested_lock = true,
        .may_have_writable_mapping = true},
       true},
  };
  for (const auto& [name, facts, expected] : cases) EXPECT_EQ(must_keep_revision(facts), expected) << name;
}

}  // namespace
}  // namespace sparsefs::vfs
