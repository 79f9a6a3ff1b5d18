#include "metadata_server/member_removal.h"

#include "metadata_server/member_startup.h"

namespace sparsefs::metadata_server {

Status remove_stopped_member(net::HttpClient& http, std::span<const std::string> endpoints, const std::string& name,
                             const std::stop_token& stop_token) {
  const auto make_context = [&] {
    return CallContext{make_deadline(kMembershipTimeout), Priority::kCommit, stop_token};
  };
  const auto endpoint = std::ranges::find_if(endpoints, [&](const std::string& address) {
    return etcd::EtcdAdmin(http, address).commit_barrier(make_context()).has_value();
  });
  if (endpoint == endpoints.end()) {
    return make_error(ErrorCode::kUnavailable,
                      "no member of meta.endpoints has a quorum; see `sparsefs metadata recover --help`");
  }
  const etcd::EtcdAdmin voter(http, *endpoint);
  std::string names;
  for (const etcd::EtcdMember& member : TRY(voter.list_members(make_context()))) {
    names += std::format(" {}={}", member.name, member.peer_address);
    if (name.empty() || (member.name != name && member.peer_address != name)) continue;
    if (is_peer_port_open(http, member.peer_address, make_context())) {
      return make_error(ErrorCode::kConflict, "{} answers at {}, and would join again: stop its `sparsefs meta` first",
                        name, member.peer_address);
    }
    TRY(voter.commit_barrier(make_context()));
    TRY(voter.remove_member(member.id, make_context()));
    // etcd syncs that an entry is committed only with a later one. Until then, a full stop would wait for the member.
    TRY(voter.commit_barrier(make_context()));
    return {};
  }
  return make_error(ErrorCode::kNotFound, "etcd has no member '{}'; its members are:{}", name, names);
}

}  // namespace sparsefs::metadata_server
