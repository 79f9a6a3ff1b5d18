#include "metadata_server/startup_model.h"

#include <gtest/gtest.h>

#include <print>

namespace sparsefs::metadata_server::model {
namespace {

using enum Safeguard;
using Violation::kCommitLost, Violation::kNoRecovery, Violation::kTwoLeadersInOneTerm, Violation::kWrongEntryApplied;

struct ModelCase {
  const char* name;
  ModelOptions options;
  Violation expected = Violation::kNone;
};

void PrintTo(const ModelCase& model_case, std::ostream* stream) { *stream << model_case.name; }  // NOLINT

ModelOptions remove_safeguard(Safeguard safeguard, ModelOptions options = {3, 2, 3}) {
  options.removed_safeguard = safeguard;
  return options;
}

class StartupModelTest : public testing::TestWithParam<ModelCase> {};

TEST_P(StartupModelTest, FindsAViolationOnlyWithoutASafeguard) {
  const ModelResult result = explore_states(GetParam().options);
  std::println("{} states; {}", result.state_count, result.trace.empty() ? "no violation" : result.trace);
  EXPECT_EQ(result.violation, GetParam().expected);
  if (GetParam().expected != Violation::kNone) return;
  EXPECT_GT(result.barrier_start_count, 0);
  if (!GetParam().options.max_crash_count) {
    EXPECT_GT(result.full_stop_start_count, 0);
  }
}

std::string get_case_name(const testing::TestParamInfo<ModelCase>& parameter) { return parameter.param.name; }

// The options are: members, new terms, new entries, crashes, campaigns, stale views, a deposed leader.
INSTANTIATE_TEST_SUITE_P(
    Short, StartupModelTest,
    testing::Values(ModelCase{"ThreeMembers", {3, 2, 2}}, ModelCase{"ThreeMembersWithAStaleView", {3, 1, 1, {}, {}, 1}},
                    ModelCase{"FiveMembers", {5, 1, 1}},
                    ModelCase{"NoBarrier", remove_safeguard(kBarrier), kCommitLost},
                    ModelCase{"NoNewLeader", remove_safeguard(kNewLeader), kWrongEntryApplied},
                    ModelCase{"NoNewLeaderAfterFailure", remove_safeguard(kNewLeaderAfterFailure), kNoRecovery},
                    ModelCase{"NoAllReachable", remove_safeguard(kAllReachable), kCommitLost},
                    ModelCase{"NoFullStop", remove_safeguard(kFullStop, {3, 2, 2}), kCommitLost},
                    ModelCase{"NoStopForFullStop", remove_safeguard(kStopForFullStop), kNoRecovery},
                    ModelCase{"NoNewestLogFirst", remove_safeguard(kNewestLogFirst), kCommitLost},
                    ModelCase{"NoExactlyAQuorum", remove_safeguard(kExactlyAQuorum, {3, 1, 2}), kCommitLost},
                    ModelCase{"NoTermAfterFullStop", remove_safeguard(kTermAfterFullStop), kTwoLeadersInOneTerm}),
    get_case_name);

// `make test-etcd-model` runs these.
INSTANTIATE_TEST_SUITE_P(
    DISABLED_Long, StartupModelTest,
    testing::Values(
        ModelCase{"ThreeMembers", {3, 2, 4}}, ModelCase{"ThreeMembersInThreeTerms", {3, 3, 2, {}, 3}},
        ModelCase{"ThreeMembersWithAStaleView", {3, 1, 2, {}, {}, 1}}, ModelCase{"FiveMembers", {5, 1, 2}},
        ModelCase{"FiveMembersWithADeposedLeader", {5, 1, 2, 1, 1, 0, true}},
        ModelCase{"NoSecondView", remove_safeguard(kSecondView, {3, 1, 2, {}, {}, 1}), kCommitLost},
        ModelCase{"NoHiddenDuringBarrier", remove_safeguard(kHiddenDuringBarrier, {3, 3, 2, {}, 3}), kCommitLost},
        ModelCase{"NoTermAfterBarrier", remove_safeguard(kTermAfterBarrier, {5, 1, 2, 1, 1, 0, true}), kCommitLost}),
    get_case_name);

}  // namespace
}  // namespace sparsefs::metadata_server::model
