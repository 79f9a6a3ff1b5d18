#include <future>
#include <print>

#include "base/metrics.h"
#include "metadata/store_keys.h"
#include "store/anchor/node_anchor.h"
#include "store/cluster/membership.h"
#include "store/cluster/node_lifecycle.h"
#include "store_server/cluster_fixture.h"
#include "support/anchor_workload.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

class AnchorTest : public StoreClusterTest {
 protected:
  // `racks` has one character for each node; '-' is no rack.
  void create_anchor(std::string_view racks, size_t new_parity_count) {
    parity_count = new_parity_count;
    for (const char rack : racks) add_node({.rack = rack == '-' ? "" : std::string(1, rack)});
    anchor = open_anchor();
    version = unwrap(anchor->create("", context));
  }
  std::unique_ptr<store::Anchor> open_anchor() {
    return unwrap(store::open_anchor({.parity_fragments = parity_count}, *server.http, etcd, context));
  }
  std::jthread start_maintenance(Duration dead_node_timeout = 0ms) {
    return std::jthread(store::run_anchor_maintenance, std::ref(*server.http), std::ref(etcd), parity_count,
                        dead_node_timeout);
  }
  AnchorWorkload start_workload(size_t writer_count = 3) {
    return {[this] { return open_anchor(); }, writer_count, 2};
  }
  void finish_workload(AnchorWorkload& workload) {
    workload.wait_for_updates(20);
    EXPECT_EQ(workload.find_violation(*open_anchor()), "");
    std::println("longest pause: {}", workload.get_longest_pause());
  }
  void write_content(std::string_view content) {
    version = unwrap(anchor->compare_and_swap(version, content, context));
  }
  store::AnchorHealth check_health() { return unwrap(open_anchor()->check_health(context)); }
  Names wait_for_health() {
    store::AnchorHealth health;
    wait_until([&] { return (health = check_health()).problems.empty(); });
    return health.member_names;
  }
  static Names make_names(std::string_view digits) {
    Names names;
    for (const char digit : digits) names.push_back(std::format("store-{}", digit));
    return names;
  }

  size_t parity_count = 1;
  std::unique_ptr<store::Anchor> anchor;
  store::AnchorVersion version;
};

TEST_F(AnchorTest, CreatesReadsAndSwaps) {
  for (int count = 0; count < 4; ++count) add_node();
  anchor = open_anchor();
  EXPECT_ERROR(anchor->read(context), kNotFound);
  version = unwrap(anchor->create("first", context));
  EXPECT_EQ(version.number, 1);
  EXPECT_ERROR(open_anchor()->create("again", context), kExists);
  EXPECT_EQ(check_health().member_names, make_names("012"));

  const store::AnchorVersion first_version = version;
  const std::string largest(store::kMaxAnchorSize, 'x');
  write_content(largest);
  EXPECT_ERROR(anchor->compare_and_swap(version, largest + "x", context), kTooLarge);
  EXPECT_ERROR(anchor->compare_and_swap(first_version, "stale", context), kConflict);
  EXPECT_ERROR(open_anchor()->compare_and_swap({version.number, "other"}, "stale", context), kConflict);
  const store::AnchorValue value = unwrap(open_anchor()->read(context));
  EXPECT_EQ(value.version, version);
  EXPECT_EQ(value.content, largest);
}

TEST_F(AnchorTest, OneOfConcurrentCreatorsWins) {
  for (int count = 0; count < 4; ++count) add_node();
  std::vector<std::future<Result<store::AnchorVersion>>> futures;
  futures.reserve(6);
  for (int count = 0; count < 6; ++count) {
    futures.push_back(std::async(std::launch::async, [&] { return open_anchor()->create("", context); }));
  }
  std::vector<store::AnchorVersion> versions;
  for (auto& future : futures) {
    if (const auto result = future.get(); !has_error_code(result, ErrorCode::kExists))
      versions.push_back(unwrap(result));
  }
  EXPECT_EQ(versions, std::vector{unwrap(open_anchor()->read(context)).version});
}

TEST_F(AnchorTest, NeedsEveryNodeOnlyToPrepareTheStore) {
  for (int count = 0; count < 3; ++count) add_node();
  stop_node(2);
  EXPECT_ERROR(open_anchor()->create("", context.with_timeout(300ms)), kUnavailable);
  start_node(2);
  unwrap(open_anchor()->prepare_store(context));
  stop_node(0);
  EXPECT_ERROR(open_anchor()->read(context), kNotFound);
  EXPECT_EQ(unwrap(open_anchor()->create("", context)).number, 1);
}

TEST_F(AnchorTest, SteadyStateTakesOneRoundDespiteReadersAndHungDisks) {
  create_anchor("-----", 2);
  set_faults(0, {.stall_puts = true});
  set_faults(1, {.latency_ms = 60'000});
  const auto reader = open_anchor();
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(unwrap(reader->read(context)).version, version);
    const double round_count = collect_metric_totals().at("anchor_rounds");
    write_content(std::to_string(count));
    EXPECT_EQ(collect_metric_totals().at("anchor_rounds"), round_count + 1);
  }
}

TEST_F(AnchorTest, IsLinearizableUnderInjectedFaults) {
  create_anchor("-----", 2);
  AnchorWorkload workload = start_workload();
  set_all_faults({.latency_ms = 1, .error_rate = 0.15, .corrupt_rate = 0.1, .drop_reply_rate = 0.15});
  workload.wait_for_updates(60);
  finish_workload(workload);
  for (const char* kind : {"error", "corrupt", "drop_reply"}) EXPECT_GT(count_injected_faults(kind), 0) << kind;
}

TEST_F(AnchorTest, IsLinearizableWhileItGrowsDrainsAndLosesDisks) {
  create_anchor("-", 1);
  const std::jthread first_maintenance = start_maintenance();
  const std::jthread second_maintenance = start_maintenance();
  AnchorWorkload workload = start_workload();
  for (const char* expected : {"01", "012", "012"}) {
    add_node();
    EXPECT_EQ(wait_for_health(), make_names(expected));
  }
  for (size_t node = 0; node < 3; ++node) {
    replace_disk(node);
    EXPECT_EQ(wait_for_health().size(), 3);
  }
  for (size_t node = 0; node < 4; ++node) {
    add_node();
    unwrap(store::drain_store_node(etcd, nodes[node].options.name, 1, context));
    unwrap(
        store::remove_store_node(*server.http, etcd, nodes[node].options.name, /*is_forced=*/node % 2 == 0, context));
    stop_node(node);
    workload.wait_for_updates(5);
  }
  finish_workload(workload);
  // This client knows only the first node, which is gone.
  EXPECT_GT(unwrap(anchor->read(context)).version.number, version.number);
}

TEST_F(AnchorTest, SurvivesTheLossOfARackAndThenOfTwoNodes) {
  create_anchor("112233333", 2);
  EXPECT_TRUE(check_health().can_survive_rack_loss);
  AnchorWorkload workload = start_workload();
  for (const size_t node : {0, 1}) stop_node(node);
  workload.wait_for_updates(20);
  EXPECT_EQ(check_health().problems.size(), 2);
  const std::jthread maintenance = start_maintenance();
  wait_until([&] { return !std::ranges::contains(check_health().member_names, "store-0"); });
  for (const size_t node : {2, 3}) stop_node(node);
  finish_workload(workload);
}

TEST_F(AnchorTest, OneOfTwoMembersSufficesOnceTheOtherIsLost) {
  create_anchor("--", 1);
  AnchorWorkload workload = start_workload();
  for (size_t node = 0; node < 2; ++node) {
    const std::jthread maintenance = start_maintenance();
    replace_disk(node);
    EXPECT_EQ(wait_for_health(), make_names("01"));
    workload.wait_for_updates(5);
  }
  stop_node(0);
  unwrap(store::remove_store_node(*server.http, etcd, "store-0", /*is_forced=*/true, context));
  finish_workload(workload);
}

class AnchorTieTest : public AnchorTest {
 protected:
  void delete_grants() { unwrap(etcd.execute({.on_success = {etcd::Delete{metadata::keys::kAnchorGrants}}}, context)); }
  // Returns once the tie-breaker knows the four members.
  void create_registered_anchor() {
    delete_grants();  // Of an earlier test.
    create_anchor("1122", 1);
    const std::jthread maintenance = start_maintenance(1h);
    wait_until([&] { return unwrap(etcd.get(metadata::keys::kAnchorGrants, context)).has_value(); });
  }
  // The timeout is longer than a move takes.
  void expect_no_quorum() {
    const std::jthread maintenance = start_maintenance();
    EXPECT_ERROR(open_anchor()->read(context.with_timeout(6s)), kUnavailable);
  }
};

TEST_F(AnchorTieTest, SurvivesTheLossOfEitherRack) {
  create_registered_anchor();
  const std::jthread maintenance = start_maintenance(1h);
  AnchorWorkload workload = start_workload();
  for (const size_t first_node : {0, 2}) {
    const auto read_grants = [&] { return unwrap(etcd.get(metadata::keys::kAnchorGrants, context))->value; };
    for (const size_t node : {first_node, first_node + 1}) stop_node(node);
    workload.wait_for_updates(20);
    const std::string grants = read_grants();
    for (const size_t node : {first_node, first_node + 1}) start_node(node);
    EXPECT_EQ(wait_for_health(), make_names("0123"));
    wait_until([&] { return read_grants() != grants; });
  }
  finish_workload(workload);
}

TEST_F(AnchorTieTest, RefusesTheHalfThatMissedUpdatesEvenAfterEtcdLostItsData) {
  create_registered_anchor();
  for (const size_t node : {2, 3}) stop_node(node);
  {
    const std::jthread maintenance = start_maintenance();
    write_content("in rack 1");
  }
  for (const size_t node : {0, 1}) stop_node(node);
  for (const size_t node : {2, 3}) start_node(node);
  expect_no_quorum();
  delete_grants();
  expect_no_quorum();
  for (const size_t node : {0, 1}) start_node(node);
  EXPECT_EQ(unwrap(open_anchor()->read(context)).content, "in rack 1");
}

TEST_F(AnchorTest, ErasedDiskDoesNotVote) {
  create_anchor("---", 1);
  stop_node(2);
  write_content("on two nodes");
  stop_node(1);
  replace_disk(0);
  start_node(2);
  // Longer than the catch-up of node 2.
  const auto result = open_anchor()->read(context.with_timeout(4s));
  ASSERT_TRUE(has_error_code(result, ErrorCode::kUnavailable));
  EXPECT_TRUE(result.error().message.contains("store-0: it has another disk")) << result.error().message;
  start_node(1);
  EXPECT_EQ(unwrap(open_anchor()->read(context)).content, "on two nodes");
}

TEST_F(AnchorTest, ReportsAnErasedMajorityOnlyIfEveryNodeAnswers) {
  create_anchor("----", 1);
  stop_node(3);
  for (const size_t node : {0, 1}) replace_disk(node);
  EXPECT_ERROR(anchor->read(context.with_timeout(1500ms)), kUnavailable);
  start_node(3);
  EXPECT_ERROR(anchor->read(context), kCorrupt);
}

TEST_F(AnchorTest, OldCopyOfADiskCatchesUpBeforeItVotes) {
  create_anchor("---", 1);
  const std::filesystem::path disk = nodes[0].options.data_directory;
  stop_node(0);
  std::filesystem::copy(disk, directory / "copy");
  start_node(0);
  wait_for_health();
  set_faults(2, {.stall_puts = true});
  write_content("on two nodes");
  stop_node(0);
  stop_node(2);
  std::filesystem::remove_all(disk);
  std::filesystem::rename(directory / "copy", disk);
  set_faults(1, {.latency_ms = 1000});  // The two outdated nodes answer first.
  start_node(2);
  start_node(0);
  EXPECT_EQ(unwrap(open_anchor()->read(context)).content, "on two nodes");
}

TEST_F(AnchorTest, IsFoundWithoutEtcdFromAnOutdatedMap) {
  create_anchor("-", 1);
  const store::PlacementMap first_map = unwrap(store::read_placement_map(etcd, context));
  for (int count = 0; count < 3; ++count) add_node();
  unwrap(store::drain_store_node(etcd, "store-0", 1, context));
  unwrap(store::move_anchor_off_node(*server.http, etcd, "store-0", /*is_lost=*/false, context));
  write_content("moved");
  const auto fail = [](const CallContext&) -> Result<store::PlacementMap> {
    return make_error(ErrorCode::kUnavailable, "etcd is down");
  };
  const auto client = store::open_node_anchor(*server.http, first_map, fail, parity_count);
  EXPECT_EQ(unwrap(client->read(context)).content, "moved");
}

TEST_F(AnchorTest, FollowsNodesToNewAddresses) {
  create_anchor("---", 1);
  for (size_t node = 0; node < nodes.size(); ++node) stop_node(node);
  for (size_t node = 0; node < nodes.size(); ++node) {
    std::string& address = nodes[node].options.listen_address;
    address = address.substr(0, address.rfind(':')) + ":0";
    start_node(node);
  }
  write_content("moved");
  const std::jthread maintenance = start_maintenance();
  EXPECT_EQ(wait_for_health(), make_names("012"));
}

TEST_F(AnchorTest, ForcedCreationReplacesALostMajority) {
  create_anchor("-----", 1);
  write_content("survivor");
  const auto recovery = open_anchor();
  stop_node(0);
  EXPECT_EQ(unwrap(recovery->read(context)).content, "survivor");
  stop_node(1);
  EXPECT_ERROR(open_anchor()->create("", context.with_timeout(300ms)), kUnavailable);
  EXPECT_EQ(unwrap(open_anchor()->read_surviving_value(context)).content, "survivor");
  EXPECT_ERROR(recovery->force_create({version.number - 1, version.tag}, "from an older survivor", context), kConflict);
  const store::AnchorVersion forced_version = unwrap(recovery->force_create(version, "forced", context));
  EXPECT_GT(forced_version.number, version.number + 1);
  EXPECT_ERROR(open_anchor()->force_create(version, "forced again", context), kConflict);

  start_node(0);
  start_node(1);
  EXPECT_ERROR(anchor->compare_and_swap(version, "from the old writer", context), kUnavailable);
  EXPECT_EQ(unwrap(anchor->read(context)).version, forced_version);
  EXPECT_EQ(wait_for_health(), make_names("234"));
}

}  // namespace
}  // namespace sparsefs::store_server
