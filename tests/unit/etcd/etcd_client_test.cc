#include "net/socket.h"
#include "support/etcd_fixture.h"

namespace sparsefs::etcd {
namespace {

using EtcdClientTest = MetadataTest;

TEST(PrefixEndTest, IncrementsTheLastByteThatCanBe) {
  EXPECT_EQ(get_prefix_end("a/"), "a0");
  EXPECT_EQ(get_prefix_end("a\xff\xff"), "b");
  EXPECT_EQ(get_prefix_end(""), std::string(1, '\0'));
}

TEST_F(EtcdClientTest, RunsEitherBranchWithAnyBytes) {
  const std::string key("sparsefs/\0\xff\"", 12);
  const Transaction create_key{{require_absent(key)}, {Put{key, key}}, {Get{key}}};
  const auto created = unwrap(etcd.execute(create_key, context));
  const auto repeated = unwrap(etcd.execute(create_key, context));
  EXPECT_TRUE(created.succeeded);
  EXPECT_FALSE(repeated.succeeded);
  ASSERT_EQ(repeated.results.size(), 1);
  EXPECT_EQ(repeated.results[0].at(0).value, key);
  EXPECT_EQ(repeated.results[0].at(0).create_revision, created.revision);

  const auto overwritten = unwrap(etcd.execute({{require_absent(key)}, {}, {Put{key, "b"}, Get{key}}}, context));
  EXPECT_FALSE(overwritten.succeeded);
  EXPECT_EQ(overwritten.results.at(1).at(0).value, "b");
}

TEST_F(EtcdClientTest, ScansOneRevisionPastTheReplySizeLimit) {
  std::vector<Operation> puts;
  puts.reserve(2500);
  for (int index = 0; index < 2500; ++index)
    puts.emplace_back(Put{std::format("sparsefs/x/{:04}", index), std::string(3000, 'v')});
  unwrap(etcd.execute_in_batches(puts, context));
  int count = 0;
  const auto visit = [&](const KeyValue& key) {
    if (count == 0) unwrap(etcd.execute({.on_success = {make_prefix_delete("sparsefs/x/")}}, context));
    EXPECT_EQ(key.key, std::format("sparsefs/x/{:04}", count++));
    return Status();
  };
  unwrap(etcd.scan("sparsefs/x/", 0, visit, context));
  EXPECT_EQ(count, 2500);
}

TEST_F(EtcdClientTest, ScanThatMakesProgressOutlastsItsTimeout) {
  std::vector<Operation> puts;
  puts.reserve(2500);
  for (int index = 0; index < 2500; ++index) puts.emplace_back(Put{std::format("sparsefs/x/{:04}", index)});
  unwrap(etcd.execute_in_batches(puts, context));
  const CallContext scan_context = make_context(std::chrono::seconds(5));
  int count = 0;
  const auto visit = [&](const KeyValue&) {
    if (count++ == 0) std::this_thread::sleep_until(scan_context.deadline);
    return Status();
  };
  unwrap(etcd.scan("sparsefs/x/", 0, visit, scan_context));
  EXPECT_EQ(count, 2500);
}

TEST_F(EtcdClientTest, FailsOverFromDeadAndSilentMembers) {
  const File silent_socket = unwrap(net::open_listener("127.0.0.1:0"));
  const std::string silent = std::format("127.0.0.1:{}", unwrap(net::get_local_port(silent_socket)));
  const TestEtcd stopped_member;
  const std::string dead = stopped_member.options.client_address;
  // A client starts at a random member.
  for (bool was_resent = false; !was_resent;) {
    EtcdClient client(*server.http, {{dead, silent, server.options.client_address}});
    const auto result = unwrap(client.execute({.on_success = {Get{"sparsefs/format"}}}, context));
    EXPECT_EQ(result.results.at(0).size(), 1);
    was_resent = result.was_resent;
  }

  const auto result = EtcdClient(*server.http, {{dead}}).get("key", make_context(Duration(200)));
  EXPECT_ERROR(result, kUnavailable);
  EXPECT_TRUE(result.error().message.contains("meta.endpoints"));
}

}  // namespace
}  // namespace sparsefs::etcd
