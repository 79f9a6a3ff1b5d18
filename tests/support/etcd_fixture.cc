#include "support/etcd_fixture.h"

#include "etcd/grpc_call.h"
#include "etcd/restore_generation.h"
#include "etcd/rpc_fields.h"
#include "metadata/keys.h"
#include "metadata/locks/lock_keys.h"
#include "net/certificates.h"
#include "net/socket.h"

namespace sparsefs {
namespace {

std::unique_ptr<TestEtcd> shared_etcd;

class SharedEtcdEnvironment : public testing::Environment {
  void TearDown() override { shared_etcd.reset(); }
};
const auto* const environment = testing::AddGlobalTestEnvironment(new SharedEtcdEnvironment);

// Whether a TxnRequest, or one that is nested in it, has an operation of `kind` in either branch.
bool has_operation(std::string_view request, uint64_t kind) {
  const etcd::ProtobufMessage transaction = etcd::ProtobufMessage::parse(request).value();
  for (const uint64_t branch : {etcd::rpc::txn_request::kSuccess, etcd::rpc::txn_request::kFailure}) {
    for (const std::string_view bytes : transaction.list_bytes(branch)) {
      const etcd::ProtobufMessage operation = etcd::ProtobufMessage::parse(bytes).value();
      if (operation.has_field(kind) || has_operation(operation.get_bytes(etcd::rpc::operation::kTxn), kind))
        return true;
    }
  }
  return false;
}

bool has_put(std::string_view body) {
  return has_operation(body.substr(etcd::kGrpcPrefixSize), etcd::rpc::operation::kPut);
}

// The grant of a lock does not count, although it deletes the tokens of other holders.
bool has_deletion(std::string_view body) {
  if (has_put(body) && body.contains(metadata::keys::kLockTokens)) return false;
  return has_operation(body.substr(etcd::kGrpcPrefixSize), etcd::rpc::operation::kDeleteRange);
}

}  // namespace

format::Revision make_revision(uint64_t number) {
  return {number, number, 1, format::ChunkRef{{number, compute_hash({as_byte_span(std::to_string(number))})}, 100}};
}

TestEtcd::TestEtcd() : directory(std::filesystem::temp_directory_path() / ("meta-test-" + generate_random_id())) {
  // A loopback address of its own keeps other processes from taking the ports.
  const Hash random = compute_hash({as_byte_span(directory.string())});
  const std::string host = std::format("127.{}.{}.2", random.bytes[0] | 1, random.bytes[1]);
  unwrap(net::create_certificate_authority(directory / "ca"));
  tls = unwrap(net::issue_certificate(directory / "ca", "test", {host, "127.0.0.1"}, directory / "tls"));
  http = unwrap(net::HttpClient::create(tls));
  const File client_socket = unwrap(net::open_listener(host + ":0"));
  const File peer_socket = unwrap(net::open_listener(host + ":0"));
  options = {"meta-0", directory / "data", std::format("{}:{}", host, unwrap(net::get_local_port(client_socket))),
             std::format("{}:{}", host, unwrap(net::get_local_port(peer_socket)))};
  options.members = {{options.name, options.peer_address}};
}

TestEtcd::~TestEtcd() {
  stop();
  std::filesystem::remove_all(directory);
}

void TestEtcd::start() {
  const auto has_started = std::make_shared<std::atomic<bool>>();
  supervisor_ = std::jthread([this, has_started](const std::stop_token& stop_token) {
    const auto programs = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "../libexec/sparsefs";
    unwrap(
        metadata_server::run_metadata_server(options, tls, *http, programs, [&] { *has_started = true; }, stop_token));
  });
  wait_until([&] { return has_started->load(); });
}

FaultProxy::FaultProxy(TestEtcd& etcd) : etcd_(etcd) {
  server_ =
      unwrap(net::HttpServer::start({"127.0.0.1:0", etcd.tls}, [this](std::unique_ptr<net::PendingRequest> pending) {
        pending->accept([this](net::HttpRequest request, net::HttpResponder responder) {
          pool_.submit([this, request = std::move(request), responder = std::move(responder)]() mutable {
            forward_request(request, std::move(responder));
          });
        });
      }));
}

void FaultProxy::forward_request(const net::HttpRequest& request, net::HttpResponder responder) {
  const std::string body(as_string_view(request.body.at(0).span()));
  if (before_request) before_request(body);
  bool drops_reply = false;
  if (has_put(body) || has_deletion(body)) {
    const MutexLock lock(mutex_);
    // Each copy of a transaction has a log record with another ID.
    const auto strip_record = [](std::string_view write) {
      return write.substr(0, write.find(etcd::kLogRecordPrefix));
    };
    const bool is_first = !std::ranges::contains(writes_, strip_record(body), strip_record);
    if (is_first) writes_.push_back(body);
    if (is_first && has_put(body)) ++update_count;
    if (delays_writes || (delayed_text && body.contains(*delayed_text))) {
      ++delayed_write_count;
      return;
    }
    drops_reply = drops_all_replies || (drops_first_reply && is_first);
  }
  auto response = send_body(body);
  if (drops_reply) ++dropped_reply_count;
  if (response && !drops_reply) responder(*std::move(response));
}

Result<net::HttpResponse> FaultProxy::send_body(const std::string& body) {
  return etcd_.http->send(etcd_.options.client_address,
                          etcd::make_grpc_request(etcd::rpc::kTransactionMethod, body.substr(etcd::kGrpcPrefixSize)),
                          make_context());
}

void FaultProxy::replay_writes(bool includes_deletions) {
  const MutexLock lock(mutex_);
  for (const std::string& body : writes_) {
    if (includes_deletions || !has_deletion(body)) unwrap(send_body(body));
  }
}

MetadataTest::MetadataTest() {
  // The keys of an earlier test's restore would hold the format version down. The test's clients must not see them.
  etcd::EtcdClient cleaner{*server.http, {{server.options.client_address}}};
  unwrap(cleaner.execute(
      {.on_success = {etcd::make_prefix_delete(metadata::keys::kAll), etcd::make_prefix_delete("sparsefs-lock/"),
                      etcd::Delete{metadata::keys::kRestoreEndTime}, etcd::Delete{etcd::kRestoreGenerationKey}}},
      context));
  names = unwrap(metadata::Namespace::open(etcd, context));
  EXPECT_EQ(etcd.get_format_version(), etcd::kSupportedFormatVersion);
}

TestEtcd& MetadataTest::get_shared_etcd() {
  if (!shared_etcd) {
    shared_etcd = std::make_unique<TestEtcd>();
    shared_etcd->start();
  }
  return *shared_etcd;
}

std::unique_ptr<metadata::Session> MetadataTest::start_host(etcd::KeyValueStore& client, const std::string& name,
                                                            Duration heartbeat_interval) {
  return unwrap(metadata::start_session(client, {name, name + ":1", heartbeat_interval}, make_context()));
}

metadata::CommitRequest MetadataTest::make_commit(const metadata::PinnedInode& base, uint64_t revision_number) {
  return {.commit_id = generate_random_id(),
          .base_pin = base.pin,
          .revision = make_revision(revision_number),
          .mtime = get_wall_time()};
}

metadata::Inode MetadataTest::create(metadata::InodeId parent, const std::string& name, uint32_t mode) {
  return unwrap(names->create({parent, name}, {.mode = mode}, context));
}

metadata::CommitResult MetadataTest::commit_revision(metadata::Session& session, metadata::InodeId id,
                                                     uint64_t revision_number) {
  return unwrap(session.commit(make_commit(unwrap(session.pin_head(id, {}, context)), revision_number), context));
}

std::map<std::string, std::string> MetadataTest::read_keys(std::string_view prefix) {
  std::map<std::string, std::string> values;
  const auto add_key = [&](const etcd::KeyValue& key) {
    values[key.key] = key.value;
    return Status();
  };
  unwrap(etcd.scan(std::string(prefix), 0, add_key, context));
  return values;
}

}  // namespace sparsefs
