#include "store/cluster/chunk_put.h"

#include "store/cluster/chunk_check.h"
#include "store/policy/put_policy.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

// A node becomes unresponsive without any event in the request group.
constexpr Duration kHealthPollInterval = 200ms;
// While a put waits for one node, another may lose the fragment that it acknowledged.
constexpr Duration kMaxAcknowledgementAge = 2s;

}  // namespace

Status ChunkPut::run_round(RequestGroup& group) {
  const ErasureScheme scheme = select_scheme(group.map());
  if (fragments_.empty() || scheme < layout_.scheme || (scheme > layout_.scheme && count_stored_fragments() == 0)) {
    encode_fragments(scheme);
  }
  placement_ = group.map().place_chunk(layout_.chunk.key.id, fragments_.size());
  target_nodes_ = placement_.primary_nodes;
  for (size_t index = 0; index < fragments_.size(); ++index) {
    if (is_stored(index)) target_nodes_[index] = fragments_[index].stored_node;
  }
  attempts_.clear();
  do {
    collect_acknowledgements(group);
    start_missing_fragments(group);
  } while (should_wait(group) && group.wait_for_change(kHealthPollInterval));

  if (is_durable(group)) confirm_old_fragments(group);
  if (!is_durable(group)) return describe_failure(group);
  if (count_stored_fragments() < configured_layout_.count_fragments()) get_store_metrics().degraded_puts.Increment();
  return {};
}

// Counts the nodes that decide the code. Stopping at `max_count` keeps the cost independent of the size of the cluster.
size_t ChunkPut::count_code_nodes(const PlacementMap& map, size_t max_count) const {
  const NodeHealth& health = client_.health();
  size_t count = 0;
  for (NodeIndex node = 0; node < map.members().size() && count < max_count; ++node) {
    count += map.members()[node].state == ServerState::kActive &&
             (has_stored_on(node) || (excludes_full_nodes_ ? health.is_usable(node) : health.is_working(node)));
  }
  return count;
}

ErasureScheme ChunkPut::select_scheme(const PlacementMap& map) const {
  return select_write_scheme(configured_layout_, count_code_nodes(map, configured_layout_.count_fragments()));
}

void ChunkPut::encode_fragments(ErasureScheme scheme) {
  layout_ = {configured_layout_.chunk, scheme};
  fragments_.clear();
  chunk_.encode_fragments(scheme);
  for (const auto& [payload, checksums] : chunk_.fragments) {
    net::HttpBody record = payload.get_parts();
    record.push_back(build_trailer({layout_, static_cast<uint8_t>(fragments_.size())}, chunk_.block_hashes, checksums));
    fragments_.push_back({std::move(record)});
  }
}

void ChunkPut::collect_acknowledgements(const RequestGroup& group) {
  for (const auto& [index, node, request] : attempts_) {
    if (is_stored(index) || !group.has_succeeded(request)) continue;
    fragments_[index].stored_node = target_nodes_[index] = node;
    fragments_[index].store_time = client_.clock().now();
  }
}

void ChunkPut::start_missing_fragments(RequestGroup& group) {
  const NodeHealth& health = client_.health();
  const auto is_usable = [&](NodeIndex node) { return health.is_usable(node); };
  const auto is_healthy = [&](NodeIndex node) { return is_usable(node) && !health.is_suspect(node); };
  for (size_t index = 0; index < fragments_.size(); ++index) {
    if (is_stored(index)) continue;
    const auto has_pending_attempt = [&](const auto& predicate) {
      return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
        return attempt.index == index && group.is_pending(attempt.request) && predicate(attempt);
      });
    };
    if (has_pending_attempt([&](const Attempt& attempt) { return !group.needs_hedge(attempt.request); })) continue;
    NodeIndex node = select_node(group, index, is_healthy);
    if (node == kNoNode && !has_pending_attempt([&](const Attempt& attempt) { return is_usable(attempt.node); })) {
      node = select_node(group, index, is_usable);
      if (node == kNoNode) node = select_node(group, index, [&](NodeIndex other) { return !health.is_silent(other); });
    }
    if (node == kNoNode) continue;
    if (has_pending_attempt([](const Attempt&) { return true; })) get_store_metrics().hedges.Increment();
    target_nodes_[index] = node;
    attempts_.push_back({index, node, group.start({node, Operation::kPut, fragments_[index].record})});
  }
}

NodeIndex ChunkPut::select_node(const RequestGroup& group, size_t index,
                                const std::function<bool(NodeIndex)>& is_eligible) const {
  const auto is_candidate = [&](NodeIndex node) {
    // A node whose fragment a hedge has stored elsewhere is free for another.
    const auto excludes_node = [&](const Attempt& attempt) {
      return attempt.node == node && (!is_stored(attempt.index) || group.has_failed(attempt.request));
    };
    return node != kNoNode && !has_stored_on(node) && std::ranges::none_of(attempts_, excludes_node) &&
           is_eligible(node);
  };
  if (is_candidate(placement_.primary_nodes[index])) return placement_.primary_nodes[index];
  std::vector<NodeIndex> candidates;
  std::ranges::copy_if(placement_.fallback_nodes, std::back_inserter(candidates), is_candidate);
  // After a failover or a change of the map, the primary node of another fragment may be unused.
  for (size_t other = 0; other < fragments_.size(); ++other) {
    const NodeIndex primary = placement_.primary_nodes[other];
    if (is_stored(other) && is_candidate(primary)) candidates.push_back(primary);
  }
  std::vector<NodeIndex> occupied = target_nodes_;
  occupied[index] = kNoNode;
  return group.map().select_fallback_node(candidates, occupied);
}

bool ChunkPut::should_wait(const RequestGroup& group) const {
  bool has_pending_attempt = false;
  for (const Attempt& attempt : attempts_) {
    if (is_stored(attempt.index) || !group.is_pending(attempt.request)) continue;
    if (!group.needs_hedge(attempt.request)) return true;
    has_pending_attempt = true;
  }
  return has_pending_attempt && !is_durable(group) && select_scheme(group.map()) >= layout_.scheme;
}

void ChunkPut::confirm_old_fragments(const RequestGroup& group) {
  std::vector<NodeIndex> nodes;
  for (const Fragment& fragment : fragments_) {
    const bool is_old = client_.clock().now() - fragment.store_time > kMaxAcknowledgementAge;
    if (fragment.stored_node != kNoNode && is_old) nodes.push_back(fragment.stored_node);
  }
  if (nodes.empty()) return;
  const LocatedFragments located = locate_fragments(client_, group.shared_map(), layout_.chunk, nodes, group.context());
  for (size_t index = 0; index < fragments_.size(); ++index) {
    NodeIndex& node = fragments_[index].stored_node;
    const auto is_this_fragment = [&](const FragmentHolder& holder) {
      return holder.node == node && holder.fragment.id == FragmentId{layout_, static_cast<uint8_t>(index)} &&
             !holder.fragment.is_damaged;
    };
    if (std::ranges::contains(nodes, node) && std::ranges::none_of(located.holders, is_this_fragment)) node = kNoNode;
  }
}

size_t ChunkPut::count_stored_fragments() const {
  return fragments_.size() - std::ranges::count(fragments_, kNoNode, &Fragment::stored_node);
}

// Old failures alone are no evidence, since the node may have returned. Nor is one timeout: the node may be slow.
size_t ChunkPut::count_reachable_nodes(const RequestGroup& group) const {
  const NodeHealth& health = client_.health();
  const auto is_unreachable = [&](NodeIndex node) {
    return health.is_silent(node) || std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
             if (attempt.node != node || group.has_succeeded(attempt.request) ||
                 group.is_within_threshold(attempt.request))
               return false;
             const bool has_error = group.has_failed(attempt.request) && !group.has_timed_out(attempt.request);
             return has_error ? health.is_failing_puts(node) : health.is_hung(node);
           });
  };
  size_t count = 0;
  for (NodeIndex node = 0; node < group.map().members().size(); ++node) {
    count +=
        has_stored_on(node) || (group.map().members()[node].state == ServerState::kActive && !is_unreachable(node));
  }
  return count;
}

bool ChunkPut::is_durable(const RequestGroup& group) const {
  const size_t stored_count = count_stored_fragments();
  return stored_count == fragments_.size() ||
         stored_count >= count_required_fragments(layout_, count_reachable_nodes(group));
}

// Whether the next round would fail too while `full_count` nodes stay full. An unreachable node offers no space.
bool ChunkPut::lacks_space(const RequestGroup& group, size_t full_count) const {
  const ChunkLayout next_layout{layout_.chunk, select_scheme(group.map())};
  if (!excludes_full_nodes_ && next_layout.count_data_fragments() > 1) {
    return count_code_nodes(group.map(), SIZE_MAX) < full_count + next_layout.count_fragments();
  }
  const size_t reachable_count = count_reachable_nodes(group);
  const ChunkLayout copies{layout_.chunk, {1, layout_.scheme.parity_fragments}};
  return reachable_count < full_count + count_required_fragments(copies, reachable_count);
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
  if (full_count > 0 && lacks_space(group, full_count)) code = ErrorCode::kNoSpace;
  if (rejected_count > 0 && rejected_count == attempts_.size()) code = ErrorCode::kPermissionDenied;
  return make_error(code, "stored {} of the {} required fragments of chunk {}: {}", count_stored_fragments(),
                    count_required_fragments(layout_, count_reachable_nodes(group)),
                    format::format_chunk_key(layout_.chunk.key), reason);
}

}  // namespace sparsefs::store
