#include "store/cluster/space_survey.h"

#include "store/cluster/cluster_maintenance.h"

namespace sparsefs::store {
namespace {

constexpr Duration kResultLifetime = std::chrono::seconds(1);
constexpr double kMinFreeRatio = 1.0 / 8;

}  // namespace

bool is_space_uneven(std::span<const NodeReport> reports, ErasureScheme scheme) {
  int writable_count = 0;
  int underused_count = 0;
  for (const auto& [member, status] : reports) {
    if (member.state != ServerState::kActive || !status || !status->accepts_puts) continue;
    ++writable_count;
    underused_count += status->available_bytes >= kMinFreeRatio * status->capacity_bytes;
  }
  return writable_count < scheme.data_fragments + scheme.parity_fragments && underused_count > scheme.parity_fragments;
}

bool SpaceSurvey::was_uneven(const CallContext& context) {
  return is_uneven_ && (is_refreshing_ || is_uneven(context));
}

bool SpaceSurvey::is_uneven(const CallContext& context) {
  const MutexLock lock(mutex_);
  if (client_.clock().now() < expiry_) return is_uneven_;
  is_refreshing_ = true;
  const std::vector<NodeReport> reports = query_node_statuses(client_, client_.placement().get_map(), context);
  is_refreshing_ = false;
  if (context.is_expired()) return is_uneven_;
  expiry_ = client_.clock().now() + kResultLifetime;
  return is_uneven_ = is_space_uneven(reports, scheme_);
}

}  // namespace sparsefs::store
