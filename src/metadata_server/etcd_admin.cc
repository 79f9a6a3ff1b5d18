#include "metadata_server/etcd_admin.h"

#include <spdlog/spdlog.h>

#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kStatusTimeout = std::chrono::seconds(10);
constexpr Duration kDefragmentationTimeout = std::chrono::minutes(5);

std::string get_first_address(const etcd::Json& member, const char* field) {
  const etcd::Json& urls = etcd::get_array(member, field);
  return urls.empty() ? "" : etcd::get_url_address(urls.front());
}

Result<std::vector<EtcdMember>> decode_members(std::string_view body) {
  return etcd::decode_json(body, "etcd's member list", [](const etcd::Json& reply) {
    std::vector<EtcdMember> members;
    for (const etcd::Json& member : reply.at("members")) {
      members.push_back({etcd::get_integer(member, "ID"), member.value("name", ""),
                         get_first_address(member, "peerURLs"), get_first_address(member, "clientURLs"),
                         member.value("isLearner", false)});
    }
    return members;
  });
}

}  // namespace

Status EtcdAdmin::check_quorum(const CallContext& context) const {
  // A deletion is accepted when the database is full, and of an absent key it makes no revision.
  TRY(etcd::call_gateway(http_, address_, "/v3/kv/deleterange", {{"key", etcd::encode_base64("sparsefs-absent")}},
                         context));
  return {};
}

Result<EtcdMemberStatus> EtcdAdmin::get_status(const CallContext& context) const {
  const std::string body =
      TRY(etcd::call_gateway(http_, address_, "/v3/maintenance/status", etcd::Json::object(), context));
  return etcd::decode_json(body, "etcd's status", [](const etcd::Json& reply) {
    return EtcdMemberStatus{etcd::get_integer(reply.at("header"), "member_id"), etcd::get_integer(reply, "leader"),
                            etcd::get_integer(reply, "dbSize"), etcd::get_integer(reply, "dbSizeInUse")};
  });
}

Result<std::vector<EtcdMember>> EtcdAdmin::list_members(const CallContext& context) const {
  return decode_members(
      TRY(etcd::call_gateway(http_, address_, "/v3/cluster/member/list", etcd::Json::object(), context)));
}

Result<std::vector<EtcdMember>> EtcdAdmin::add_learner(const std::string& peer_address,
                                                       const CallContext& context) const {
  const etcd::Json request = {{"peerURLs", etcd::Json::array({"https://" + peer_address})}, {"isLearner", true}};
  return decode_members(TRY(etcd::call_gateway(http_, address_, "/v3/cluster/member/add", request, context)));
}

Status EtcdAdmin::promote_learner(uint64_t id, const CallContext& context) const {
  TRY(etcd::call_gateway(http_, address_, "/v3/cluster/member/promote", {{"ID", std::to_string(id)}}, context));
  return {};
}

Status EtcdAdmin::remove_member(uint64_t id, const CallContext& context) const {
  TRY(etcd::call_gateway(http_, address_, "/v3/cluster/member/remove", {{"ID", std::to_string(id)}}, context));
  return {};
}

Status EtcdAdmin::defragment(const CallContext& context) const {
  TRY(etcd::call_gateway(http_, address_, "/v3/maintenance/defragment", etcd::Json::object(), context));
  return {};
}

Status EtcdAdmin::refresh_used_size(const CallContext& context) const {
  TRY(etcd::call_gateway(http_, address_, "/v3/kv/put", {{"key", etcd::encode_base64("sparsefs-size-refresh")}},
                         context));
  return {};
}

Status EtcdAdmin::disarm_space_alarms(const CallContext& context) const {
  const std::string target = "/v3/maintenance/alarm";
  const std::string body =
      TRY(etcd::call_gateway(http_, address_, target, {{"action", "GET"}, {"alarm", "NOSPACE"}}, context));
  for (etcd::Json& alarm : TRY(etcd::decode_json(
           body, "etcd's alarms", [](const etcd::Json& reply) { return etcd::get_array(reply, "alarms"); }))) {
    alarm["action"] = "DEACTIVATE";
    TRY(etcd::call_gateway(http_, address_, target, alarm, context));
  }
  return {};
}

Status defragment_cluster(net::HttpClient& http, const MetadataServerOptions& options,
                          const std::stop_token& stop_token) {
  const auto make_context = [&](Duration timeout) {
    return CallContext{make_deadline(timeout), Priority::kMaintenance, stop_token};
  };
  const EtcdAdmin self(http, options.client_address);
  const std::vector<EtcdMember> members = TRY(self.list_members(make_context(kStatusTimeout)));
  bool is_below_quota = true;
  for (const EtcdMember& member : members) {
    const EtcdMemberStatus own_status = TRY(self.get_status(make_context(kStatusTimeout)));
    if (own_status.leader_id != own_status.member_id || members.size() < options.members.size()) return {};
    for (const EtcdMember& other : members) {
      TRY(EtcdAdmin(http, other.client_address).check_quorum(make_context(kStatusTimeout)));
    }
    const EtcdAdmin admin(http, member.client_address);
    const EtcdMemberStatus status = TRY(admin.get_status(make_context(kStatusTimeout)));
    const uint64_t free_size = status.database_size - std::min(status.used_database_size, status.database_size);
    const uint64_t high_size = options.quota / 10 * 9;
    // A full database takes no write, so its count of free pages may be outdated.
    if (status.database_size < high_size &&
        free_size < std::max(options.defragmentation_threshold, status.used_database_size))
      continue;
    spdlog::info("defragmenting {}: {} of its {} bytes are free", member.name, free_size, status.database_size);
    TRY(admin.defragment(make_context(kDefragmentationTimeout)));
    is_below_quota &= TRY(admin.get_status(make_context(kStatusTimeout))).database_size < high_size;
  }
  if (!is_below_quota) return make_error(ErrorCode::kNoSpace, "etcd's data takes over 90% of meta_node.quota");
  TRY(self.disarm_space_alarms(make_context(kStatusTimeout)));
  return self.refresh_used_size(make_context(kStatusTimeout));
}

}  // namespace sparsefs::metadata_server
