#include "store/anchor_model.h"

#include <gtest/gtest.h>

#include <print>

namespace sparsefs::store::model {
namespace {

using enum Safeguard;

struct ModelCase {
  const char* name;
  ModelOptions options;
  Safeguard removed_safeguard = kNone;
  uint64_t walk_count = 0;  // 0: every state.
};

void PrintTo(const ModelCase& model_case, std::ostream* stream) { *stream << model_case.name; }  // NOLINT

class AnchorModelTest : public testing::TestWithParam<ModelCase> {};

TEST_P(AnchorModelTest, FindsAViolationOnlyWithoutASafeguard) {
  ModelOptions options = GetParam().options;
  options.removed_safeguard = GetParam().removed_safeguard;
  const uint64_t walk_count = GetParam().walk_count;
  const ModelResult result = walk_count == 0 ? explore_states(options) : run_random_walks(options, walk_count);
  std::println("{} states; {}", result.state_count, result.trace.empty() ? "no violation" : result.trace);
  if (options.removed_safeguard == kNone) {
    EXPECT_EQ(result.violation, Violation::kNone);
    EXPECT_GT(result.finished_count, 0);
  } else {
    EXPECT_NE(result.violation, Violation::kNone);
    EXPECT_NE(result.violation, Violation::kNoProgress);
  }
}

std::string get_case_name(const testing::TestParamInfo<ModelCase>& parameter) { return parameter.param.name; }

// The options are: nodes, first members, scripts, the highest ballot.
const ModelOptions kTwoWriters{3, 3, {"swap", "swap"}, 2};
const ModelOptions kWriterAndReader{
    .scripts = {"swap swap", "read read"}, .max_ballot_counter = 1, .late_reply_count = 1};
const ModelOptions kTwoReaders{3, 3, {"swap", "read", "read"}, 1};
const ModelOptions kGrowth{3, 1, {"012 swap", "swap swap"}, 2};
const ModelOptions kReplacement{4, 3, {"123", "swap"}, 2};
const ModelOptions kErasure{.scripts = {"swap", "swap"}, .max_ballot_counter = 2, .erasure_count = 1};
const ModelOptions kTwoMembers{4, 2, {"2/0 swap", "3/1 read"}, 2, 0, 0, 0, 1};
const ModelOptions kTwoHalves{4, 4, {"0/01 swap", "2/23 read"}, 2};
const ModelOptions kOldDisk{.scripts = {"swap", "swap"}, .max_ballot_counter = 2, .old_disk_count = 1};
const ModelOptions kOldDiskAfterGrowth{
    .member_count = 1, .scripts = {"012 swap", "read"}, .max_ballot_counter = 2, .old_disk_count = 1};
const ModelOptions kEveryFault{
    7,
    3,
    {"swap swap swap swap swap", "read swap read swap", "01234 read 23456/13 read 456/5", "read 1356 read 15/56 read"},
    40,
    8,
    8,
    2,
    2,
    2};

INSTANTIATE_TEST_SUITE_P(Short, AnchorModelTest,
                         testing::Values(ModelCase{"TwoWriters", kTwoWriters},
                                         ModelCase{"WriterAndReader", kWriterAndReader},
                                         ModelCase{"TwoReaders", kTwoReaders}, ModelCase{"Growth", kGrowth},
                                         ModelCase{"Replacement", kReplacement}, ModelCase{"Erasure", kErasure},
                                         ModelCase{"TwoMembers", kTwoMembers}, ModelCase{"TwoHalves", kTwoHalves},
                                         ModelCase{"OldDiskAfterGrowth", kOldDiskAfterGrowth},
                                         ModelCase{"EveryFault", kEveryFault, kNone, 500},
                                         ModelCase{"NoPromiseCheck", kTwoWriters, kPromiseCheck},
                                         ModelCase{"NoDurablePromise", kTwoWriters, kDurablePromise},
                                         ModelCase{"NoUniqueProposerId", kTwoWriters, kUniqueProposerId},
                                         ModelCase{"NoFreshReplies", kWriterAndReader, kFreshReplies},
                                         ModelCase{"NoWriteBack", kTwoReaders, kWriteBack},
                                         ModelCase{"NoSeal", kReplacement, kSeal},
                                         ModelCase{"NoChosenSeal", kReplacement, kChosenSeal},
                                         ModelCase{"NoTieBreakerOfTwo", kTwoMembers, kTieBreaker},
                                         ModelCase{"NoTieBreakerOfFour", kTwoHalves, kTieBreaker},
                                         ModelCase{"NoNewIdAfterErasure", kErasure, kNewIdAfterErasure},
                                         ModelCase{"NoStateBeforeSeal", kOldDiskAfterGrowth, kStateBeforeSeal},
                                         ModelCase{"NoCatchUp", kOldDisk, kCatchUp},
                                         ModelCase{"NoCatchUpOfSoleMember", kOldDiskAfterGrowth, kCatchUpOfSoleMember},
                                         ModelCase{"NoLearnedVote", kOldDisk, kLearnedVote}),
                         get_case_name);

// `make test-anchor-model` runs these. The further options are: late requests, late replies, timeouts, erasures, old
// disks.
INSTANTIATE_TEST_SUITE_P(
    DISABLED_Long, AnchorModelTest,
    testing::Values(ModelCase{"TwoWriters", {3, 3, {"swap swap", "swap read"}, 2, 0, 1, 1}},
                    ModelCase{"LateRequests", {3, 3, {"swap", "swap read"}, 3, 2}},
                    ModelCase{"TwoChanges", {5, 3, {"034 swap", "01 swap"}, 2}}, ModelCase{"OldDisk", kOldDisk},
                    ModelCase{"FourMembers", {4, 4, {"01/01", "swap"}, 2, 0, 0, 0, 1}},
                    ModelCase{"OverlappingHalves", {4, 4, {"0/01 swap", "2/12 read"}, 2}},
                    ModelCase{"TwoMembers", {4, 2, {"2/0 swap", "3/1 swap"}, 2, 0, 0, 0, 2}},
                    ModelCase{"FiveMembers", {5, 5, {"swap", "swap"}, 2}},
                    ModelCase{"Replacement", {4, 3, {"123", "swap swap"}, 2, 1, 0, 1}},
                    ModelCase{"ReplacementOfErasedDisk", {3, 3, {"012", "swap swap"}, 3, 0, 0, 0, 1}},
                    ModelCase{"ReplacementWithOldDisk", {4, 3, {"123", "swap"}, 2, 0, 0, 0, 0, 1}},
                    ModelCase{"GrowthAndShrinking", {3, 1, {"012 12 2", "swap swap"}, 3, 1}},
                    ModelCase{"EveryFault", kEveryFault, kNone, 100'000}),
    get_case_name);

}  // namespace
}  // namespace sparsefs::store::model
