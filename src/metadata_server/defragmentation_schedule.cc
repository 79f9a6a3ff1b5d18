#include "metadata_server/defragmentation_schedule.h"

#include "etcd/space_policy.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kAttemptInterval = std::chrono::seconds(2);
// Bounds the restarts of a member whose defragmentation keeps failing.
constexpr Duration kMinDefragmentationInterval = std::chrono::seconds(15);

}  // namespace

bool DefragmentationSchedule::claim_turn(const etcd::EtcdMemberStatus& status) {
  const MetadataServerOptions& options = environment_.options;
  const SteadyClock::time_point now = environment_.clock.now();
  const bool is_urgent = etcd::is_defragmentation_urgent(status, options.quota);
  const auto is_due = [&](const etcd::EtcdMemberStatus& member) {
    return is_urgent ? etcd::is_defragmentation_urgent(member, options.quota) : has_much_free_space(member);
  };
  if (now < next_attempt_time_ || !is_due(status)) return false;
  if (!is_urgent && now < last_defragmentation_time_ + options.defragmentation_interval) return false;
  next_attempt_time_ = now + kAttemptInterval;
  if (!(is_urgent && etcd::is_database_full(status, options.quota)) && !check_other_members(status.member_id, is_due)) {
    return false;
  }
  last_defragmentation_time_ = now;
  next_attempt_time_ = now + std::min(kMinDefragmentationInterval, options.defragmentation_interval);
  return true;
}

bool DefragmentationSchedule::has_much_free_space(const etcd::EtcdMemberStatus& status) const {
  const uint64_t used_size = status.used_database_size;
  return status.database_size >= used_size + std::max(used_size, environment_.options.defragmentation_threshold);
}

Status DefragmentationSchedule::check_other_members(
    uint64_t own_id, const std::function<bool(const etcd::EtcdMemberStatus&)>& is_due) const {
  const CallContext context = environment_.make_context(kProbeTimeout);
  const auto members =
      TRY(etcd::EtcdAdmin(environment_.http, environment_.options.client_address).list_members(context));
  if (members.size() < environment_.options.members.size()) {
    return make_error(ErrorCode::kUnavailable, "a member has not joined");
  }
  for (const etcd::EtcdMember& member : members) {
    if (member.id == own_id) continue;
    const etcd::EtcdAdmin admin(environment_.http, member.client_address);
    if (member.id < own_id && is_due(TRY(admin.get_status(context)))) {
      return make_error(ErrorCode::kUnavailable, "member {:x} defragments first", member.id);
    }
    TRY(admin.commit_barrier(context));
  }
  return {};
}

}  // namespace sparsefs::metadata_server
