#include "store/policy/rebuild_reserve.h"

#include <gtest/gtest.h>

#include <ranges>

namespace sparsefs::store {
namespace {

constexpr uint64_t kCapacity = 1000;

// `racks` has one letter for each node, or '-' for a node without a rack.
PlacementMap create_map(std::string_view racks) {
  PlacementMap map;
  for (const char rack : racks)
    map.update_member({std::to_string(map.members().size()), "", rack == '-' ? "" : std::string(1, rack)});
  return map;
}

// Returns what the hosts may still write. The nodes after those of `used_bytes` are lost.
uint64_t compute_available_bytes(std::string_view racks, ErasureScheme scheme,
                                 const std::vector<uint64_t>& used_bytes) {
  std::map<NodeIndex, NodeSpace> spaces;
  for (const auto [node, bytes] : std::views::enumerate(used_bytes)) spaces[node] = {kCapacity, kCapacity - bytes};
  uint64_t available_bytes = 0;
  for (const auto& [node, reserve] : compute_rebuild_reserves(create_map(racks), spaces, scheme))
    available_bytes += spaces.at(node).free_bytes - reserve;
  return available_bytes;
}

TEST(RebuildReserve, CoversTheNodesThatCanBeReplaced) {
  EXPECT_EQ(compute_available_bytes("------", {4, 2}, std::vector<uint64_t>(6)), 6 * kCapacity);
  EXPECT_NEAR(compute_available_bytes("-------", {4, 2}, std::vector<uint64_t>(7)), 6 * kCapacity, 7);
  EXPECT_EQ(compute_available_bytes("----------", {4, 2}, std::vector<uint64_t>(10)), 8 * kCapacity);
}

TEST(RebuildReserve, SpaceOfTheHostsIsTheSameAfterEachRebuild) {
  EXPECT_NEAR(compute_available_bytes("-----", {1, 2}, {480, 480, 480, 480, 480}), 600, 5);
  EXPECT_NEAR(compute_available_bytes("-----", {1, 2}, {600, 600, 600, 600}), 600, 5);
  EXPECT_NEAR(compute_available_bytes("-----", {1, 2}, {800, 800, 800}), 600, 5);
}

TEST(RebuildReserve, NewEmptyNodeTakesNoSpaceFromFullOnes) {
  EXPECT_EQ(compute_available_bytes("---", {1, 2}, {900, 900, 900}), 300);
  EXPECT_NEAR(compute_available_bytes("----", {1, 2}, {900, 900, 900, 0}), 300, 4);
}

TEST(RebuildReserve, OverfullStoreLeavesTheHostsNothing) {
  EXPECT_EQ(compute_available_bytes("----", {1, 2}, {800, 800, 800, 800}), 0);
}

TEST(RebuildReserve, RacksDoNotChangeIt) {
  EXPECT_NEAR(compute_available_bytes("aaabbbccc", {4, 2}, std::vector<uint64_t>(9)), 7 * kCapacity, 9);
}

TEST(RebuildReserve, CoversTheLargestNode) {
  const std::map<NodeIndex, NodeSpace> spaces{{0, {100, 100}}, {1, {100, 100}}, {2, {100, 100}}, {3, {300, 300}}};
  const std::map<NodeIndex, uint64_t> expected{{0, 50}, {1, 50}, {2, 50}, {3, 150}};
  EXPECT_EQ(compute_rebuild_reserves(create_map("----"), spaces, {1, 2}), expected);
}

}  // namespace
}  // namespace sparsefs::store
