#pragma once

#include <vector>

#include "base/mutex.h"
#include "metadata_server/member_list.h"
#include "metadata_server/startup_rules.h"
#include "net/http_server.h"

// The exchange of StartupState over the peer ports.
namespace sparsefs::metadata_server {

struct ClusterView {
  std::vector<MemberAddress> members;
  bool is_settled = false;           // Whether the running members, if there are any, list `members` as the voters.
  std::vector<StartupState> states;  // In the order of `members`, without the members of other clusters.
  size_t own_index = 0;
  std::vector<std::string> client_addresses;  // The other running members, as far as any of them knows.
};

// Asks the members of `member_list` in parallel, and has it observe the voters that they list. `own_state`, if given,
// stands for this member.
ClusterView query_cluster_view(net::HttpClient& http, const MetadataServerOptions& options, MemberList& member_list,
                               const std::optional<StartupState>& own_state, const CallContext& context);
// Costs etcd less than EtcdAdmin::list_members(). Returns none unless etcd answers.
std::vector<etcd::EtcdMember> query_listed_members(net::HttpClient& http, const std::string& peer_address,
                                                   const CallContext& context);
// Whether etcd or a supervisor answers, in whatever state.
bool is_peer_port_open(net::HttpClient& http, const std::string& peer_address, const CallContext& context);
StartupState query_member_state(net::HttpClient& http, const std::string& peer_address, const CallContext& context);
std::string format_cluster_view(const ClusterView& view);

// Answers on the peer port while etcd is stopped. Thread-safe.
class PeerStateServer {
 public:
  static Result<std::unique_ptr<PeerStateServer>> start(const std::string& listen_address, const net::TlsOptions& tls);

  // Unless `state` is that of a waiting member, the others find this one unreachable, as they do at first.
  void publish_state(StartupState state) EXCLUDES(mutex_);
  // Whether another member has recently reached this server. Each running etcd keeps dialing every voter,
  // and each waiting supervisor polls it. So this is false on a machine whose peer address has moved to another.
  bool is_reached_by_peers() EXCLUDES(mutex_);

 private:
  net::HttpResponse make_response(const std::string& target) EXCLUDES(mutex_);

  Mutex mutex_;
  StartupState state_ GUARDED_BY(mutex_);
  std::optional<SteadyClock::time_point> last_request_time_ GUARDED_BY(mutex_);
  std::unique_ptr<net::HttpServer> server_;
};

}  // namespace sparsefs::metadata_server
