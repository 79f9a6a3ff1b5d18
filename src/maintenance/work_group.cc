#include "maintenance/work_group.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace sparsefs::maintenance {

WorkGroup::WorkGroup(etcd::KeyValueStore& etcd, std::string_view task_name, Clock& clock)
    : etcd_(etcd),
      clock_(clock),
      prefix_(format_work_prefix(task_name) + "member/"),
      member_id_(generate_random_id()) {}

Status WorkGroup::refresh_members(const CallContext& context) {
  const SteadyClock::time_point start = clock_.now();
  const bool is_heartbeat_due = !last_heartbeat_time_ || start - *last_heartbeat_time_ >= kHeartbeatInterval;
  etcd::Transaction transaction;
  if (is_heartbeat_due) transaction.on_success.emplace_back(etcd::Put{prefix_ + member_id_, ""});
  const auto members = transaction.add_get(etcd::make_prefix_get(prefix_));
  const auto result = TRY(etcd_.execute(transaction, context));
  if (is_heartbeat_due) last_heartbeat_time_ = start;

  ExpiryDetector::Heartbeats heartbeats;
  for (const etcd::KeyValue& key : result.get_keys(members))
    heartbeats[key.key.substr(prefix_.size())] = key.mod_revision;
  for (const std::string& id : detector_.find_expired_ids(heartbeats, clock_.now())) {
    const etcd::Transaction removal{{etcd::require_mod_revision(prefix_ + id, heartbeats.at(id))},
                                    {etcd::Delete{prefix_ + id}}};
    if (!TRY(etcd_.execute(removal, context)).succeeded) continue;
    heartbeats.erase(id);
    spdlog::warn("the work of {}{} is reassigned: it has sent no heartbeat within the member timeout", prefix_, id);
  }
  const MutexLock lock(mutex_);
  member_ids_.clear();
  for (const auto& [id, heartbeat] : heartbeats) member_ids_.push_back(id);
  return {};
}

Status WorkGroup::leave_group(const CallContext& context) {
  TRY(etcd_.execute({{}, {etcd::Delete{prefix_ + member_id_}}}, context));
  return {};
}

bool WorkGroup::is_member(const std::string& member_id) const {
  const MutexLock lock(mutex_);
  return std::ranges::binary_search(member_ids_, member_id);
}

// Rendezvous hashing.
bool WorkGroup::owns_item(uint64_t item_id) const {
  const auto compute_rank = [item = std::to_string(item_id)](const std::string& id) {
    return compute_hash({as_byte_span(id), as_byte_span(item)});
  };
  const MutexLock lock(mutex_);
  if (member_ids_.size() <= 1) return std::ranges::contains(member_ids_, member_id_);
  return std::ranges::max(member_ids_, {}, compute_rank) == member_id_;
}

}  // namespace sparsefs::maintenance
