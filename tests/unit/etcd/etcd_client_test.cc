#include "etcd/grpc_call.h"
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

// Answers every request with `response`.
std::unique_ptr<net::HttpServer> start_fake_member(const net::TlsOptions& tls, const net::HttpResponse& response) {
  return unwrap(net::HttpServer::start({"127.0.0.1:0", tls}, [response](std::unique_ptr<net::PendingRequest> request) {
    request->discard_body_and_respond(response);
  }));
}

TEST_F(EtcdClientTest, FailsOverFromAMemberWithABadCertificate) {
  const auto tls =
      unwrap(net::issue_certificate(server.directory / "ca", "renamed", {"old-name"}, server.directory / "renamed"));
  const auto renamed_member = start_fake_member(tls, {.status = 400});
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

TEST_F(EtcdClientTest, ClassifiesErrorsByTheirMessage) {
  for (const auto& [message, expected] : std::map<std::string, ErrorCode>{
           {"etcdserver: mvcc: database space exceeded", ErrorCode::kNoSpace},
           {"etcdserver: mvcc: required revision has been compacted", ErrorCode::kConflict},
           {"grpc: received message larger than max (5242880 vs. 4194304)", ErrorCode::kTooLarge}}) {
    const auto member = start_fake_member(server.tls, {200, {{"grpc-status", "8"}, {"grpc-message", message}}});
    EtcdClient client(*server.http, {{std::format("127.0.0.1:{}", member->get_port())}});
    EXPECT_TRUE(has_error_code(client.get("key", make_context(std::chrono::seconds(2))), expected)) << message;
  }
}

TEST_F(EtcdClientTest, NeverTakesAMalformedReplyForAnAbsentKey) {
  // Revision 1, success, and one empty range.
  const std::string valid("\x0a\x02\x18\x01\x10\x01\x1a\x02\x0a\x00", 10);
  const net::HttpHeaders success{{"grpc-status", "0"}};
  const auto get_key = [&](const net::HttpResponse& response, const CallContext& call_context) {
    const auto member = start_fake_member(server.tls, response);
    return EtcdClient(*server.http, {{std::format("127.0.0.1:{}", member->get_port())}}).get("key", call_context);
  };
  EXPECT_FALSE(unwrap(get_key({200, success, make_grpc_body(valid)}, context)).has_value());
  EXPECT_ERROR(get_key({200, success}, context), kCorrupt);
  EXPECT_ERROR(get_key({200, success, make_grpc_body("")}, context), kCorrupt);
  EXPECT_ERROR(get_key({200, success, make_grpc_body(valid.substr(0, 9))}, context), kCorrupt);
  EXPECT_ERROR(get_key({200, success, {make_grpc_body(valid).front().slice(0, kGrpcPrefixSize + 6)}}, context),
               kCorrupt);
  EXPECT_ERROR(get_key({200, {}, make_grpc_body(valid)}, make_context(Duration(300))), kUnavailable);
}

// etcd's flow-control window is 1 MiB, and a connection outlives many windows and failed calls.
TEST_F(EtcdClientTest, SendsRequestsLargerThanTheFlowControlWindow) {
  for (const char byte : {'a', 'b', 'c'}) {
    const std::string value(1400 * kKiB, byte);
    unwrap(etcd.execute({.on_success = {Put{"large", value}}}, context));
    EXPECT_ERROR(etcd.execute({.on_success = {Put{"large", std::string(4 * kMiB, byte)}}}, context), kTooLarge);
    EXPECT_TRUE(unwrap(etcd.get("large", context)).value().value == value);
  }
}

}  // namespace
}  // namespace sparsefs::etcd
