#include "etcd/etcd_admin.h"

#include <charconv>
#include <cmath>

#include "etcd/etcd_gateway.h"
#include "etcd/transaction.h"

namespace sparsefs::etcd {

Result<Barrier> EtcdAdmin::commit_barrier(const CallContext& context) const {
  // A deletion is accepted when the database is full, and of an absent key it makes no revision.
  const Json request = {{"key", encode_base64("sparsefs-absent")}};
  const std::string body = TRY(call_gateway(http_, address_, "/v3/kv/deleterange", request, context));
  return decode_json(body, "etcd's reply", [](const Json& reply) {
    const Json& header = reply.at("header");
    return Barrier{.cluster_id = get_integer(header, "cluster_id"),
                   .term = get_integer(header, "raft_term"),
                   .member_id = get_integer(header, "member_id"),
                   .revision = get_integer(header, "revision")};
  });
}

Result<EtcdMemberStatus> EtcdAdmin::get_status(const CallContext& context) const {
  const std::string body = TRY(call_gateway(http_, address_, "/v3/maintenance/status", Json::object(), context));
  return decode_json(body, "etcd's status", [](const Json& reply) {
    return EtcdMemberStatus{.member_id = get_integer(reply.at("header"), "member_id"),
                            .leader_id = get_integer(reply, "leader"),
                            .is_learner = reply.value("isLearner", false),
                            .version = reply.value("version", ""),
                            .revision = get_integer(reply.at("header"), "revision"),
                            .database_size = get_integer(reply, "dbSize"),
                            .used_database_size = get_integer(reply, "dbSizeInUse"),
                            .has_space_alarm = get_array(reply, "errors").dump().contains("NOSPACE")};
  });
}

// Before etcd 3.6, only the metrics show the quota.
Result<uint64_t> EtcdAdmin::read_metric(std::string_view name, double scale, const CallContext& context) const {
  const std::string prefix = std::format("\n{} ", name);
  const net::HttpResponse response = TRY(http_.send(address_, {.method = "GET", .target = "/metrics"}, context));
  const std::string_view body = response.body.empty() ? "" : as_string_view(response.body.front().span());
  double value = 0;
  if (const size_t offset = body.find(prefix); offset != std::string_view::npos) {
    std::from_chars(body.data() + offset + prefix.size(), body.data() + body.size(), value);
  }
  value = std::abs(value) * scale;
  if (value >= 1 && value < 0x1p63) return static_cast<uint64_t>(value);
  return make_error(ErrorCode::kNotFound, "the metrics of etcd at {} lack {}", address_, name);
}

Result<uint64_t> EtcdAdmin::get_quota(const CallContext& context) const {
  return read_metric("etcd_server_quota_backend_bytes", 1, context);
}

Result<uint64_t> EtcdAdmin::get_start_time(const CallContext& context) const {
  return read_metric("process_start_time_seconds", 1000, context);
}

Result<std::vector<EtcdMember>> EtcdAdmin::list_members(const CallContext& context) const {
  const std::string body = TRY(call_gateway(http_, address_, "/v3/cluster/member/list", Json::object(), context));
  return decode_json(body, "etcd's member list", [](const Json& reply) {
    std::vector<EtcdMember> members;
    for (const Json& member : reply.at("members")) {
      members.push_back({get_integer(member, "ID"), get_first_address(member, "peerURLs"),
                         get_first_address(member, "clientURLs"), member.value("isLearner", false),
                         member.value("name", "")});
    }
    return members;
  });
}

Result<uint64_t> EtcdAdmin::add_learner(const std::string& peer_address, const CallContext& context) const {
  const Json request = {{"peerURLs", Json::array({"https://" + peer_address})}, {"isLearner", true}};
  const std::string body = TRY(call_gateway(http_, address_, "/v3/cluster/member/add", request, context));
  return decode_json(body, "etcd's new member",
                     [](const Json& reply) { return get_integer(reply.at("member"), "ID"); });
}

Status EtcdAdmin::promote_learner(uint64_t id, const CallContext& context) const {
  TRY(call_gateway(http_, address_, "/v3/cluster/member/promote", {{"ID", std::to_string(id)}}, context));
  return {};
}

Status EtcdAdmin::remove_member(uint64_t id, const CallContext& context) const {
  TRY(call_gateway(http_, address_, "/v3/cluster/member/remove", {{"ID", std::to_string(id)}}, context));
  return {};
}

Status EtcdAdmin::update_peer_address(uint64_t id, const std::string& peer_address, const CallContext& context) const {
  const Json request = {{"ID", std::to_string(id)}, {"peerURLs", Json::array({"https://" + peer_address})}};
  TRY(call_gateway(http_, address_, "/v3/cluster/member/update", request, context));
  return {};
}

Status EtcdAdmin::transfer_leadership(uint64_t successor_id, const CallContext& context) const {
  const Json request = {{"targetID", std::to_string(successor_id)}};
  TRY(call_gateway(http_, address_, "/v3/maintenance/transfer-leadership", request, context));
  return {};
}

Status EtcdAdmin::compact_revisions(uint64_t revision, const CallContext& context) const {
  const Json request = {{"revision", std::to_string(revision)}, {"physical", true}};
  const auto reply = call_gateway(http_, address_, "/v3/kv/compaction", request, context);
  // kConflict: another process has compacted further.
  if (!reply && reply.error().code != ErrorCode::kConflict) return std::unexpected(reply.error());
  return {};
}

Status EtcdAdmin::defragment_database(const CallContext& context) const {
  TRY(call_gateway(http_, address_, "/v3/maintenance/defragment", Json::object(), context));
  return {};
}

Result<std::vector<KeyRevisions>> EtcdAdmin::list_keys(std::string_view prefix, const CallContext& context) const {
  const Json request = {{"key", encode_base64(prefix)}, {"range_end", encode_base64(get_prefix_end(prefix))}};
  const std::string body = TRY(call_gateway(http_, address_, "/v3/kv/range", request, context));
  return decode_json(body, "etcd's reply", [](const Json& reply) {
    std::vector<KeyRevisions> keys;
    for (const Json& key : get_array(reply, "kvs")) {
      keys.push_back(
          {decode_base64(key.value("key", "")), get_integer(key, "create_revision"), get_integer(key, "mod_revision")});
    }
    return keys;
  });
}

Result<bool> EtcdAdmin::has_foreign_keys(const CallContext& context) const {
  const std::string prefix = "sparsefs";
  const std::string no_bound(1, '\0');
  for (const auto& [key, range_end] : {std::pair(no_bound, prefix), std::pair(get_prefix_end(prefix), no_bound)}) {
    const Json request = {{"key", encode_base64(key)}, {"range_end", encode_base64(range_end)}, {"count_only", true}};
    const std::string body = TRY(call_gateway(http_, address_, "/v3/kv/range", request, context));
    if (TRY(decode_json(body, "etcd's reply", [](const Json& reply) { return get_integer(reply, "count"); })) > 0) {
      return true;
    }
  }
  return false;
}

Status EtcdAdmin::refresh_used_size(const CallContext& context) const {
  return put_empty_key("sparsefs-size-refresh", context);
}

Status EtcdAdmin::disarm_space_alarms(const CallContext& context) const {
  const std::string target = "/v3/maintenance/alarm";
  const std::string body =
      TRY(call_gateway(http_, address_, target, {{"action", "GET"}, {"alarm", "NOSPACE"}}, context));
  for (Json& alarm :
       TRY(decode_json(body, "etcd's alarms", [](const Json& reply) { return get_array(reply, "alarms"); }))) {
    alarm["action"] = "DEACTIVATE";
    TRY(call_gateway(http_, address_, target, alarm, context));
  }
  return {};
}

Status EtcdAdmin::put_empty_key(std::string_view key, const CallContext& context) const {
  const Json put = {{"request_put", {{"key", encode_base64(key)}}}};
  TRY(call_gateway(http_, address_, "/v3/kv/txn", nest_transaction({{"success", Json::array({put})}}), context));
  return {};
}

Status EtcdAdmin::delete_key(std::string_view key, const CallContext& context) const {
  TRY(call_gateway(http_, address_, "/v3/kv/deleterange", {{"key", encode_base64(key)}}, context));
  return {};
}

}  // namespace sparsefs::etcd
