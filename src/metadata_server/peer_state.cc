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

struct ListedMember {
  uint64_t voter_id = 0;  // 0 for a learner.
  std::string peer_address;
  std::string client_address;
};

struct PeerReply {
  StartupState state;
  std::vector<ListedMember> members;  // If running.
};

PeerReply decode_reply(const Json& json) {
  if (json.is_object()) {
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
    reply.members.push_back({member.value("isLearner", false) ? 0 : member.at("id").get<uint64_t>(),
                             etcd::get_first_address(member, "peerURLs"),
                             etcd::get_first_address(member, "clientURLs")});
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

void add_listed_members(const MetadataServerOptions& options, const PeerReply& reply, ClusterView& view) {
  for (const ListedMember& member : reply.members) {
    const auto found = std::ranges::find(options.members, member.peer_address, &MemberAddress::peer_address);
    if (found == options.members.end()) continue;
    StartupState& state = view.states[found - options.members.begin()];
    if (member.voter_id != 0) state.voter = {reply.state.cluster_id, member.voter_id};
    if (state.phase == Phase::kRunning && !member.client_address.empty() && found->name != options.name &&
        !std::ranges::contains(view.client_addresses, member.client_address)) {
      view.client_addresses.push_back(member.client_address);
    }
  }
}

}  // namespace

ClusterView query_cluster_view(net::HttpClient& http, const MetadataServerOptions& options,
                               const StartupState& own_state, const CallContext& context) {
  ClusterView view;
  std::vector<std::future<PeerReply>> futures;
  for (const MemberAddress& member : options.members) {
    if (member.name == options.name) view.own_index = futures.size();
    futures.push_back(std::async(std::launch::async, [&] {
      return member.name == options.name ? PeerReply{own_state} : query_peer(http, member.peer_address, context);
    }));
  }
  std::vector<PeerReply> replies;
  replies.reserve(futures.size());
  for (auto& future : futures) view.states.push_back(replies.emplace_back(future.get()).state);
  exclude_foreign_members(view.states, view.own_index);
  for (size_t index = 0; index < replies.size(); ++index) {
    if (view.states[index].phase == Phase::kRunning) add_listed_members(options, replies[index], view);
  }
  return view;
}

StartupState query_member_state(net::HttpClient& http, const std::string& peer_address, const CallContext& context) {
  return query_peer(http, peer_address, context).state;
}

std::string format_cluster_view(const MetadataServerOptions& options, const ClusterView& view) {
  std::string text;
  for (size_t index = 0; index < view.states.size(); ++index) {
    const StartupState& state = view.states[index];
    text += std::format("{}{} ", index == 0 ? "" : "; ", options.members[index].name);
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

net::HttpResponse PeerStateServer::make_response(const std::string& target) {
  const MutexLock lock(mutex_);
  // Any other target is Raft traffic of a running member.
  if (target != kStateTarget || state_.phase != Phase::kWaiting) return {.status = 503};
  const Json reply = {{kWaitingField,
                       {{"log_term", state_.log.term},
                        {"log_index", state_.log.index},
                        {"term", state_.term},
                        {"has_seen_full_stop", state_.has_seen_full_stop},
                        {"is_joining", state_.is_joining},
                        {"bootstrap_token", state_.bootstrap_token},
                        {"cluster_id", state_.cluster_id},
                        {"member_id", state_.member_id}}}};
  return {.body = {Buffer::copy_from(as_byte_span(reply.dump()))}};
}

}  // namespace sparsefs::metadata_server
