#include "metadata_server/member_startup.h"

#include <charconv>
#include <random>

#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata_server {
namespace {

using Phase = StartupState::Phase;

// etcd answers this target on its peer port with a JSON array, and a waiting supervisor with an object.
constexpr const char* kStateTarget = "/members";

StartupState decode_member_state(const etcd::Json& json) {
  if (json.is_object()) {
    const etcd::Json& waiting = json.at("sparsefs_waiting_v1");
    return {Phase::kWaiting,
            {waiting.at("term"), waiting.at("index")},
            waiting.at("bootstrap_token"),
            waiting.at("cluster_id")};
  }
  StartupState state{Phase::kRunning};
  for (const etcd::Json& member : json) {
    for (const etcd::Json& url : etcd::get_array(member, "clientURLs"))
      state.client_addresses.push_back(etcd::get_url_address(url));
  }
  return state;
}

}  // namespace

void exclude_foreign_members(std::span<StartupState> states, size_t own_index) {
  if (!states[own_index].has_data()) return;
  for (StartupState& state : states) {
    if ((state.phase != Phase::kRunning && !state.has_data()) || state.cluster_id == states[own_index].cluster_id)
      continue;
    state = {.error = std::format("it belongs to another etcd cluster, {:x} instead of {:x}: check that each member "
                                  "has its disk, and empty the data directories of the cluster to give up",
                                  state.cluster_id, states[own_index].cluster_id)};
  }
}

uint64_t choose_bootstrap_token(std::span<const StartupState> states, size_t own_index) {
  if (own_index != 0 || states.front().bootstrap_token != 0) return states.front().bootstrap_token;
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

StartupStep choose_startup_step(std::span<const StartupState> states, size_t own_index) {
  const auto all_members = [&](auto predicate) { return std::ranges::all_of(states, predicate); };
  if (!all_members([](const StartupState& state) { return state.phase != Phase::kUnreachable; }))
    return StartupStep::kWait;

  // The first member to start can no longer show that it had no data, so it waits until all have seen that.
  const uint64_t token = states[own_index].bootstrap_token;
  if (token != 0 && all_members([&](const StartupState& state) {
        return state.phase == Phase::kRunning || state.bootstrap_token == token;
      })) {
    return StartupStep::kBootstrap;
  }
  if (all_members([](const StartupState& state) { return state.phase == Phase::kWaiting && !state.has_data(); })) {
    return StartupStep::kAgreeToBootstrap;
  }

  // Exactly a quorum starts, newest log first. A leader then needs every vote, so its log is at least the newest one.
  const auto running_count = static_cast<size_t>(std::ranges::count(states, Phase::kRunning, &StartupState::phase));
  const auto newest = std::ranges::max_element(states, {}, &StartupState::log);
  const bool is_next = newest == states.begin() + own_index && newest->log != LogPosition();
  return is_next && running_count <= states.size() / 2 ? StartupStep::kStartFromDisk : StartupStep::kWait;
}

StartupState query_member_state(net::HttpClient& http, const std::string& peer_address, const CallContext& context) {
  const auto response = http.send(peer_address, {.method = "GET", .target = kStateTarget}, context);
  if (!response) return {.error = response.error().message};
  const std::string_view body = response->body.empty() ? "" : as_string_view(response->body.front().span());
  auto state = etcd::decode_json(body, std::format("the reply of {}", peer_address), decode_member_state);
  if (!state) return {.error = state.error().message};
  if (const auto id = response->headers.find("x-etcd-cluster-id"); id != response->headers.end()) {
    std::from_chars(id->second.data(), id->second.data() + id->second.size(), state->cluster_id, 16);
  }
  return *std::move(state);
}

Result<std::unique_ptr<net::HttpServer>> serve_member_state(const std::string& listen_address,
                                                            const net::TlsOptions& tls, LogSummary log,
                                                            const std::atomic<uint64_t>& bootstrap_token) {
  return net::HttpServer::start({listen_address, tls},
                                [log, &bootstrap_token](std::unique_ptr<net::PendingRequest> request) {
                                  // Anything else is Raft traffic of a running member.
                                  if (request->get_header().target != kStateTarget)
                                    return request->reject({.status = 503});
                                  const etcd::Json state = {{"sparsefs_waiting_v1",
                                                             {{"term", log.position.term},
                                                              {"index", log.position.index},
                                                              {"cluster_id", log.cluster_id},
                                                              {"bootstrap_token", bootstrap_token.load()}}}};
                                  request->reject({.body = {Buffer::copy_from(as_byte_span(state.dump()))}});
                                });
}

}  // namespace sparsefs::metadata_server
