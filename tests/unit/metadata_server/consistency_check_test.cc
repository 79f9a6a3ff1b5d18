#include "metadata_server/consistency_check.h"

#include <gtest/gtest.h>

namespace sparsefs::metadata_server {
namespace {

// Each character stands for the data of one member, and '-' for a member that does not answer.
TEST(ConsistencyCheckTest, ClassifiesTheFirstMemberAtEveryIndex) {
  using enum Consistency;
  const std::vector<std::pair<std::string, Consistency>> cases = {
      {"a", kConsistent},     {"aaa", kConsistent}, {"aba", kConsistent}, {"a-a", kConsistent},
      {"abbaa", kConsistent}, {"a--", kUnknown},    {"aa---", kUnknown},  {"abb", kDiverged},
      {"aabbb", kDiverged},   {"acbbb", kDiverged}, {"a-bbb", kDiverged}, {"ab-", kUndecided},
      {"aabb-", kUndecided},  {"ab", kNoMajority},  {"abc", kNoMajority}, {"aabbc", kNoMajority}};
  for (auto [members, expected] : cases) {
    const auto compare_members = [&](size_t first, size_t second) -> std::optional<bool> {
      if (members[first] == '-' || members[second] == '-') return std::nullopt;
      return members[first] == members[second];
    };
    for (size_t own_index = 0; own_index < members.size(); ++own_index) {
      EXPECT_EQ(classify_consistency(members.size(), own_index, compare_members), expected) << members;
      std::ranges::rotate(members, members.end() - 1);
    }
  }
}

}  // namespace
}  // namespace sparsefs::metadata_server
