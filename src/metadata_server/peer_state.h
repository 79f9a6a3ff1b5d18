#pragma once

#include <vector>

#include "base/mutex.h"
#include "metadata_server/startup_rules.h"
#include "metadata_server/supervisor.h"
#include "net/http_server.h"

// The exchange of StartupState over the peer ports.
namespace sparsefs::metadata_server {

struct ClusterView {
  std::vector<StartupState> states;  // In the order of `members`, without the members of other clusters.
  size_t own_index = 0;
  std::vector<std::string> client_addresses;  // The other running members, as far as any of them knows.
};

// Asks the other members in parallel. `own_state` stands for this one.
ClusterView query_cluster_view(net::HttpClient& http, const MetadataServerOptions& options,
                               const StartupState& own_state, const CallContext& context);
StartupState query_member_state(net::HttpClient& http, const std::string& peer_address, const CallContext& context);
std::string format_cluster_view(const MetadataServerOptions& options, const ClusterView& view);

// Answers on the peer port while etcd is stopped. Thread-safe.
class PeerStateServer {
 public:
  static Result<std::unique_ptr<PeerStateServer>> start(const std::string& listen_address, const net::TlsOptions& tls);

  // Unless `state` is that of a waiting member, the others find this one unreachable, as they do at first.
  void publish_state(StartupState state) EXCLUDES(mutex_);

 private:
  net::HttpResponse make_response(const std::string& target) EXCLUDES(mutex_);

  Mutex mutex_;
  StartupState state_ GUARDED_BY(mutex_);
  std::unique_ptr<net::HttpServer> server_;
};

}  // namespace sparsefs::metadata_server
