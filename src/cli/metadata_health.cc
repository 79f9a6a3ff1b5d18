#include "cli/metadata_health.h"

#include <future>
#include <set>

#include "cli/output.h"
#include "etcd/space_policy.h"

namespace sparsefs::cli {
namespace {

struct MemberHealth {
  etcd::EtcdMemberStatus status;
  bool is_caught_up = false;
  std::optional<uint64_t> quota;
  std::vector<etcd::EtcdMember> voters;  // Sorted by ID; empty unless `is_caught_up`.
  uint64_t start_time = 0;               // 0 if unknown.
};

struct MemberReply {
  std::string address;
  Result<MemberHealth> health;
  std::string unlisted_name;  // etcd's name for a voter that meta.endpoints lacks.
};

Result<MemberHealth> query_member_health(const etcd::EtcdAdmin& admin, const CallContext& context) {
  MemberHealth health{TRY(admin.get_status(context))};
  health.is_caught_up = health.status.leader_id != 0 && admin.commit_barrier(context);
  if (health.is_caught_up) health.voters = TRY(admin.list_members(context));
  std::erase_if(health.voters, [](const etcd::EtcdMember& member) { return member.is_learner; });
  std::ranges::sort(health.voters, {}, &etcd::EtcdMember::id);
  if (const auto quota = admin.get_quota(context)) health.quota = *quota;
  health.start_time = admin.get_start_time(context).value_or(0);
  return health;
}

void query_members(std::span<MemberReply> replies, net::HttpClient& http, const CallContext& context) {
  std::vector<std::future<Result<MemberHealth>>> futures;
  for (const MemberReply& reply : replies) {
    futures.push_back(std::async(std::launch::async, query_member_health, etcd::EtcdAdmin(http, reply.address),
                                 context.with_timeout(kMemberTimeout)));
  }
  for (size_t index = 0; index < replies.size(); ++index) replies[index].health = futures[index].get();
}

void check_member_space(const std::string& address, const MemberHealth& health, HealthReport& report) {
  const uint64_t quota = health.quota.value_or(UINT64_MAX);
  const bool is_full = etcd::is_database_full(health.status, quota);
  if (!is_full && health.status.used_database_size < quota / 100 * etcd::kNearlyFullPercent) return;
  report.problems.push_back(std::format(
      "Metadata node {} is {}: {} of its {} file are in use{}. Old revisions are dropped automatically; if this lasts, "
      "see \"Space\" in docs/etcd.md.",
      address, is_full ? "full and refuses updates" : "nearly full", format_byte_size(health.status.used_database_size),
      format_byte_size(health.status.database_size),
      health.quota ? ", and its quota is " + format_byte_size(quota) : ""));
}

void check_member(const MemberReply& reply, HealthReport& report) {
  const auto& [address, health, unlisted_name] = reply;
  nlohmann::json& entry =
      report.details["meta"].emplace_back(nlohmann::json{{"address", address}, {"up", health.has_value()}});
  if (!health) {
    report.problems.push_back(std::format("Metadata node {} is unreachable: {}", address, health.error().message));
    if (unlisted_name.empty()) return;
    report.problems.back() += std::format(
        ". It is a voter of etcd, though meta.endpoints lacks it. If it is gone for good, run `sparsefs metadata "
        "remove-member {}`.",
        unlisted_name);
    return;
  }
  const etcd::EtcdMemberStatus& status = health->status;
  entry.update({{"is_leader", status.is_leader()},
                {"version", status.version},
                {"database_bytes", status.database_size},
                {"used_database_bytes", status.used_database_size}});
  if (health->quota) entry["quota_bytes"] = *health->quota;
  if (!health->is_caught_up) {
    report.problems.push_back(std::format("Metadata node {} has {}.", address,
                                          status.leader_id == 0 ? "no leader" : "not caught up, or has no quorum"));
  }
  check_member_space(address, *health, report);
}

// Returns the voters that the first member with a quorum lists. Clusters that were recovered from the members of one
// have the same cluster ID, so only their voters tell them apart.
std::vector<etcd::EtcdMember> check_voters(std::span<const MemberReply> replies, HealthReport& report) {
  const MemberReply* first = nullptr;
  for (const MemberReply& reply : replies) {
    if (!reply.health || !reply.health->is_caught_up) continue;
    if (first == nullptr) first = &reply;
    const auto id = &etcd::EtcdMember::id;
    if (std::ranges::equal(reply.health->voters, first->health->voters, {}, id, id)) continue;
    report.problems.push_back(std::format(
        "Metadata node {} lists other voters than {}. Unless a member is joining, they are separate etcd clusters: see "
        "\"When members are missing\" in docs/etcd.md.",
        reply.address, first->address));
  }
  return first == nullptr ? std::vector<etcd::EtcdMember>() : first->health->voters;
}

bool has_member_id(const MemberReply& reply, uint64_t id) {
  return reply.health && reply.health->status.member_id == id;
}

}  // namespace

MetadataHealth check_metadata(std::span<const std::string> endpoints, net::HttpClient& http, const CallContext& context,
                              HealthReport& report) {
  std::vector<MemberReply> replies;
  for (const std::string& address : endpoints) replies.push_back({address});
  query_members(replies, http, context);
  MetadataHealth metadata{.voters = check_voters(replies, report)};
  for (const etcd::EtcdMember& voter : metadata.voters) {
    if (std::ranges::any_of(replies, [&](const MemberReply& reply) { return has_member_id(reply, voter.id); }))
      continue;
    const auto reply = std::ranges::find(replies, voter.client_address, &MemberReply::address);
    if (reply == replies.end()) {
      replies.push_back(
          {.address = voter.client_address, .unlisted_name = voter.name.empty() ? voter.peer_address : voter.name});
    } else if (reply->health) {
      report.problems.push_back(std::format("Metadata node {} is not the voter {:x} that etcd has at that address.",
                                            reply->address, voter.id));
    }
  }
  query_members(std::span(replies).subspan(endpoints.size()), http, context);

  std::set<uint64_t> serving_ids;
  size_t alias_count = 0;  // Further addresses of one member, as of a proxy.
  for (const MemberReply& reply : replies) {
    check_member(reply, report);
    if (!reply.health) continue;
    metadata.etcd_token += reply.health->status.member_id;
    if (reply.health->start_time != 0) metadata.start_times[reply.health->status.member_id] = reply.health->start_time;
    if (reply.health->status.leader_id == 0) continue;
    alias_count += !serving_ids.insert(reply.health->status.member_id).second;
    if (metadata.serving_address.empty() || reply.health->is_caught_up) metadata.serving_address = reply.address;
  }
  report.summary.push_back(
      std::format("Metadata: {} of {} nodes are serving.", serving_ids.size(), replies.size() - alias_count));
  return metadata;
}

}  // namespace sparsefs::cli
