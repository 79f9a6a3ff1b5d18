#include "vfs/flush/close_rules.h"

#include <gtest/gtest.h>

namespace sparsefs::vfs {
namespace {

using enum ProcessRole;
using enum ProcessPhase;
using enum ClosePhase;

TEST(CloseRulesTest, EachCloseHasItsAction) {
  using enum CloseAction;
  struct Case {
    std::string_view name;
    CloseFacts facts;
    CloseAction expected;
    std::optional<bool> has_duplicate;  // Absent if /proc must not be read.
  };
  const std::vector<Case> cases{
      {"writer", {}, kCommit},
      {"exiting writer", {.process_phase = kExiting}, kCommit},
      {"killed writer", {.process_phase = kKilled}, kRecordDeath},
      {"writer of a clean file", {.is_dirty = false}, kConfirm},
      {"exiting writer of a clean file", {.process_phase = kExiting, .is_dirty = false}, kIgnore},
      {"killed writer of a clean file", {.process_phase = kKilled, .is_dirty = false}, kIgnore},
      {"writer of an unlinked file", {.is_unlinked = true}, kIgnore},
      {"writer after a failed close", {.file_phase = kCloseFailed}, kCommit},
      {"inheritor", {.role = kInheritor, .handle_has_changes = true}, kIgnore},
      {"killed inheritor", {.role = kInheritor, .process_phase = kKilled, .handle_has_changes = true}, kIgnore},
      {"inheritor of abandoned changes", {.role = kInheritor, .file_phase = kAbandoned}, kIgnore},
      {"idle opener", {.role = kOpener}, kIgnore},
      {"killed idle opener", {.role = kOpener, .process_phase = kKilled}, kIgnore},
      {"opener whose child wrote", {.role = kOpener, .handle_has_changes = true}, kCommit},
      {"opener that may have stored", {.role = kOpener, .handle_may_have_stores = true}, kCommit},
      {"opener of abandoned changes", {.role = kOpener, .file_phase = kAbandoned}, kRefuse},
      {"opener after a failed close", {.role = kOpener, .file_phase = kCloseFailed}, kRefuse},
      {"opener after a lost store", {.role = kOpener, .file_phase = kWritebackFailed, .is_dirty = false}, kRefuse},
      {"killed opener that read no page",
       {.role = kOpener, .process_phase = kKilled, .handle_may_have_stores = true},
       kIgnore},
      {"killed opener that read a page",
       {.role = kOpener, .process_phase = kKilled, .handle_may_have_stores = true, .handle_has_accessed = true},
       kRecordDeath},
      {"duplicate after O_TRUNC", {.is_emptied = true}, kDefer, true},
      {"last descriptor after O_TRUNC", {.is_emptied = true}, kCommit, false},
      {"shell of a killed command", {.is_emptied = true, .has_killed_command = true}, kRecordDeath, false},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_EQ(choose_close_action(test_case.facts, [&] { return test_case.has_duplicate.value(); }),
              test_case.expected);
  }
}

TEST(CloseRulesTest, EachReleaseHasItsAction) {
  using enum ReleaseAction;
  const std::vector<std::tuple<std::string_view, ReleaseFacts, ReleaseAction>> cases{
      {"clean file", {.is_dirty = false}, kIgnore},
      {"last handle of a dirty file", {}, kCommit},
      {"idle handle beside a writer", {.is_last_handle = false, .other_handle_has_changes = true}, kIgnore},
      {"mapping beside an idle handle", {.is_last_handle = false, .handle_has_changes = true}, kCommitIfNoWriteRuns},
      {"mapping beside a writer",
       {.is_last_handle = false, .handle_has_changes = true, .other_handle_has_changes = true},
       kIgnore},
      {"killed last holder", {.handle_has_changes = true, .has_killed_last_holder = true}, kRecordDeath},
      {"killed holder of an idle handle", {.has_killed_last_holder = true}, kCommit},
      {"killed command", {.handle_has_changes = true, .has_killed_command = true}, kRecordDeath},
      {"failed changes", {.has_failure = true, .handle_has_changes = true}, kResolveFailure},
      {"close with no FLUSH", {.handle_has_changes = true, .may_have_missed_close = true}, kRecordFailedClose},
      {"idle handle with no FLUSH", {.may_have_missed_close = true}, kCommit},
  };
  for (const auto& [name, facts, expected] : cases) EXPECT_EQ(choose_release_action(facts), expected) << name;
}

}  // namespace
}  // namespace sparsefs::vfs
