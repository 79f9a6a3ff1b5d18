// Which code a put uses when nodes are full, and when it fails with kNoSpace.

#include "store/store_metrics.h"
#include "store_server/cluster_fixture.h"

namespace sparsefs::store_server {
namespace {

using FullStoreTest = StoreClusterTest;

TEST_F(FullStoreTest, EvenlyFullStoreKeepsItsCodeBeforeAndAfterASweep) {
  add_node({.capacity = 2 * kMiB});
  start_cluster(5, {4, 2}, {.capacity = 3 * kMiB});
  const double degraded_count = store::get_store_metrics().degraded_puts.Value();
  Status status;
  for (int seed = 0; status; ++seed) status = store->put(1, store::make_random_chunk(kMiB, seed), context);
  EXPECT_ERROR(status, kNoSpace);
  unwrap(store->sweep({1}, context));
  unwrap(store->put(2, store::make_random_chunk(kMiB, 0), context));
  EXPECT_EQ(store::get_store_metrics().degraded_puts.Value(), degraded_count);
}

TEST_F(FullStoreTest, OneFullNodeAmongEmptyOnesMeansASmallerCode) {
  add_node({.capacity = 64 * kKiB});
  start_cluster(5, {4, 2}, {.capacity = 64 * kMiB});
  unwrap(store->put(1, store::make_random_chunk(kMiB, 0), context));
  const uint64_t initial_count = count_fragments();
  unwrap(store->put(1, store::make_random_chunk(kMiB, 1), context));
  EXPECT_GE(count_fragments(), initial_count + 5);
  EXPECT_EQ(get_node_status(0).fragment_count, 0);
}

TEST_F(FullStoreTest, DeadNodeOffersNoSpace) {
  add_node({.capacity = 64 * kKiB});
  start_cluster(3, {1, 2});
  stop_node(3);
  EXPECT_ERROR(store->put(1, store::make_random_chunk(kMiB, 0), context), kNoSpace);
  EXPECT_ERROR(open_store({2, 2})->put(1, store::make_random_chunk(kMiB, 1), context), kNoSpace);
}

}  // namespace
}  // namespace sparsefs::store_server
