#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::etcd {
namespace {

TEST(Scan, VisitsEveryKeyOnceWhateverTheKeysHaveInCommon) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    std::mt19937_64 random(seed);
    const std::string prefix = seed % 2 == 0 ? "table/" : "table\xff";
    const std::string alphabet("\xff\0z\xfe", 2 + seed % 3);
    std::set<std::string> expected;
    for (int cluster = 0; cluster < 6; ++cluster) {
      const std::string common = prefix + std::string(random() % 8, alphabet[random() % alphabet.size()]);
      for (size_t count = random() % 6000; count > 0; --count) {
        std::string key = common;
        for (size_t length = random() % 24; length > 0; --length) key += alphabet[random() % alphabet.size()];
        expected.insert(key);
      }
    }
    std::vector<Operation> puts{Put{"table"}, Put{get_prefix_end(prefix)}};
    for (const std::string& key : expected) puts.emplace_back(Put{key});
    MemoryKeyValueStore store;
    unwrap(store.execute_in_batches(puts, make_context()));
    std::vector<std::string> visited;
    const auto add_key = [&](const KeyValue& key) {
      visited.push_back(key.key);
      return Status();
    };
    unwrap(store.scan(prefix, 0, add_key, make_context()));
    ASSERT_GT(expected.size(), 4000);
    ASSERT_TRUE(std::ranges::equal(visited, expected)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace sparsefs::etcd
