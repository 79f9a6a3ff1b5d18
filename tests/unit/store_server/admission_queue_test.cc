#include "store_server/admission_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/manual_clock.h"

namespace sparsefs::store_server {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  void TearDown() override { queue->close(); }

  void enqueue(const std::string& client, size_t count, Priority priority = Priority::kCommit,
               Deadline deadline = Deadline::max()) {
    for (size_t index = 0; index < count; ++index) {
      queue->enqueue({client, priority, kMiB, deadline}, [this, client](AdmissionPermit permit) {
        (permit ? admitted : rejected) += client;
        if (permit) permits.push_back(std::move(permit));
      });
    }
  }

  void complete_requests(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const AdmissionPermit permit = std::move(permits.front());
      permits.pop_front();
    }
  }

  ManualClock clock;
  std::shared_ptr<AdmissionQueue> queue = std::make_shared<AdmissionQueue>(clock, AdmissionLimits{kMiB, 100});
  std::string admitted;
  std::string rejected;
  std::deque<AdmissionPermit> permits;
};

TEST_F(AdmissionQueueTest, ClientsAlternateWhateverTheirBacklog) {
  enqueue("a", 50);
  enqueue("b", 3);
  EXPECT_EQ(queue->count_running(), 1);
  complete_requests(7);
  EXPECT_EQ(admitted, "aabababa");
}

TEST_F(AdmissionQueueTest, UrgentPrioritiesGoFirstWithoutStarvingOthers) {
  enqueue("-", 1);
  enqueue("m", 20, Priority::kMaintenance);
  enqueue("a", 20, Priority::kReadAhead);
  enqueue("d", 20, Priority::kDemandRead);
  enqueue("c", 20, Priority::kCommit);
  complete_requests(27);
  for (const auto& [client, count] : std::map<char, int>{{'c', 16}, {'d', 8}, {'a', 2}, {'m', 1}}) {
    EXPECT_EQ(std::ranges::count(admitted, client), count) << admitted;
  }
}

TEST_F(AdmissionQueueTest, FullQueueRejectsTheClientWithTheLongestBacklog) {
  enqueue("a", 101);
  enqueue("b", 2);
  EXPECT_EQ(rejected, "aa");
  EXPECT_EQ(queue->count_queued(), 100);
}

TEST_F(AdmissionQueueTest, ExpiredRequestIsRejected) {
  enqueue("a", 1);
  enqueue("b", 1, Priority::kCommit, clock.now() - Duration(1));
  complete_requests(1);
  EXPECT_EQ(admitted + rejected, "ab");
  EXPECT_EQ(queue->count_running(), 0);
}

TEST_F(AdmissionQueueTest, AdaptiveLimitShrinksAfterSlowRequests) {
  queue = std::make_shared<AdmissionQueue>(
      clock, AdmissionLimits{.memory_bytes = 32 * kMiB, .queue_length = 1000, .is_adaptive = true});
  for (const char* client : {"a", "b", "c", "d"}) enqueue(client, 200);
  complete_requests(200);
  EXPECT_EQ(queue->count_running(), 32);
  clock.advance(Duration(1100));
  complete_requests(32);
  EXPECT_EQ(queue->count_running(), 16);
}

TEST_F(AdmissionQueueTest, StalledClientLeavesMemoryForOthers) {
  queue = std::make_shared<AdmissionQueue>(clock, AdmissionLimits{6 * kMiB, 100});
  enqueue("a", 10);
  enqueue("b", 1);
  EXPECT_EQ(admitted, "aab");
}

}  // namespace
}  // namespace sparsefs::store_server
