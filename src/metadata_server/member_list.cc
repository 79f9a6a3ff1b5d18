#include "metadata_server/member_list.h"

#include <algorithm>

namespace sparsefs::metadata_server {
namespace {

void add_member(const MemberAddress& member, std::vector<MemberAddress>& members) {
  if (std::ranges::contains(members, member.peer_address, &MemberAddress::peer_address)) return;
  members.insert(std::ranges::upper_bound(members, member), member);
}

}  // namespace

MemberList::MemberList(const MetadataServerOptions& options, Clock& clock)
    : options_(options), clock_(clock), confirmed_members_(options.members) {
  std::ranges::sort(confirmed_members_);
  members_ = confirmed_members_;
}

std::vector<MemberAddress> MemberList::select_members(std::span<const etcd::EtcdMember> listed) const {
  std::vector<MemberAddress> members{{options_.name, options_.peer_address}};
  for (const etcd::EtcdMember& member : listed) {
    if (member.is_learner) continue;
    // etcd has the name of a member only once that has served.
    const auto configured = std::ranges::find(options_.members, member.peer_address, &MemberAddress::peer_address);
    add_member(configured == options_.members.end() ? MemberAddress{member.name, member.peer_address} : *configured,
               members);
  }
  return members;
}

void MemberList::confirm_voters(std::span<const etcd::EtcdMember> listed) {
  members_ = confirmed_members_ = select_members(listed);
  observed_members_.clear();
}

bool MemberList::observe_voters(std::span<const etcd::EtcdMember> listed) {
  if (listed.empty()) {
    // The member that listed fewer voters may have been behind.
    for (const MemberAddress& member : confirmed_members_) add_member(member, members_);
    observed_members_.clear();
    return true;
  }
  if (std::vector<MemberAddress> members = select_members(listed); members != observed_members_) {
    observed_members_ = std::move(members);
    observation_time_ = clock_.now();
  }
  if (clock_.now() >= observation_time_ + 2 * options_.election_timeout) members_ = observed_members_;
  return members_ == observed_members_;
}

}  // namespace sparsefs::metadata_server
