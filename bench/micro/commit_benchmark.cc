// Measurements for journal/delayed-commits.md, on a single etcd member.
// Run: micro_benchmarks --gtest_filter='CommitBenchmark.*'

#include <latch>
#include <print>

#include "base/metrics.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata {
namespace {

class CommitBenchmark : public MetadataTest {
 protected:
  // Each host commits `commit_count` times on one pin, and all start together.
  void measure_commits(size_t host_count, size_t commit_count, size_t file_count) {
    std::vector<InodeId> ids(file_count);
    for (InodeId& id : ids) id = create(kRootInodeId, generate_random_id()).id;
    const auto session = start_host(etcd, "host");
    const double initial_wait_count = collect_metric_totals()["commit_waits"];
    std::vector<double> latencies(host_count * commit_count);
    std::latch start(static_cast<ptrdiff_t>(host_count));
    std::vector<std::jthread> threads(host_count);
    for (size_t host = 0; host < host_count; ++host) {
      threads[host] = std::jthread([&, host] {
        const PinnedInode base = unwrap(session->pin_head(ids[host % file_count], {}, make_context()));
        start.arrive_and_wait();
        for (size_t index = 0; index < commit_count; ++index) {
          const auto start_time = SteadyClock::now();
          EXPECT_TRUE(session->commit(make_commit(base, 1), make_context()));
          latencies[host * commit_count + index] =
              std::chrono::duration<double, std::milli>(SteadyClock::now() - start_time).count();
        }
      });
    }
    threads.clear();
    std::ranges::sort(latencies);
    std::println("{} hosts, {} files: p50 {:.0f} ms, max {:.0f} ms, {:.2f} waiter writes per commit", host_count,
                 file_count, latencies[latencies.size() / 2], latencies.back(),
                 (collect_metric_totals()["commit_waits"] - initial_wait_count) / latencies.size());
  }
};

TEST_F(CommitBenchmark, Burst) {
  measure_commits(600, 1, 600);
  measure_commits(600, 1, 1);
}

TEST_F(CommitBenchmark, Loop) {
  measure_commits(32, 30, 32);
  measure_commits(32, 30, 1);
}

}  // namespace
}  // namespace sparsefs::metadata
