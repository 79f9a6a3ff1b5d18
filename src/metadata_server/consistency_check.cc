#include "metadata_server/consistency_check.h"

#include <spdlog/spdlog.h>

#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kHashTimeout = std::chrono::seconds(30);

struct DatabaseHash {
  uint32_t hash = 0;
  int64_t compacted_revision = 0;  // Hashes are comparable only if this is equal.
};

// Hashes every retained revision up to `revision`. Only the peer port offers that: the gateway routes HashKV to Hash,
// which covers data that differs between members.
Result<DatabaseHash> query_database_hash(const MemberEnvironment& environment, const etcd::EtcdMember& member,
                                         uint64_t revision) {
  const std::string request = etcd::Json{{"revision", revision}}.dump();
  const net::HttpResponse response = TRY(environment.http.send(
      member.peer_address,
      {.method = "GET", .target = "/members/hashkv", .body = {Buffer::copy_from(as_byte_span(request))}},
      environment.make_context(kHashTimeout)));
  if (response.status != 200 || response.body.empty()) {
    return make_error(ErrorCode::kConflict, "etcd at {} cannot hash revision {}", member.peer_address, revision);
  }
  return etcd::decode_json(as_string_view(response.body.front().span()), "etcd's hash", [](const etcd::Json& reply) {
    return DatabaseHash{reply.value("hash", uint32_t{0}), reply.value("compact_revision", int64_t{0})};
  });
}

Result<bool> have_same_data(const MemberEnvironment& environment, const etcd::EtcdMember& first,
                            const etcd::EtcdMember& second) {
  const auto commit_barrier = [&](const etcd::EtcdMember& member) {
    return etcd::EtcdAdmin(environment.http, member.client_address)
        .commit_barrier(environment.make_context(kProbeTimeout));
  };
  const etcd::Barrier before = TRY(commit_barrier(first));
  const etcd::Barrier between = TRY(commit_barrier(second));
  const etcd::Barrier after = TRY(commit_barrier(first));
  if (before.cluster_id != between.cluster_id || before.member_id != first.id || between.member_id != second.id) {
    return make_error(ErrorCode::kConflict, "{} and {} are not in one cluster", first.peer_address,
                      second.peer_address);
  }
  // The three entries are in one log in this order, so equal databases give ascending revisions.
  if (between.revision < before.revision || between.revision > after.revision) {
    spdlog::warn("etcd at {} has revision {}, where etcd at {} has {} to {}", second.peer_address, between.revision,
                 first.peer_address, before.revision, after.revision);
    return false;
  }
  const DatabaseHash first_hash = TRY(query_database_hash(environment, first, before.revision));
  const DatabaseHash second_hash = TRY(query_database_hash(environment, second, before.revision));
  if (first_hash.compacted_revision != second_hash.compacted_revision) {
    return make_error(ErrorCode::kConflict, "etcd was compacted between two hashes of revision {}", before.revision);
  }
  if (first_hash.hash == second_hash.hash) return true;
  spdlog::warn("revision {} has the hash {:08x} in etcd at {}, and {:08x} at {}", before.revision, first_hash.hash,
               first.peer_address, second_hash.hash, second.peer_address);
  return false;
}

// The comparison of one member with the others, which ends once a majority has its data.
struct Tally {
  bool has_majority = false;
  bool is_complete = true;
  std::vector<size_t> different_indexes;
};

Tally compare_with_others(size_t member_count, size_t index, const MemberComparator& compare_members) {
  Tally tally;
  size_t equal_count = 1;
  for (size_t step = 1; step < member_count && equal_count <= member_count / 2; ++step) {
    const size_t other_index = (index + step) % member_count;
    const std::optional<bool> is_equal = compare_members(index, other_index);
    if (!is_equal) tally.is_complete = false;
    if (is_equal == true) ++equal_count;
    if (is_equal == false) tally.different_indexes.push_back(other_index);
  }
  tally.has_majority = equal_count > member_count / 2;
  return tally;
}

// For a member whose own etcd is stopped. The result refers to both arguments.
MemberComparator make_comparator_of_others(const MemberEnvironment& environment,
                                           const std::vector<etcd::EtcdMember>& members) {
  constexpr int kMaxAttemptCount = 3;
  return [&](size_t first_index, size_t second_index) -> std::optional<bool> {
    if (members[second_index].peer_address == environment.options.peer_address) return std::nullopt;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      if (const Result<bool> is_equal = have_same_data(environment, members[first_index], members[second_index]))
        return *is_equal;
    }
    return std::nullopt;
  };
}

}  // namespace

Consistency classify_consistency(size_t member_count, size_t own_index, const MemberComparator& compare_members) {
  const Tally own = compare_with_others(member_count, own_index, compare_members);
  if (own.has_majority) return Consistency::kConsistent;
  if (own.different_indexes.empty()) return Consistency::kUnknown;
  bool is_complete = own.is_complete;
  for (const size_t index : own.different_indexes) {
    const Tally other = compare_with_others(member_count, index, compare_members);
    if (other.has_majority) return Consistency::kDiverged;
    is_complete = is_complete && other.is_complete;
  }
  return is_complete ? Consistency::kNoMajority : Consistency::kUndecided;
}

Consistency check_consistency(const MemberEnvironment& environment) {
  const MetadataServerOptions& options = environment.options;
  auto members =
      etcd::EtcdAdmin(environment.http, options.client_address).list_members(environment.make_context(kProbeTimeout));
  if (!members) return Consistency::kUnknown;
  std::erase_if(*members, [](const etcd::EtcdMember& member) { return member.is_learner; });
  std::ranges::sort(*members, {}, &etcd::EtcdMember::name);
  const auto compare_members = [&](size_t first_index, size_t second_index) -> std::optional<bool> {
    const Result<bool> is_equal = have_same_data(environment, (*members)[first_index], (*members)[second_index]);
    return is_equal ? std::optional(*is_equal) : std::nullopt;
  };
  const size_t own_index =
      std::ranges::find(*members, options.peer_address, &etcd::EtcdMember::peer_address) - members->begin();
  if (own_index == members->size()) return Consistency::kUnknown;
  const auto classify = [&] { return classify_consistency(members->size(), own_index, compare_members); };
  const Consistency consistency = classify();
  if (consistency == Consistency::kConsistent || consistency == Consistency::kUnknown) return consistency;
  return classify() == consistency ? consistency : Consistency::kUnknown;
}

bool is_leader_disputed(const MemberEnvironment& environment, std::vector<etcd::EtcdMember> members,
                        uint64_t leader_id) {
  std::erase_if(members, [](const etcd::EtcdMember& member) { return member.is_learner; });
  const size_t leader_index = std::ranges::find(members, leader_id, &etcd::EtcdMember::id) - members.begin();
  if (leader_index == members.size()) return false;
  const Tally tally =
      compare_with_others(members.size(), leader_index, make_comparator_of_others(environment, members));
  return !tally.has_majority && !tally.different_indexes.empty();
}

bool has_majority_among_others(const MemberEnvironment& environment, std::vector<etcd::EtcdMember> members) {
  std::erase_if(members, [](const etcd::EtcdMember& member) { return member.is_learner; });
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].peer_address != environment.options.peer_address &&
        compare_with_others(members.size(), index, make_comparator_of_others(environment, members)).has_majority) {
      return true;
    }
  }
  return false;
}

}  // namespace sparsefs::metadata_server
