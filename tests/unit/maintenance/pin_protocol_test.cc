#include <gtest/gtest.h>

#include <print>

#include "maintenance/pin_protocol_model.h"

namespace sparsefs::maintenance::pin_protocol {
namespace {

constexpr Scope kTwoHosts{.host_count = 2, .upload_count = 2};
constexpr Scope kCompaction{.host_count = 1, .upload_count = 2, .has_compactor = true};
constexpr Scope kFolds{.host_count = 1, .upload_count = 3, .has_folds = true};
constexpr Scope kBackups{.host_count = 1, .upload_count = 1, .has_backups = true};
constexpr Scope kUploadAndRepair{.host_count = 1, .upload_count = 1, .repairer_count = 1};
constexpr Scope kRepair{.host_count = 1, .repairer_count = 2};  // Repairers of different chunks do not interact.

void expect_invariant(Scope scope, const std::vector<std::string>& specific_actions) {
  const Exploration result = explore_states(scope, Safeguard::kNone);
  std::println("{} states", result.state_count);
  EXPECT_EQ(result.counterexample, std::vector<std::string>());
  EXPECT_EQ(result.executed_actions.contains("commit edit"), scope.upload_count > 0);
  for (const char* action : {"rename", "clone", "restore", "fence", "renew base pin", "sweep"}) {
    EXPECT_TRUE(result.executed_actions.contains(action)) << action;
  }
  for (const std::string& action : specific_actions) EXPECT_TRUE(result.executed_actions.contains(action)) << action;
}

TEST(PinProtocol, LosesNoChunkWithTwoHosts) { expect_invariant(kTwoHosts, {}); }
TEST(PinProtocol, LosesNoChunkWithCompaction) {
  expect_invariant(kCompaction, {"compact", "share chunks with an older entry"});
}
TEST(PinProtocol, LosesNoChunkWithBackups) {
  expect_invariant(kBackups, {"delete older backup", "lose etcd and restore"});
}
TEST(PinProtocol, LosesNoChunkWithFolds) { expect_invariant(kFolds, {"pin tree", "commit tree"}); }
TEST(PinProtocol, LosesNoChunkWithARepairer) { expect_invariant(kUploadAndRepair, {"delete misplaced copy"}); }
TEST(PinProtocol, LosesNoChunkWithTwoRepairers) { expect_invariant(kRepair, {"delete misplaced copy"}); }

TEST(PinProtocol, LosesAChunkWithoutAnyOneSafeguard) {
  const std::vector<std::tuple<std::string, Safeguard, Scope>> cases{
      {"base pin", Safeguard::kBasePin, kTwoHosts},
      {"upload pin", Safeguard::kUploadPin, kTwoHosts},
      {"upload ID bound", Safeguard::kUploadIdBound, kTwoHosts},
      {"atomic snapshot", Safeguard::kAtomicSnapshot, kTwoHosts},
      {"abort after a mark error", Safeguard::kAbortAfterMarkError, kTwoHosts},
      {"source check on pin", Safeguard::kSourceCheckOnPin, kTwoHosts},
      {"source check on renewal", Safeguard::kSourceCheckOnRenewal, kTwoHosts},
      {"no upload pin renewal", Safeguard::kNoUploadPinRenewal, kTwoHosts},
      {"fencing check", Safeguard::kFencingCheck, kTwoHosts},
      {"pin check on a tree pin", Safeguard::kPinCheckOnTreePin, kFolds},
      {"no tree pin renewal", Safeguard::kNoTreePinRenewal, kFolds},
      {"reuse only through a pin", Safeguard::kReuseOnlyThroughPin, kTwoHosts},
      {"head check on compaction", Safeguard::kHeadCheckOnCompaction, kCompaction},
      {"reference check", Safeguard::kReferenceCheck, kCompaction},
      {"backup root", Safeguard::kBackupRoot, kBackups},
      {"pending backup hold", Safeguard::kPendingBackupHold, kBackups},
      {"fencing check on backup", Safeguard::kFencingCheckOnBackup, kBackups},
      {"publish before delete", Safeguard::kPublishBeforeDelete, kBackups},
      {"copy before delete", Safeguard::kCopyBeforeDelete, kRepair},
      {"primary copy kept", Safeguard::kPrimaryCopyKept, kRepair},
      {"membership check", Safeguard::kMembershipCheck, kRepair}};
  for (const auto& [name, safeguard, scope] : cases) {
    const std::vector<std::string> counterexample = explore_states(scope, safeguard).counterexample;
    std::println("removed '{}': {}", name, testing::PrintToString(counterexample));
    EXPECT_FALSE(counterexample.empty()) << name;
  }
}

}  // namespace
}  // namespace sparsefs::maintenance::pin_protocol
