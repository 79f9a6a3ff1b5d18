#pragma once

#include "metadata_server/member_startup.h"

namespace sparsefs::metadata_server {

// Decides when this member defragments, during which it does not serve. Members take turns in the order of their IDs,
// and only while all of them serve. A member that has reached its quota serves nobody anyway, and does not wait.
class DefragmentationSchedule {
 public:
  explicit DefragmentationSchedule(const MemberEnvironment& environment) : environment_(environment) {}

  // Returns whether to defragment now, given this member's `status`.
  bool claim_turn(const etcd::EtcdMemberStatus& status);

 private:
  bool has_much_free_space(const etcd::EtcdMemberStatus& status) const;
  // Fails unless every other member serves, and none with a lower ID `is_due`.
  Status check_other_members(uint64_t own_id, const std::function<bool(const etcd::EtcdMemberStatus&)>& is_due) const;

  const MemberEnvironment& environment_;
  SteadyClock::time_point last_defragmentation_time_ = environment_.clock.now();
  SteadyClock::time_point next_attempt_time_;
};

}  // namespace sparsefs::metadata_server
