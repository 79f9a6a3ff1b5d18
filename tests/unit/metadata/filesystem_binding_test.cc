#include "metadata/filesystem_binding.h"

#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

class FilesystemBindingTest : public testing::Test {
 protected:
  FilesystemBindingTest() { put_key(keys::kFormat, encode_format_version(kMinWritableFormatVersion)); }

  void put_key(const std::string& key, const std::string& value = "") {
    unwrap(etcd.execute({.on_success = {etcd::Put{key, value}}}, context));
  }
  void put_node_key(std::string_view prefix, const std::string& node_name) { put_key(std::string(prefix) + node_name); }

  MemoryKeyValueStore etcd;
  const CallContext context{make_deadline(std::chrono::minutes(1))};
};

TEST_F(FilesystemBindingTest, RunningMountStopsOnlyIfOffersAreAsManyAsJoinedNodes) {
  for (const char* name : {"a", "b"}) put_node_key(keys::kStoreVersions, name);
  put_node_key(keys::kRecoveryOffers, "c");
  EXPECT_TRUE(check_filesystem_servable(etcd, context));
  EXPECT_TRUE(has_error_code(wait_for_filesystem(etcd, context), ErrorCode::kConflict));
  put_node_key(keys::kRecoveryOffers, "d");
  EXPECT_TRUE(has_error_code(check_filesystem_servable(etcd, context), ErrorCode::kConflict));
}

TEST_F(FilesystemBindingTest, OfferDoesNotStopAFilesystemInABucket) {
  put_key(keys::kS3Binding);
  put_node_key(keys::kRecoveryOffers, "a");
  EXPECT_TRUE(wait_for_filesystem(etcd, context));
  EXPECT_TRUE(check_filesystem_not_replaced(etcd, context));
  EXPECT_TRUE(check_filesystem_servable(etcd, context));
}

}  // namespace
}  // namespace sparsefs::metadata
