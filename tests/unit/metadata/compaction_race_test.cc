// A call that reads at an earlier revision succeeds although etcd compacts that revision in the middle of it.

#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

using Fault = MemoryKeyValueStore::Fault;

class CompactionRaceTest : public testing::Test {
 protected:
  ~CompactionRaceTest() override { store.set_fault_hook(nullptr); }

  // Compacts every revision before each of the next two transactions, which also get `fault`.
  void compact_before_next_transactions(Fault fault = Fault::kNone) {
    remaining_count = 2;
    store.set_fault_hook([this, fault, caller = std::this_thread::get_id()](const etcd::Transaction& transaction) {
      const bool is_filler = transaction.on_success.size() == 1 && transaction.conditions.empty() &&
                             std::holds_alternative<etcd::Put>(transaction.on_success[0]);
      if (is_filler || std::this_thread::get_id() != caller || remaining_count == 0) return Fault::kNone;
      --remaining_count;
      store.compact_revisions(unwrap(store.execute({.on_success = {etcd::Put{"filler"}}}, context)).revision);
      return fault;
    });
  }

  const CallContext context = make_context();
  std::atomic<int> remaining_count = 0;
  MemoryKeyValueStore store;
  const std::unique_ptr<Namespace> directory_tree = unwrap(Namespace::open(store, context));
  const Inode file = unwrap(directory_tree->create({kRootInodeId, "file"}, {.mode = S_IFREG | 0644}, context));
};

TEST_F(CompactionRaceTest, PinWhoseReplyWasLost) {
  const auto session = unwrap(start_session(store, {"host", "host:1", std::chrono::hours(1)}, context));
  compact_before_next_transactions(Fault::kResent);
  EXPECT_EQ(unwrap(session->pin_head(file.id, {}, context)).inode.id, file.id);
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(CompactionRaceTest, LookupOfAnUnseenName) {
  const auto other_host = unwrap(Namespace::open(store, context));
  compact_before_next_transactions();
  EXPECT_EQ(unwrap(other_host->lookup({kRootInodeId, "file"}, context)).id, file.id);
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(CompactionRaceTest, Listing) {
  compact_before_next_transactions();
  EXPECT_EQ(unwrap(directory_tree->list_directory(kRootInodeId, "", context)).size(), 1);
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(CompactionRaceTest, AttributeChangeOfADirectory) {
  compact_before_next_transactions();
  remaining_count = 3;
  EXPECT_EQ(unwrap(directory_tree->set_attributes(kRootInodeId, {.uid = 7}, context)).uid, 7);
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(CompactionRaceTest, AttributeChangeWhoseReplyWasLost) {
  compact_before_next_transactions(Fault::kResent);
  remaining_count = 3;
  EXPECT_EQ(unwrap(directory_tree->set_attributes(file.id, {.uid = 7}, context)).uid, 7);
  EXPECT_EQ(remaining_count, 0);
}

}  // namespace
}  // namespace sparsefs::metadata
