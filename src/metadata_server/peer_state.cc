#include "metadata_server/peer_state.h"

#include <charconv>
#include <future>

#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata_server {
namespace {

using etcd::Json;
using Phase = StartupState::Phase;

// etcd answers this target on its peer port with a JSON array, and a waiting supervisor with an object.
constexpr const char* kStateTarget = "/members";
constexpr const char* kWaitingField = "sparsefs_waiting_v2";
constexpr const char* kNewClusterField = "sparsefs_new_cluster";
constexpr Duration kMaxPeerRequestAge = std::chrono::seconds(5);

struct PeerReply {
  StartupState state;
  std::vector<etcd::EtcdMember> members;  // If running.
};

PeerReply decode_reply(const Json& json) {
  if (json.is_object()) {
    if (const auto claim = json.find(kNewClusterField); claim != json.end()) {
      return {{.log = {claim->at("log_term"), claim->at("log_index")},
               .error = "it starts a new cluster",
               .claims_new_cluster = true,
               .is_recovering = claim->at("is_recovering")}};
    }
    if (!json.contains(kWaitingField)) return {{.error = "it waits, but runs another version of sparsefs"}};
    const Json& waiting = json.at(kWaitingField);
    return {{.phase = Phase::kWaiting,
             .log = {waiting.at("log_term"), waiting.at("log_index")},
             .term = waiting.at("term"),
             .has_seen_full_stop = waiting.at("has_seen_full_stop"),
             .is_joining = waiting.at("is_joining"),
             .bootstrap_token = waiting.at("bootstrap_token"),
             .cluster_id = waiting.at("cluster_id"),
             .member_id = waiting.at("member_id")}};
  }
  PeerReply reply{{Phase::kRunning}};
  for (const Json& member : json) {
    reply.members.push_back({member.at("id").get<uint64_t>(), etcd::get_first_address(member, "peerURLs"),
                             etcd::get_first_address(member, "clientURLs"), member.value("isLearner", false),
                             member.value("name", "")});
  }
  return reply;
}

PeerReply query_peer(net::HttpClient& http, const std::string& peer_address, const CallContext& context) {
  const auto response = http.send(peer_address, {.method = "GET", .target = kStateTarget}, context);
  if (!response) return {{.error = response.error().message}};
  if (response->status != 200 || response->body.empty()) return {{.error = "it is starting"}};
  auto reply = etcd::decode_json(as_string_view(response->body.front().span()),
                                 std::format("the reply of {}", peer_address), decode_reply);
  if (!reply) return {{.error = reply.error().message}};
  if (const auto id = response->headers.find("x-etcd-cluster-id"); id != response->headers.end()) {
    std::from_chars(id->second.data(), id->second.data() + id->second.size(), reply->state.cluster_id, 16);
  }
  return *std::move(reply);
}

void add_listed_members(const PeerReply& reply, ClusterView& view) {
  for (const etcd::EtcdMember& member : reply.members) {
    const auto found = std::ranges::find(view.members, member.peer_address, &MemberAddress::peer_address);
    if (found == view.members.end()) continue;
    const size_t index = found - view.members.begin();
    StartupState& state = view.states[index];
    if (!member.is_learner) state.voter = {reply.state.cluster_id, member.id};
    if (state.phase == Phase::kRunning && !member.client_address.empty() && index != view.own_index &&
        !std::ranges::contains(view.client_addresses, member.client_address)) {
      view.client_addresses.push_back(member.client_address);
    }
  }
}

}  // namespace

ClusterView query_cluster_view(net::HttpClient& http, const MetadataServerOptions& options, MemberList& member_list,
                               const std::optional<StartupState>& own_state, const CallContext& context) {
  ClusterView view{member_list.get_members()};
  std::vector<std::future<PeerReply>> futures;
  for (const MemberAddress& member : view.members) {
    const bool is_own = member.peer_address == options.peer_address;
    if (is_own) view.own_index = futures.size();
    futures.push_back(std::async(std::launch::async, [&, is_own] {
      return is_own && own_state ? PeerReply{*own_state} : query_peer(http, member.peer_address, context);
    }));
  }
  std::vector<PeerReply> replies;
  replies.reserve(futures.size());
  for (auto& future : futures) view.states.push_back(replies.emplace_back(future.get()).state);
  if (view.states[view.own_index].phase == Phase::kUnreachable) return view;
  exclude_foreign_members(view.states, view.own_index);
  std::vector<etcd::EtcdMember> listed_members;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (view.states[index].phase != Phase::kRunning) continue;
    add_listed_members(replies[index], view);
    std::ranges::copy(replies[index].members, std::back_inserter(listed_members));
  }
  view.is_settled = member_list.observe_voters(listed_members) && member_list.get_members() == view.members;
  return view;
}

std::vector<etcd::EtcdMember> query_listed_members(net::HttpClient& http, const std::string& peer_address,
                                                   const CallContext& context) {
  return query_peer(http, peer_address, context).members;
}

bool is_peer_port_open(net::HttpClient& http, const std::string& peer_address, const CallContext& context) {
  return http.send(peer_address, {.method = "GET", .target = kStateTarget}, context).has_value();
}

StartupState query_member_state(net::HttpClient& http, const std::string& peer_address, const CallContext& context) {
  return query_peer(http, peer_address, context).state;
}

std::string format_cluster_view(const ClusterView& view) {
  std::string text;
  for (size_t index = 0; index < view.states.size(); ++index) {
    const StartupState& state = view.states[index];
    text += std::format("{}{} ", index == 0 ? "" : "; ", view.members[index].name);
    if (state.phase == Phase::kWaiting) {
      text += std::format("waits with term {}, index {}", state.log.term, state.log.index);
    } else {
      text += state.phase == Phase::kRunning ? "runs etcd" : std::format("is unreachable ({})", state.error);
    }
  }
  return text;
}

Result<std::unique_ptr<PeerStateServer>> PeerStateServer::start(const std::string& listen_address,
                                                                const net::TlsOptions& tls) {
  auto owner = std::make_unique<PeerStateServer>();
  owner->server_ = TRY(net::HttpServer::start({listen_address, tls}, [self = owner.get()](auto request) {
    request->discard_body_and_respond(self->make_response(request->get_header().target));
  }));
  return owner;
}

void PeerStateServer::publish_state(StartupState state) {
  const MutexLock lock(mutex_);
  state_ = std::move(state);
}

bool PeerStateServer::is_reached_by_peers() {
  const MutexLock lock(mutex_);
  return last_request_time_ && SteadyClock::now() < *last_request_time_ + kMaxPeerRequestAge;
}

net::HttpResponse PeerStateServer::make_response(const std::string& target) {
  const MutexLock lock(mutex_);
  last_request_time_ = SteadyClock::now();
  // Any other target is Raft traffic of a running member.
  if (target != kStateTarget || state_.phase != Phase::kWaiting) return {.status = 503};
  const Json reply = {{state_.claims_new_cluster ? kNewClusterField : kWaitingField,
                       {{"log_term", state_.log.term},
                        {"log_index", state_.log.index},
                        {"term", state_.term},
                        {"has_seen_full_stop", state_.has_seen_full_stop},
                        {"is_joining", state_.is_joining},
                        {"is_recovering", state_.is_recovering},
                        {"bootstrap_token", state_.bootstrap_token},
                        {"cluster_id", state_.cluster_id},
                        {"member_id", state_.member_id}}}};
  return {.body = {Buffer::copy_from(as_byte_span(reply.dump()))}};
}

}  // namespace sparsefs::metadata_server
