#include "vfs/flush/flush_rules.h"

#include <gtest/gtest.h>

#include "vfs/flush/flush_queries.h"

namespace sparsefs::vfs {
namespace {

using namespace events;
using metadata::CommitKind;
using metadata::CommitPolicy;
using enum ClosePhase;
using Outcome = CloseFlushEnded::Outcome;
using Events = std::vector<Event>;

constexpr ProcessIdentity kWriter{10, 100};
constexpr ProcessIdentity kOther{20, 200};
constexpr ProcessIdentity kInheritor{30, 300};
constexpr HandleId kWriterHandle = 1;
constexpr HandleId kOtherHandle = 2;
constexpr overlay::ChangeNumber kBase = 0;

Event observe_file(bool is_dirty, CommitPolicy policy = CommitPolicy::kClose) {
  return FileObserved{
      {.contents = {.size = 8, .is_dirty = is_dirty, .committed_size = 8}, .name = "model", .commit_policy = policy}};
}
Event request_write(HandleId handle_id, ProcessIdentity process) { return ChangeRequested{{handle_id, process}}; }
Event release_handle(HandleId handle_id) { return HandleReleased{.handle_id = handle_id}; }
Event end_flush(FlushNumber flush, bool has_succeeded) {
  return FlushEnded{.flush = flush, .has_succeeded = has_succeeded};
}
Event kill_writer() {
  return CloseEndedWithoutFlush{
      .handle_id = kWriterHandle,
      .closer = {.process = kWriter, .phase = ProcessPhase::kKilled, .signal_number = SIGKILL},
      .action = CloseAction::kRecordDeath};
}
Event classify_death(std::optional<overlay::ChangeNumber> protected_base) {
  return DeathClassified{.death_id = 1, .protected_base = protected_base};
}
Event end_close(Outcome outcome) {
  return CloseFlushEnded{.handle_id = kWriterHandle, .closer = {kWriter}, .flush = 1, .outcome = outcome};
}

Events join_events(Events first, const Events& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// `kWriter` has a pending write, and `kOther` an idle O_RDWR handle. Returns the actions of the last event.
FlushActions run_events(FlushState& state, const Events& events) {
  state = {.max_process_count = 8};
  const Events setup{HandleOpened{.handle = {.is_mappable = true}, .opener = kWriter},
                     HandleOpened{.handle = {.is_mappable = true}, .opener = kOther},
                     request_write(kWriterHandle, kWriter), observe_file(true)};
  FlushActions actions;
  for (const Event& event : join_events(setup, events)) actions = apply_event(state, event);
  return actions;
}

// The actions that decide the fate of a request or of the changes.
std::string describe_decisions(const FlushActions& list) {
  std::string text;
  if (const auto* action = find_action<actions::Refuse>(list)) {
    text +=
        std::array{"refuse:writer ", "refuse:writeback ", "refuse:stopped "}.at(std::to_underlying(action->refusal));
  }
  if (find_action<actions::ClassifyDeath>(list) != nullptr) text += "classify ";
  if (find_action<actions::StartCommit>(list) != nullptr) text += "commit ";
  if (find_action<actions::ContinueCommit>(list) != nullptr) text += "continue ";
  if (find_action<actions::StartResolution>(list) != nullptr) text += "resolve ";
  if (const auto* action = find_action<actions::DiscardChanges>(list)) {
    text += "discard:" + std::to_string(action->revoked_handle_ids.size()) + " ";
  }
  return text.substr(0, text.size() - 1);
}

struct Row {
  std::string_view name;
  Events events;
  ClosePhase expected_phase = kNormal;
  std::string_view expected_decisions;  // Of the last event.
};

void check_rows(const std::vector<Row>& rows) {
  for (const Row& row : rows) {
    FlushState state;
    EXPECT_EQ(describe_decisions(run_events(state, row.events)), row.expected_decisions) << row.name;
    EXPECT_EQ(state.close.phase, row.expected_phase) << row.name;
  }
}

TEST(FlushRulesTest, Deaths) {
  const Events abandoned{kill_writer(), classify_death(kBase)};
  const Events during_commit{FlushRequested{}, CutTaken{1, kBase + 1}, request_write(kWriterHandle, kWriter),
                             kill_writer(), classify_death(kBase)};
  const Death death{.flush = 1};
  check_rows({
      {"kill", {kill_writer()}, kNormal, "classify"},
      {"no checkpoint edit", {kill_writer(), classify_death({})}, kNormal, "commit"},
      {"beside a living writer", {request_write(kOtherHandle, kOther), kill_writer(), classify_death({})}, kNormal, ""},
      {"writer before the barrier",
       {kill_writer(), classify_death({}), request_write(kOtherHandle, kOther), BarrierReached{.death = death}},
       kNormal,
       ""},
      {"failed barrier", {kill_writer(), classify_death({}), BarrierFailed{death}}, kCloseFailed, "resolve"},
      {"checkpoint edit", abandoned, kAbandoned, "resolve"},
      {"close", join_events(abandoned, {FlushRequested{}}), kAbandoned, "refuse:writer"},
      {"fsync", join_events(abandoned, {FlushRequested{CommitKind::kSync}, end_flush(1, true)}), kNormal, ""},
      {"failed fsync", join_events(abandoned, {FlushRequested{CommitKind::kSync}, end_flush(1, false)}), kAbandoned,
       "resolve"},
      {"write of an opener", join_events(abandoned, {request_write(kOtherHandle, kOther)}), kAbandoned, ""},
      {"write of an inheritor", join_events(abandoned, {request_write(kOtherHandle, kInheritor)}), kAbandoned,
       "refuse:writer"},
      {"held handle", join_events(abandoned, {release_handle(kWriterHandle), ResolutionBegan{}}), kAbandoned, ""},
      {"last release",
       join_events(abandoned, {release_handle(kWriterHandle), release_handle(kOtherHandle), ResolutionBegan{}}),
       kNormal, "discard:0"},
      {"open", join_events(abandoned, {DiscardRequested{}, ResolutionBegan{}}), kNormal, "discard:2"},
      {"open during a write", join_events(abandoned, {ApplicationBegan{}, DiscardRequested{}, ResolutionBegan{}}),
       kAbandoned, ""},
      {"end of that write", join_events(abandoned, {ApplicationBegan{}, ResolutionBegan{}, ApplicationEnded{}}),
       kAbandoned, "resolve"},
      {"running commit supersedes the base", join_events(during_commit, {end_flush(1, true)}), kNormal, ""},
      {"running commit fails", join_events(during_commit, {end_flush(1, false)}), kAbandoned, "resolve"},
  });
}

TEST(FlushRulesTest, ClosesAndReleases) {
  const Events failed{FlushRequested{}, end_close(Outcome::kFailed)};
  const Event close_other = release_handle(kOtherHandle);
  check_rows({
      {"commit", {FlushRequested{}, end_close(Outcome::kCommitted)}, kNormal, ""},
      {"failure", failed, kCloseFailed, "resolve"},
      {"discard", join_events(failed, {DiscardRequested{}, ResolutionBegan{}}), kNormal, "discard:2"},
      {"spared handle", join_events(failed, {DiscardRequested{}, ResolutionBegan{.spares_unchanged_handles = true}}),
       kNormal, "discard:1"},
      {"duplicate",
       join_events(failed, {DuplicateFound{kWriterHandle, kWriter}, DiscardRequested{}, ResolutionBegan{}}),
       kCloseFailed, ""},
      {"retry", join_events(failed, {FlushRequested{}, end_flush(2, true)}), kNormal, ""},
      {"cancelled after the cut",
       {FlushRequested{}, CutTaken{1, 1}, end_close(Outcome::kCancelled)},
       kNormal,
       "continue"},
      {"cancelled before the cut", {FlushRequested{}, end_close(Outcome::kCancelled)}, kNormal, "classify"},
      {"release of an idle handle", {close_other}, kNormal, ""},
      {"release of a changed handle", {release_handle(kWriterHandle)}, kNormal, "commit"},
      {"failed background commit",
       {release_handle(kWriterHandle), BackgroundCutTaken{1}, BackgroundCommitEnded{.flush = 1}},
       kCloseFailed,
       "resolve"},
      {"commit=fsync",
       {observe_file(true, CommitPolicy::kFsync), close_other, release_handle(kWriterHandle)},
       kUnsynced,
       "resolve"},
  });
}

TEST(FlushRulesTest, FailedWritebacksAndStops) {
  check_rows({
      {"fsync", {WritebackFailed{}, FlushRequested{CommitKind::kSync}}, kWritebackFailed, "refuse:writeback"},
      {"clean file",
       {WritebackFailed{}, observe_file(false), release_handle(kWriterHandle), release_handle(kOtherHandle),
        ResolutionBegan{}},
       kNormal,
       "discard:0"},
      {"stop", {Stopped{}}, kNormal, "classify"},
      {"write", {Stopped{}, request_write(kWriterHandle, kWriter)}, kNormal, "refuse:stopped"},
      {"writeback", {Stopped{}, WritebackBegan{{kWriterHandle}}}, kNormal, "refuse:stopped"},
      {"flush", {Stopped{}, FlushRequested{CommitKind::kSync}}, kNormal, "refuse:stopped"},
      {"writeback after the stop", {Stopped{}, WritebackFailed{}}, kNormal, ""},
      {"living writer", {Stopped{}, classify_death({})}, kNormal, "commit"},
      {"checkpoint edit", {Stopped{}, classify_death(kBase), ResolutionBegan{}}, kNormal, "discard:2"},
      {"torn write", {Stopped{.may_have_torn_write = true}, classify_death({})}, kCloseFailed, "resolve"},
  });
}

TEST(FlushRulesTest, PeriodicCommitIsConditionalOnceTheLastWriterHasDied) {
  FlushState state;
  run_events(state, {});
  EXPECT_EQ(choose_periodic_commit(state), CommitKind::kClose);
  run_events(state, {kill_writer()});
  EXPECT_EQ(choose_periodic_commit(state), std::nullopt);
  apply_event(state, classify_death({}));
  apply_event(state, HandlesObserved{{{kOtherHandle, {.is_mappable = true, .is_mapped = true}}}});
  EXPECT_EQ(choose_periodic_commit(state), CommitKind::kBackground);
  apply_event(state, WritebackBegan{{kOtherHandle}});
  EXPECT_EQ(choose_periodic_commit(state), CommitKind::kClose);
}

TEST(FlushRulesTest, PeriodicCommitIsConditionalOnceTheChangedHandleIsReleased) {
  FlushState state;
  const FlushActions list =
      run_events(state, {observe_file(true, CommitPolicy::kAlways), release_handle(kWriterHandle)});
  EXPECT_NE(find_action<actions::CancelPeriodicCommit>(list), nullptr);
  EXPECT_EQ(choose_periodic_commit(state), CommitKind::kBackground);
}

}  // namespace
}  // namespace sparsefs::vfs
