#include "vfs/flush/death_rules.h"

#include <gtest/gtest.h>

#include <optional>

namespace sparsefs::vfs {
namespace {

TEST(DeathRulesTest, LogsAndDatabasesAreNotProtected) {
  using enum DeathPolicy;
  struct Case {
    std::string_view file_name;
    std::vector<HandleFacts> handles;
    DeathPolicy expected;
  };
  const HandleFacts editor;
  const std::vector<Case> cases{
      {"model", {editor}, kProtectCheckpoint},
      {"model-wal.pt", {editor}, kProtectCheckpoint},
      {"idle", {{.has_changes = false}}, kProtectCheckpoint},
      {"log", {{.appends = true}}, kCommit},
      {"log with an idle handle", {{.has_changes = false}, {.appends = true}}, kCommit},
      {"edited log", {{.appends = true}, editor}, kProtectCheckpoint},
      {"database", {{.has_taken_range_lock = true}}, kCommitAtOnce},
      {"two connections", {editor, {.has_changes = false, .has_taken_range_lock = true}}, kCommitAtOnce},
      {"database-wal", {editor}, kCommitAtOnce},
      {"database-journal", {editor}, kCommitAtOnce},
  };
  for (const auto& [file_name, handles, expected] : cases) {
    EXPECT_EQ(choose_death_policy(metadata::CommitPolicy::kClose, file_name, handles), expected) << file_name;
    EXPECT_EQ(choose_death_policy(metadata::CommitPolicy::kFsync, file_name, handles), kAbandon) << file_name;
    EXPECT_EQ(choose_death_policy(metadata::CommitPolicy::kAlways, file_name, handles), kCommitAtOnce) << file_name;
  }
}

TEST(DeathRulesTest, CheckpointEditDamagesASyncedBaseOrLooksWhole) {
  struct Case {
    std::string_view name;
    EditFacts facts;
    bool expected_if_synced;
    bool expected_if_unsynced;
    std::optional<bool> changes_data;  // Absent if the base must not be read.
  };
  const std::vector<Case> cases{
      {"append", {.changes_size = true}, false, false},
      {"delta", {.overwrites_base = true}, true, true, true},
      {"filled hole", {.overwrites_base = true}, true, false, false},
      {"delta that grows the file", {.overwrites_base = true, .changes_size = true}, true, false},
      {"rewrite to the same size", {.overwrites_base = true, .truncates = true}, true, false},
      {"delta under a lock", {.overwrites_base = true, .is_file_locked = true}, true, false},
  };
  for (Case test_case : cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_EQ(is_checkpoint_edit(test_case.facts, [&] { return test_case.changes_data.value(); }),
              test_case.expected_if_unsynced);
    test_case.facts.is_base_synced = true;
    EXPECT_EQ(is_checkpoint_edit(test_case.facts, nullptr), test_case.expected_if_synced);
  }
}

TEST(DeathRulesTest, OnlyARestartedJobIsSparedTheError) {
  EXPECT_TRUE(must_report_discard({}));
  EXPECT_TRUE(must_report_discard({.caller_started_after_death = true}));
  EXPECT_TRUE(must_report_discard({.was_written_since = true}));
  EXPECT_FALSE(must_report_discard({.caller_started_after_death = true, .was_written_since = true}));
}

}  // namespace
}  // namespace sparsefs::vfs
