#pragma once

#include "base/clock.h"
#include "etcd/etcd_admin.h"
#include "metadata_server/supervisor.h"

namespace sparsefs::metadata_server {

// The members over which startup_rules.h counts a quorum: etcd's voters, and this member. `meta_node.members` is only
// the first estimate, since it is ahead of etcd before a join, and behind it in a supervisor that was not restarted.
// Not thread-safe.
class MemberList {
 public:
  MemberList(const MetadataServerOptions& options, Clock& clock);

  // Sorted by name.
  const std::vector<MemberAddress>& get_members() const { return members_; }
  // `listed` is the list of a member that has applied every committed entry.
  void confirm_voters(std::span<const etcd::EtcdMember> listed);
  // `listed` joins the lists of the running members, which may have no quorum. While one replays its log, it lists the
  // voters of earlier times, so a list replaces the members only once it is stable. Returns whether it agrees with
  // them.
  bool observe_voters(std::span<const etcd::EtcdMember> listed);

 private:
  // Returns the voters of `listed` and this member, without duplicates and sorted.
  std::vector<MemberAddress> select_members(std::span<const etcd::EtcdMember> listed) const;

  const MetadataServerOptions& options_;
  Clock& clock_;
  std::vector<MemberAddress> confirmed_members_;
  std::vector<MemberAddress> members_;
  std::vector<MemberAddress> observed_members_;
  SteadyClock::time_point observation_time_;  // The last change of `observed_members_`.
};

}  // namespace sparsefs::metadata_server
