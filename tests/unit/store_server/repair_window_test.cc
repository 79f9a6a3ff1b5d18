#include "store_server/repair_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr uint64_t kFragmentSize = 384 * kKiB;

class RepairWindowTest : public testing::Test {
 protected:
  struct Outcome {
    double bytes_per_second = 0;
    SteadyClock::duration max_queue_delay{};
  };

  // Reads fragments for 20 s through one FIFO link. Returns the figures of the last 10 s.
  Outcome run_transfers(double bandwidth, Duration round_trip_time, bool has_clients) {
    const auto transfer_time = std::chrono::round<SteadyClock::duration>(Seconds(kFragmentSize / bandwidth));
    const SteadyClock::time_point measurement_start = now + 10s;
    std::deque<std::pair<SteadyClock::time_point, RepairWindow::TransferId>> running;
    SteadyClock::time_point link_free_time = now;
    Outcome outcome;
    for (bool is_ending = false; !is_ending || !running.empty(); is_ending = now >= measurement_start + 10s) {
      const Deadline start_time = is_ending ? Deadline::max() : window.compute_start_time(now, has_clients);
      if (!running.empty() && running.front().first <= start_time) {
        now = running.front().first;
        window.finish_transfer(running.front().second, now, has_clients, /*is_sample=*/true);
        running.pop_front();
        continue;
      }
      now = start_time;
      if (now >= measurement_start) {
        outcome.bytes_per_second += kFragmentSize / 10.0;
        outcome.max_queue_delay = std::max(outcome.max_queue_delay, link_free_time - now);
      }
      link_free_time = std::max(link_free_time, now) + transfer_time;
      running.emplace_back(link_free_time + round_trip_time, window.start_transfer(kFragmentSize, now));
    }
    return outcome;
  }

  SteadyClock::time_point now = SteadyClock::time_point() + 1h;
  RepairWindow window;
};

TEST_F(RepairWindowTest, FillsSlowAndDistantLinksWithoutClients) {
  EXPECT_GT(run_transfers(12 * kMiB, 1ms, false).bytes_per_second, 11.5 * kMiB);
  now += 2min;
  EXPECT_GT(run_transfers(kGiB, 20ms, false).bytes_per_second, 0.95 * kGiB);
}

TEST_F(RepairWindowTest, KeepsTheQueueShortAsSoonAsClientsAppear) {
  EXPECT_GT(run_transfers(kGiB, 2ms, false).max_queue_delay, 50ms);
  EXPECT_LT(window.get_limit(true), kFragmentSize);
  const Outcome outcome = run_transfers(kGiB, 2ms, true);
  EXPECT_LT(outcome.max_queue_delay, 15ms);
  EXPECT_GT(outcome.bytes_per_second, 0.9 * kGiB);
}

TEST_F(RepairWindowTest, YieldsToTheQueueOfClientsDownToItsMinimumRate) {
  const double free_rate = run_transfers(12 * kMiB, 1ms, true).bytes_per_second;
  EXPECT_LT(run_transfers(12 * kMiB, 70ms, true).bytes_per_second, free_rate / 3);
  now += 2min;
  run_transfers(12 * kMiB, 1ms, true);
  EXPECT_GT(run_transfers(12 * kMiB, 300ms, true).bytes_per_second, 0.95 * kMiB);
}

TEST_F(RepairWindowTest, TransferThatHangsStopsCounting) {
  window.start_transfer(kFragmentSize, now);
  EXPECT_GT(window.compute_start_time(now, true), now);
  EXPECT_LT(window.compute_start_time(now, true), now + 1s);
}

}  // namespace
}  // namespace sparsefs::store_server
