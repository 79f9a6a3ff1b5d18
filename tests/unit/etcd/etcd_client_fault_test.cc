// EtcdClient against a real etcd that is full, has an alarm, or holds a corrupt record.

#include "etcd/etcd_gateway.h"
#include "etcd/record_checksum.h"
#include "etcd/restore_generation.h"
#include "support/etcd_fixture.h"

namespace sparsefs::etcd {
namespace {

constexpr const char* kKey = "sparsefs/record";
constexpr const char* kValue = R"({"size":3})";

class EtcdClientFaultTest : public testing::Test {
 protected:
  EtcdClientFaultTest() {
    server.options.quota = kMiB;
    server.start();
  }

  Json send_request(const std::string& target, const Json& request) const {
    return Json::parse(unwrap(call_gateway(*server.http, server.options.client_address, target, request, context)));
  }

  void write_stored_value(const std::string& key, const std::string& value) const {
    send_request("/v3/kv/put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}});
  }

  std::string read_stored_value(const std::string& key = kKey) const {
    const Json reply = send_request("/v3/kv/range", {{"key", encode_base64(key)}});
    return decode_base64(reply.at("kvs").at(0).at("value").get<std::string>());
  }

  const CallContext context = make_context();
  TestEtcd server;
  EtcdClient client{*server.http, {{server.options.client_address}}};
};

TEST_F(EtcdClientFaultTest, EntryHasAChecksumFromFormatVersion4AndIsComparedInBothForms) {
  const std::string key = "sparsefs/entry/0000000000000001/name";
  const std::string value = R"({"inode":12,"is_directory":false})";
  const auto has_record = [&](std::string_view expected) {
    const auto conditions = require_record(key, expected);
    return unwrap(client.execute({{conditions.begin(), conditions.end()}}, context)).succeeded;
  };
  EXPECT_FALSE(has_record(value));
  for (const uint64_t version : {3, 4}) {
    write_stored_value(kRestoreGenerationKey, encode_restore_generation({.min_format_version = version}));
    unwrap(client.execute({.on_success = {Put{key, value}}}, context));
    EXPECT_EQ(read_stored_value(key), version == 3 ? value : add_record_checksum(key, value));
    EXPECT_TRUE(has_record(value));
    EXPECT_FALSE(has_record(R"({"inode":1,"is_directory":false})"));
    EXPECT_FALSE(has_record(R"({"inode":123,"is_directory":false})"));
  }
}

TEST_F(EtcdClientFaultTest, RecordsHaveAChecksumFromFormatVersion3) {
  for (const uint64_t version : {2, 3}) {
    write_stored_value(kRestoreGenerationKey, encode_restore_generation({.min_format_version = version}));
    unwrap(client.execute({.on_success = {Put{kKey, kValue}}}, context));
    EXPECT_EQ(read_stored_value(), version == 2 ? kValue : add_record_checksum(kKey, kValue));
    EXPECT_EQ(unwrap(client.get(kKey, context)).value_or(KeyValue()).value, kValue);
  }
  std::string corrupt = read_stored_value();
  corrupt[corrupt.find('3')] = '7';
  write_stored_value(kKey, corrupt);
  EXPECT_ERROR(client.get(kKey, context), kCorrupt);
  EXPECT_ERROR(client.execute({.on_success = {Put{"sparsefs/other"}, Get{kKey}}}, context), kUnavailable);
}

TEST_F(EtcdClientFaultTest, UpdateAtTheQuotaGivesNoSpaceOnlyIfItHasNotApplied) {
  std::string value;
  size_t attempt_count = 0;
  // etcd does not count the size of a nested put, so one is refused only once the database is full.
  wait_until([&] {
    value = std::to_string(++attempt_count) + std::string(kMiB, 'v');
    const auto result = client.execute({.on_success = {Put{kKey, value}}}, make_context(std::chrono::seconds(3)));
    if (result || result.error().code == ErrorCode::kNoSpace) return !result;
    // A slow put that reaches its deadline has an unknown outcome, and does not end the test.
    EXPECT_EQ(result.error().code, ErrorCode::kUnavailable) << result.error().message;
    return false;
  });
  EXPECT_FALSE(unwrap(client.get(kKey, context)).value_or(KeyValue()).value == value);
  EXPECT_TRUE(client.execute({.on_success = {Delete{kKey}}, .ignores_quota = true}, context));
  EXPECT_FALSE(unwrap(client.get(kKey, context)));
}

}  // namespace
}  // namespace sparsefs::etcd
