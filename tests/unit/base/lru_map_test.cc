#include "base/lru_map.h"

#include <gtest/gtest.h>

namespace sparsefs {
namespace {

TEST(LruMapTest, EvictsOnlyTheLeastRecentlyUsedEntry) {
  LruMap<int, int> map(3);
  for (const int key : {1, 2, 3}) map.assign(key, key);
  EXPECT_EQ(map.find(1), 1);
  map.assign(2, 20);
  map.assign(4, 4);
  EXPECT_FALSE(map.find(3));
  EXPECT_EQ(map.find(2), 20);
  map.erase(2);
  map.assign(5, 5);
  EXPECT_FALSE(map.find(2));
  EXPECT_EQ(map.find(1), 1);
}

}  // namespace
}  // namespace sparsefs
