#include <future>

#include "metadata/keys.h"
#include "metadata/session/pin_registry.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

using Fault = MemoryKeyValueStore::Fault;

class PinBacklogTest : public testing::Test {
 protected:
  std::string add_stored_pin() {
    std::string pin_id = registry.add_pin({"session"}, /*inode_id=*/7);
    const etcd::Put put{keys::format_base_pin(pin_id), encode_base_pin({7})};
    registry.set_unresolved({pin_id, unwrap(etcd.execute({.on_success = {put}}, context)).revision, {7, Head()}});
    return pin_id;
  }

  MemoryKeyValueStore etcd;
  PinRegistry registry;
  const CallContext context = make_context();
};

TEST_F(PinBacklogTest, ResolutionEndsWhileOpensAddPins) {
  add_stored_pin();
  size_t resolution_count = 0;
  etcd.set_fault_hook([&](const etcd::Transaction& transaction) {
    if (!transaction.conditions.empty() && ++resolution_count < 10) add_stored_pin();
    return Fault::kNone;
  });
  ASSERT_TRUE(registry.resolve_pins(etcd, context));
  EXPECT_EQ(resolution_count, 1);
}

TEST_F(PinBacklogTest, DeletionKeepsItsProgressAfterAFailure) {
  for (size_t index = 0; index < 2 * etcd::kMaxOperationCount; ++index) registry.release_pin(add_stored_pin());
  size_t request_count = 0;
  etcd.set_fault_hook(
      [&](const etcd::Transaction&) { return ++request_count % 2 == 0 ? Fault::kRequestLost : Fault::kNone; });
  for (int round = 0; round < 5; ++round) std::ignore = registry.delete_released_pins(etcd, context);
  etcd.set_fault_hook({});
  const etcd::Get pins = etcd::make_prefix_get(std::string(keys::kPins));
  EXPECT_EQ(unwrap(etcd.execute({.on_success = {pins}}, context)).counts.at(0), 0);
}

TEST_F(PinBacklogTest, HeartbeatsContinueWhileADeletionIsBlocked) {
  std::promise<void> release;
  std::atomic<bool> is_blocked = false;
  std::atomic<size_t> heartbeat_count = 0;
  etcd.set_fault_hook([&, released = release.get_future().share()](const etcd::Transaction& transaction) {
    if (transaction.on_success.empty()) return Fault::kNone;
    const etcd::Operation& operation = transaction.on_success.front();
    if (std::holds_alternative<etcd::Delete>(operation)) {
      is_blocked = true;
      released.wait();
    } else if (const auto* put = std::get_if<etcd::Put>(&operation)) {
      heartbeat_count += is_blocked && put->key.starts_with(keys::kHosts) ? 1 : 0;
    }
    return Fault::kNone;
  });
  const auto session = unwrap(start_session(etcd, {.name = "host", .heartbeat_interval = Duration(10)}, context));
  unwrap(session->create_upload_pin(context));
  wait_until([&] { return heartbeat_count >= 3; });
  release.set_value();
}

}  // namespace
}  // namespace sparsefs::metadata
