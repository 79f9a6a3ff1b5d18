#include "net/certificates.h"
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

// Answers every request with `body` and an error status.
std::unique_ptr<net::HttpServer> start_failing_gateway(const net::TlsOptions& tls, const std::string& body) {
  return unwrap(net::HttpServer::start({"127.0.0.1:0", tls}, [body](std::unique_ptr<net::PendingRequest> request) {
    request->discard_body_and_respond({.status = 400, .body = {Buffer::copy_from(as_byte_span(body))}});
  }));
}

TEST_F(EtcdClientTest, FailsOverFromAMemberWithABadCertificate) {
  const auto tls =
      unwrap(net::issue_certificate(server.directory / "ca", "renamed", {"old-name"}, server.directory / "renamed"));
  const auto renamed_member = start_failing_gateway(tls, "");
  const std::string renamed = std::format("127.0.0.1:{}", renamed_member->get_port());
  // A client starts at a random member.
  for (bool was_resent = false; !was_resent;) {
    EtcdClient client(*server.http, {{renamed, server.options.client_address}});
    was_resent = unwrap(client.execute({.on_success = {Get{"key"}}}, context)).was_resent;
  }
  EXPECT_ERROR(EtcdClient(*server.http, {{renamed, renamed}}).get("key", context), kPermissionDenied);

  // The member with the good certificate may return.
  const TestEtcd stopped_member;
  const auto result = EtcdClient(*server.http, {{renamed, stopped_member.options.client_address}})
                          .get("key", make_context(std::chrono::seconds(1)));
  EXPECT_ERROR(result, kUnavailable);
}

TEST_F(EtcdClientTest, ClassifiesTheErrorsOfAGatewayThatSendsOnlyTheMessageField) {
  for (const auto& [message, expected] : std::map<std::string, ErrorCode>{
           {"etcdserver: mvcc: database space exceeded", ErrorCode::kNoSpace},
           {"etcdserver: mvcc: required revision has been compacted", ErrorCode::kConflict},
           {"grpc: received message larger than max (5242880 vs. 4194304)", ErrorCode::kTooLarge}}) {
    const auto gateway = start_failing_gateway(server.tls, std::format(R"({{"code":8,"message":"{}"}})", message));
    EtcdClient client(*server.http, {{std::format("127.0.0.1:{}", gateway->get_port())}});
    EXPECT_TRUE(has_error_code(client.get("key", make_context(std::chrono::seconds(2))), expected)) << message;
  }
}

}  // namespace
}  // namespace sparsefs::etcd
