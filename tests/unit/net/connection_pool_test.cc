#include "net/connection_pool.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace sparsefs::net {
namespace {

// Returns how many connections a new pool keeps, of `count` to each of `address_count` addresses. They have no socket.
double count_kept_connections(rlim_t descriptor_limit, size_t address_count, size_t count) {
  rlimit original = {};
  ::getrlimit(RLIMIT_NOFILE, &original);
  const rlimit limit{descriptor_limit, original.rlim_max};
  EXPECT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  ConnectionPool pool;
  ::setrlimit(RLIMIT_NOFILE, &original);
  for (size_t address = 0; address < address_count; ++address) {
    for (size_t index = 0; index < count; ++index) pool.return_connection(std::to_string(address), {});
  }
  return collect_metric_totals().at("http_idle_connections");
}

TEST(ConnectionPoolTest, KeepsFourConnectionsToEachNodeWithinItsShareOfDescriptors) {
  rlimit limit = {};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max < 20'000) GTEST_SKIP() << "the hard limit on descriptors is below 20,000";
  EXPECT_EQ(count_kept_connections(20'000, 1000, 3), 3000);
  EXPECT_EQ(count_kept_connections(20'000, 730, 100), 730 * 4 + 2048);
  EXPECT_EQ(count_kept_connections(20'000, 3000, 3), 5000);
  EXPECT_EQ(count_kept_connections(4096, 1000, 3), 2048);
}

}  // namespace
}  // namespace sparsefs::net
