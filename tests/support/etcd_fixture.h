#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "etcd/etcd_client.h"
#include "metadata/namespace/namespace.h"
#include "metadata/session/etcd_session.h"
#include "metadata_server/supervisor.h"
#include "net/http_server.h"
#include "support/wait.h"

namespace sparsefs {

template <typename T>
T unwrap(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

#define EXPECT_ERROR(expression, code) EXPECT_TRUE(has_error_code(expression, ErrorCode::code))

inline CallContext make_context(Duration timeout = std::chrono::seconds(120)) { return {make_deadline(timeout)}; }
// A distinct revision for each `number`; its chunks do not exist.
format::Revision make_revision(uint64_t number);

// A real single-member etcd with its own CA, under a supervisor on a thread of this process.
class TestEtcd {
 public:
  TestEtcd();
  ~TestEtcd();

  void start();
  void stop() { supervisor_ = {}; }

  std::filesystem::path directory;
  net::TlsOptions tls;
  metadata_server::MetadataServerOptions options;
  std::unique_ptr<net::HttpClient> http;

 private:
  std::jthread supervisor_;
};

// Forwards requests to etcd, and injects faults into the transactions that write.
class FaultProxy {
 public:
  explicit FaultProxy(TestEtcd& etcd);

  std::string get_address() const { return std::format("127.0.0.1:{}", server_->get_port()); }
  // Sends every write recorded so far once more, oldest first. Without `includes_deletions`, it leaves out those
  // that delete keys.
  void replay_writes(bool includes_deletions = true) EXCLUDES(mutex_);

  std::function<void(const std::string& body)> before_request;  // Set it before the first request.
  std::atomic<bool> drops_first_reply = false;                  // Of each distinct write.
  std::atomic<bool> drops_all_replies = false;                  // Of writes.
  std::atomic<bool> delays_writes = false;  // Records a write and drops the connection, without forwarding it.
  std::atomic<int> update_count = 0;        // Of distinct transactions that put a key.
  std::atomic<int> dropped_reply_count = 0;
  std::atomic<int> delayed_write_count = 0;
  // Each write that contains it is treated as with `delays_writes`. Set it before the first request.
  std::optional<std::string> delayed_text;

 private:
  void forward_request(const net::HttpRequest& request, net::HttpResponder responder) EXCLUDES(mutex_);
  Result<net::HttpResponse> send_body(const std::string& body);

  TestEtcd& etcd_;
  Mutex mutex_;
  std::vector<std::string> writes_ GUARDED_BY(mutex_);
  ThreadPool pool_{"proxy", 16};
  std::unique_ptr<net::HttpServer> server_;
};

// Gives each test an empty filesystem in one shared etcd, with a direct client and one behind a FaultProxy.
class MetadataTest : public testing::Test {
 protected:
  MetadataTest();

  static TestEtcd& get_shared_etcd();
  static std::unique_ptr<metadata::Session> start_host(etcd::KeyValueStore& client, const std::string& name,
                                                       Duration heartbeat_interval = std::chrono::hours(1));
  static metadata::CommitRequest make_commit(const metadata::PinnedInode& base, uint64_t revision_number);

  metadata::Inode create(metadata::InodeId parent, const std::string& name, uint32_t mode = S_IFREG | 0644);
  metadata::Inode get_inode(metadata::InodeId id) { return unwrap(names->get_inode(id, context)); }
  Result<metadata::Inode> lookup(metadata::InodeId parent, const std::string& name) {
    return names->lookup({parent, name}, context);
  }
  // Pins the head, commits and releases the pin.
  metadata::CommitResult commit_revision(metadata::Session& session, metadata::InodeId id, uint64_t revision_number);
  std::map<std::string, std::string> read_keys(std::string_view prefix);

  const CallContext context = make_context();
  TestEtcd& server = get_shared_etcd();
  FaultProxy proxy{server};
  etcd::EtcdClient etcd{*server.http, {{server.options.client_address}}};
  etcd::EtcdClient proxied_etcd{*server.http, {{proxy.get_address()}}};
  std::unique_ptr<metadata::Namespace> names;
};

}  // namespace sparsefs
