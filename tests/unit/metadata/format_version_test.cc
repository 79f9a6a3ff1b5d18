#include "metadata/format_version.h"

#include "metadata/keys.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/log_keys.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

class FormatVersionTest : public testing::Test {
 protected:
  void put_key(const std::string& key, const std::string& value) {
    unwrap(store.execute({.on_success = {etcd::Put{key, value}}}, context));
  }
  void register_old_host() {
    put_key(keys::format_host("old"), R"({"name":"gpu-7","peer_address":"","format_version":2})");
  }
  void unregister_old_host() {
    unwrap(store.execute({.on_success = {etcd::Delete{keys::format_host("old")}}}, context));
  }
  FormatState raise_version() { return unwrap(raise_format_version(store, context)); }
  etcd::RestoreGeneration read_generation() {
    return unwrap(
        etcd::decode_restore_generation(unwrap(store.get(etcd::kRestoreGenerationKey, context)).value().value));
  }

  const CallContext context = make_context();
  MemoryKeyValueStore store;
};

TEST_F(FormatVersionTest, RisesOnlyWhenEveryHostAndStoreNodeSupportsIt) {
  register_old_host();
  put_key(keys::kStorePlacement, R"({"members":[{"name":"a","state":"draining"},{"name":"b","state":"removed"}]})");
  unwrap(Namespace::open(store, context));
  const auto session = unwrap(start_session(store, {"new"}, context));
  EXPECT_EQ(raise_version().outdated_processes, (std::vector<std::string>{"host gpu-7", "store node a"}));
  unregister_old_host();
  EXPECT_EQ(raise_version().version, 2);
  unwrap(announce_store_version(store, "a", context));
  EXPECT_EQ(unwrap(read_format_state(store, context)).version, 2);
  EXPECT_EQ(raise_version().version, 4) << "the store is not ready for the anchor";
  put_key(keys::kAnchorPrepared, "");
  EXPECT_EQ(raise_version().version, etcd::kSupportedFormatVersion);
  EXPECT_EQ(unwrap(read_format_version(store, context)), etcd::kSupportedFormatVersion);
}

TEST_F(FormatVersionTest, ProcessThatRegistersJustBeforeTheRisePreventsIt) {
  register_old_host();
  unwrap(Namespace::open(store, context));
  unregister_old_host();
  store.set_fault_hook([&](const etcd::Transaction& transaction) {
    if (!transaction.conditions.empty()) register_old_host();
    return MemoryKeyValueStore::Fault::kNone;
  });
  EXPECT_EQ(raise_version().version, 2);
}

TEST_F(FormatVersionTest, StaysAfterARestoreUntilTheHostsHaveRegisteredAgain) {
  const auto restore_at = [&](Timestamp time) {
    const etcd::Sequence offset = std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count();
    put_key(etcd::kRestoreGenerationKey,
            etcd::encode_restore_generation({.sequence_offset = offset, .min_format_version = 3}));
  };
  put_key(keys::kFormat, encode_format_version(3));
  restore_at(get_wall_time());
  EXPECT_EQ(raise_version().version, 3);
  put_key(keys::kLockGracePeriod, keys::kLiveHolderValue);
  restore_at(get_wall_time() + std::chrono::minutes(71));
  EXPECT_EQ(raise_version().version, 3);
  unwrap(store.execute({.on_success = {etcd::Delete{keys::kLockGracePeriod}}}, context));
  EXPECT_TRUE(unwrap(read_format_state(store, context)).outdated_processes.empty());
  put_key(keys::kLockGracePeriod, keys::kLiveHolderValue);
  restore_at(get_wall_time() - std::chrono::minutes(1));
  EXPECT_EQ(raise_version().version, etcd::kSupportedFormatVersion);
}

TEST_F(FormatVersionTest, StaysAfterASlowRestore) {
  const auto get_past_time = [](int minute_count) {
    const Timestamp time = get_wall_time() - std::chrono::minutes(minute_count);
    return static_cast<uint64_t>(std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count());
  };
  put_key(keys::kFormat, encode_format_version(3));
  put_key(etcd::kRestoreGenerationKey,
          etcd::encode_restore_generation({.sequence_offset = get_past_time(2), .min_format_version = 3}));
  put_key(keys::kRestoreEndTime, std::to_string(get_past_time(0)));
  EXPECT_EQ(raise_version().version, 3);
  put_key(keys::kRestoreEndTime, std::to_string(get_past_time(1)));
  EXPECT_EQ(raise_version().version, etcd::kSupportedFormatVersion);
}

TEST_F(FormatVersionTest, VersionOneRisesDespiteTheRegistrationOfAKilledHost) {
  put_key(keys::kFormat, encode_format_version(1));
  put_key(keys::format_host("killed"), R"({"name":"gpu-7","peer_address":""})");
  EXPECT_EQ(raise_version().version, kMinWritableFormatVersion);
  EXPECT_EQ(read_generation().min_format_version, kMinWritableFormatVersion);
  EXPECT_FALSE(read_generation().random_id.empty());
}

TEST_F(FormatVersionTest, FilesystemThatAnUpgradeLeftWithoutAnIdGetsOneAndKeepsIt) {
  put_key(keys::kFormat, encode_format_version(2));
  put_key(etcd::kRestoreGenerationKey,
          "\"upgrade it\n"
          R"({"is_restoring":false,"min_format_version":2,"sequence_offset":0})");
  register_old_host();
  EXPECT_EQ(raise_version().version, 2);
  const std::string random_id = read_generation().random_id;
  EXPECT_FALSE(random_id.empty());
  unregister_old_host();
  EXPECT_EQ(raise_version().version, etcd::kSupportedFormatVersion);
  EXPECT_EQ(read_generation().random_id, random_id);
}

TEST_F(FormatVersionTest, FirstMountOfANewClusterSeesTheNewestVersion) {
  for (const bool is_store_node : {false, true}) {
    TestEtcd private_server;
    private_server.start();
    etcd::EtcdClient client(*private_server.http, {{private_server.options.client_address}});
    if (is_store_node) {
      unwrap(announce_store_version(client, "a", context));
      unwrap(client.get(keys::kStorePlacement, context));
      EXPECT_EQ(client.get_format_version(), 3);
    }
    unwrap(Namespace::open(client, context));
    EXPECT_EQ(client.get_format_version(), etcd::kSupportedFormatVersion);
  }
}

TEST_F(FormatVersionTest, RunningClientFailsOnceTheVersionExceedsItsOwn) {
  TestEtcd private_server;
  private_server.start();
  etcd::EtcdClient client(*private_server.http, {{private_server.options.client_address}});
  const auto directory_tree = unwrap(Namespace::open(client, context));
  auto generation =
      unwrap(etcd::decode_restore_generation(unwrap(client.get(etcd::kRestoreGenerationKey, context))->value));
  ++generation.min_format_version;
  const etcd::Put rise{etcd::kRestoreGenerationKey, etcd::encode_restore_generation(generation)};
  unwrap(client.execute({.on_success = {rise}}, context));
  EXPECT_ERROR(directory_tree->get_inode(kRootInodeId, context), kUnsupported);
}

}  // namespace
}  // namespace sparsefs::metadata
