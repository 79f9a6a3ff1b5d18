#include "store/cluster/chunk_put.h"

#include "store/cluster/erasure_code.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

// Bounds the memory that detached requests to a paused or slow node hold.
constexpr size_t kMaxSuspectRequests = 16;

}  // namespace

ChunkPut::ChunkPut(NodeHealth& health, const ChunkLayout& layout, const format::VerifiedBlocks& chunk)
    : health_(health),
      layout_(layout),
      records_(encode_chunk(layout, chunk)),
      required_count_(layout.count_required_fragments()),
      stored_nodes_(records_.size(), kNoNode) {}

size_t ChunkPut::count_stored_fragments() const {
  return stored_nodes_.size() - std::ranges::count(stored_nodes_, kNoNode);
}

Status ChunkPut::run_round(RequestGroup& group) {
  placement_ = group.map().place_chunk(layout_.chunk.key.id, records_.size());
  target_nodes_ = placement_.homes;
  for (size_t index = 0; index < records_.size(); ++index) {
    if (stored_nodes_[index] != kNoNode) target_nodes_[index] = stored_nodes_[index];
  }
  attempts_.clear();
  const auto is_awaited = [&](const Attempt& attempt) {
    return stored_nodes_[attempt.index] == kNoNode && group.is_on_time(attempt.request);
  };
  do {
    for (const Attempt& attempt : attempts_) {
      if (!group.is_pending(attempt.request) && group.get_status(attempt.request)) {
        stored_nodes_[attempt.index] = attempt.node;
      }
    }
    start_missing_fragments(group);
  } while ((count_stored_fragments() < required_count_ || std::ranges::any_of(attempts_, is_awaited)) &&
           group.wait_for_change());
  is_first_round_ = false;

  if (count_stored_fragments() < required_count_) return describe_failure(group);
  if (count_stored_fragments() < records_.size()) get_store_metrics().degraded_puts.Increment();
  for (const Attempt& attempt : attempts_) {
    if (stored_nodes_[attempt.index] == kNoNode) group.detach(attempt.request);
  }
  return {};
}

void ChunkPut::start_missing_fragments(RequestGroup& group) {
  const auto is_healthy = [&](NodeIndex node) { return !health_.is_suspect(node) && !health_.is_full(node); };
  const auto has_room = [&](NodeIndex node) {
    return !is_first_round_ || health_.count_running_requests(node) < kMaxSuspectRequests;
  };
  for (size_t index = 0; index < records_.size(); ++index) {
    bool is_pending = false;
    bool is_on_time = false;
    for (const Attempt& attempt : attempts_) {
      is_pending = is_pending || (attempt.index == index && group.is_pending(attempt.request));
      is_on_time = is_on_time || (attempt.index == index && group.is_on_time(attempt.request));
    }
    if (stored_nodes_[index] != kNoNode || is_on_time) continue;
    NodeIndex node = select_node(group.map(), index, is_healthy);
    if (node == kNoNode && !is_pending) node = select_node(group.map(), index, has_room);
    if (node == kNoNode) continue;
    if (is_pending) get_store_metrics().hedges.Increment();
    target_nodes_[index] = node;
    attempts_.push_back(
        {index, node, group.start({node, Operation::kPut, {records_[index].payload, records_[index].trailer}})});
  }
}

NodeIndex ChunkPut::select_node(const PlacementMap& map, size_t index,
                                const std::function<bool(NodeIndex)>& is_eligible) const {
  const auto is_candidate = [&](NodeIndex node) {
    return node != kNoNode && !std::ranges::contains(stored_nodes_, node) &&
           !std::ranges::contains(attempts_, node, &Attempt::node) && is_eligible(node);
  };
  if (is_candidate(placement_.homes[index])) return placement_.homes[index];
  std::vector<NodeIndex> candidates;
  std::ranges::copy_if(placement_.spares, std::back_inserter(candidates), is_candidate);
  // After a change of the map or a failover in an earlier round, the home of a stored fragment may be unused.
  for (size_t other = 0; other < records_.size(); ++other) {
    const NodeIndex home = placement_.homes[other];
    if (stored_nodes_[other] != kNoNode && is_candidate(home)) candidates.push_back(home);
  }
  std::vector<NodeIndex> occupied = target_nodes_;
  occupied[index] = kNoNode;
  return map.select_spare(candidates, occupied);
}

Status ChunkPut::describe_failure(const RequestGroup& group) const {
  const size_t active_count = group.map().count_active_nodes();
  std::string reason = std::format("the cluster has {} active store nodes", active_count);
  size_t full_count = 0;
  size_t rejected_count = 0;
  for (const Attempt& attempt : attempts_) {
    const Status status = group.get_status(attempt.request);
    if (!status) reason = status.error().message;
    full_count += has_error_code(status, ErrorCode::kNoSpace);
    rejected_count += has_error_code(status, ErrorCode::kPermissionDenied);
  }
  ErrorCode code = ErrorCode::kUnavailable;
  if (full_count > 0 && active_count - full_count < required_count_) code = ErrorCode::kNoSpace;
  if (rejected_count > 0 && rejected_count == attempts_.size()) code = ErrorCode::kPermissionDenied;
  return make_error(code, "stored {} of the {} required fragments of chunk {}: {}", count_stored_fragments(),
                    required_count_, format::format_chunk_key(layout_.chunk.key), reason);
}

}  // namespace sparsefs::store
