#include "store/policy/put_planner.h"

#include "store/policy/put_policy.h"

namespace sparsefs::store {
namespace {

constexpr Duration kMaxAcknowledgementAge = std::chrono::seconds(2);

// Returns, by failure domain, whether several of its nodes are late. A fragment's other candidate is usually in the
// same rack, so a fault of that rack would delay its hedge as well.
std::vector<bool> find_late_racks(const PlacementMap& map, const NodeHealth& health) {
  std::vector<size_t> sizes(map.members().size());
  std::vector<size_t> late_counts(sizes.size());
  for (const NodeIndex node : map.list_serving_nodes()) {
    ++sizes[map.get_failure_domain(node)];
    late_counts[map.get_failure_domain(node)] += health.get_condition(node).has_stragglers;
  }
  std::vector<bool> is_late(sizes.size());
  for (size_t rack = 0; rack < sizes.size(); ++rack)
    is_late[rack] = late_counts[rack] >= std::max<size_t>(2, sizes[rack] / 8);
  return is_late;
}

}  // namespace

void PutPlanner::begin_round(const PlacementMap& map) {
  begin_round(
      map, [&](const ChunkLayout& layout) { return map.place_chunk(layout.chunk.key.id, layout.count_fragments()); });
}

void PutPlanner::begin_round(const PlacementMap& map,
                             const std::function<Placement(const ChunkLayout&)>& place_layout) {
  map_ = &map;
  const ErasureScheme scheme = select_scheme();
  if (fragments_.empty() || scheme < layout_.scheme || (scheme > layout_.scheme && count_stored_fragments() == 0)) {
    layout_ = {configured_layout_.chunk, scheme};
    fragments_.assign(layout_.count_fragments(), {});
  }
  placement_ = place_layout(layout_);
  target_nodes_ = placement_.primary_nodes;
  for (size_t index = 0; index < fragments_.size(); ++index) {
    if (is_stored(index)) target_nodes_[index] = fragments_[index].stored_node;
  }
  attempts_.clear();
}

// Counts the nodes that decide the code. Stopping at `max_count` keeps the cost independent of the size of the cluster.
size_t PutPlanner::count_code_nodes(size_t max_count) const {
  size_t count = 0;
  for (NodeIndex node = 0; node < map_->members().size() && count < max_count; ++node) {
    if (map_->members()[node].state != ServerState::kActive) continue;
    const NodeCondition condition = health_.get_condition(node);
    count += has_stored_on(node) || (excludes_full_nodes_ ? condition.is_usable() : condition.is_working());
  }
  return count;
}

ErasureScheme PutPlanner::select_scheme() const {
  return select_write_scheme(configured_layout_, count_code_nodes(configured_layout_.count_fragments()));
}

void PutPlanner::update_request(RequestId id, RequestProgress progress) {
  Attempt& attempt = attempts_.at(id);
  attempt.progress = progress;
  if (is_stored(attempt.index) || !progress.has_succeeded()) return;
  fragments_[attempt.index] = {attempt.node, clock_.now()};
  target_nodes_[attempt.index] = attempt.node;
}

std::vector<PutPlanner::Action> PutPlanner::plan_requests() {
  const auto is_usable = [&](NodeIndex node) { return health_.get_condition(node).is_usable(); };
  const auto is_healthy = [&](NodeIndex node) {
    const NodeCondition condition = health_.get_condition(node);
    return condition.is_usable() && !condition.is_suspect;
  };
  std::vector<Action> actions;
  for (size_t index = 0; index < fragments_.size(); ++index) {
    if (is_stored(index)) continue;
    const auto has_pending_attempt = [&](const auto& predicate) {
      return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
        return attempt.index == index && attempt.progress.is_pending() && predicate(attempt);
      });
    };
    if (has_pending_attempt([](const Attempt& attempt) { return attempt.progress.is_running(); })) continue;
    const bool is_hedge = has_pending_attempt([](const Attempt&) { return true; });
    NodeIndex node = kNoNode;
    if (is_hedge) {
      const std::vector<bool> is_late = find_late_racks(*map_, health_);
      node = select_node(
          index, [&](NodeIndex other) { return !is_late[map_->get_failure_domain(other)] && is_healthy(other); });
    }
    if (node == kNoNode) node = select_node(index, is_healthy);
    if (node == kNoNode && !has_pending_attempt([&](const Attempt& attempt) { return is_usable(attempt.node); })) {
      node = select_node(index, is_usable);
      if (node == kNoNode)
        node = select_node(index, [&](NodeIndex other) { return !health_.get_condition(other).is_silent; });
    }
    if (node == kNoNode) continue;
    target_nodes_[index] = node;
    actions.emplace_back(index, node, is_hedge);
    attempts_.push_back({actions.back()});
  }
  return actions;
}

// Returns the nodes of all fragments but `index`. A hedged one counts in each rack where an attempt may yet succeed.
std::vector<NodeIndex> PutPlanner::list_occupied_nodes(size_t index) const {
  std::vector<NodeIndex> nodes = target_nodes_;
  nodes[index] = kNoNode;
  for (const Attempt& attempt : attempts_) {
    if (attempt.index == index || is_stored(attempt.index) || !attempt.progress.is_pending()) continue;
    const NodeIndex target = target_nodes_[attempt.index];
    if (map_->get_failure_domain(attempt.node) != map_->get_failure_domain(target)) nodes.push_back(attempt.node);
  }
  return nodes;
}

bool PutPlanner::keeps_rack_spread(NodeIndex node, std::span<const NodeIndex> occupied) const {
  return map_->count_in_rack(node, occupied) < layout_.scheme.parity_fragments;
}

// Whether a node that is at worst slow could take one more fragment without making the chunk depend on its rack.
bool PutPlanner::can_keep_rack_spread(std::span<const NodeIndex> occupied) const {
  if (placement_.rack_limit > layout_.scheme.parity_fragments) return false;
  const auto is_choice = [&](NodeIndex node) {
    if (node == kNoNode || std::ranges::contains(occupied, node) || !keeps_rack_spread(node, occupied)) return false;
    const NodeCondition condition = health_.get_condition(node);
    return condition.is_usable() && !condition.is_listed_as_down;
  };
  return std::ranges::any_of(placement_.primary_nodes, is_choice) ||
         std::ranges::any_of(placement_.fallback_nodes, is_choice);
}

NodeIndex PutPlanner::select_node(size_t index, const std::function<bool(NodeIndex)>& is_eligible) const {
  const std::vector<NodeIndex> occupied = list_occupied_nodes(index);
  const auto is_available = [&](NodeIndex node) {
    // A node whose fragment a hedge has stored elsewhere is free for another.
    const auto excludes_node = [&](const Attempt& attempt) {
      return attempt.node == node && (!is_stored(attempt.index) || attempt.progress.has_failed());
    };
    return node != kNoNode && !std::ranges::contains(occupied, node) &&
           std::ranges::none_of(attempts_, excludes_node) && is_eligible(node);
  };
  std::vector<NodeIndex> nodes;
  std::ranges::copy_if(placement_.get_candidates(index), std::back_inserter(nodes), is_available);
  if (nodes.size() == 2 && health_.get_put_load(nodes[1]) < health_.get_put_load(nodes[0])) {
    std::swap(nodes[0], nodes[1]);
  }
  for (const NodeIndex node : nodes) {
    if (map_->count_in_rack(node, occupied) < placement_.rack_limit) return node;
  }
  std::ranges::copy_if(placement_.fallback_nodes, std::back_inserter(nodes), is_available);
  // The primary node of a fragment that went elsewhere is free too.
  std::ranges::copy_if(placement_.primary_nodes, std::back_inserter(nodes), is_available);
  const NodeIndex node = map_->select_fallback_node(nodes, occupied);
  return node == kNoNode || keeps_rack_spread(node, occupied) || !can_keep_rack_spread(occupied) ? node : kNoNode;
}

bool PutPlanner::should_wait() const {
  bool has_pending_attempt = false;
  for (const Attempt& attempt : attempts_) {
    if (is_stored(attempt.index) || !attempt.progress.is_pending()) continue;
    if (attempt.progress.is_running()) return true;
    has_pending_attempt = true;
  }
  return has_pending_attempt && !is_durable() && select_scheme() >= layout_.scheme;
}

std::vector<NodeIndex> PutPlanner::list_nodes_to_confirm() const {
  std::vector<NodeIndex> nodes;
  for (const Fragment& fragment : fragments_) {
    const bool is_old = clock_.now() - fragment.store_time > kMaxAcknowledgementAge;
    if (fragment.stored_node != kNoNode && is_old) nodes.push_back(fragment.stored_node);
  }
  return nodes;
}

void PutPlanner::record_confirmation(std::span<const NodeIndex> nodes, std::span<const FragmentHolder> holders) {
  for (size_t index = 0; index < fragments_.size(); ++index) {
    NodeIndex& node = fragments_[index].stored_node;
    const auto is_this_fragment = [&](const FragmentHolder& holder) {
      return holder.node == node && holder.fragment.id == FragmentId{layout_, static_cast<uint8_t>(index)} &&
             !holder.fragment.is_damaged;
    };
    if (std::ranges::contains(nodes, node) && std::ranges::none_of(holders, is_this_fragment)) node = kNoNode;
  }
}

size_t PutPlanner::count_stored_fragments() const {
  return fragments_.size() - std::ranges::count(fragments_, kNoNode, &Fragment::stored_node);
}

// Old failures alone are no evidence, since the node may have returned. Nor is one timeout: the node may be slow.
size_t PutPlanner::count_reachable_nodes() const {
  const auto is_unreachable = [&](NodeIndex node) {
    const NodeCondition condition = health_.get_condition(node);
    return condition.is_silent || std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
             if (attempt.node != node || attempt.progress.has_succeeded() || attempt.progress.is_running())
               return false;
             const bool has_error = attempt.progress.state == RequestState::kFailed;
             return has_error ? condition.is_failing_puts : condition.is_hung;
           });
  };
  size_t count = 0;
  for (NodeIndex node = 0; node < map_->members().size(); ++node) {
    count += has_stored_on(node) || (map_->members()[node].state == ServerState::kActive && !is_unreachable(node));
  }
  return count;
}

size_t PutPlanner::count_required_fragments() const {
  return store::count_required_fragments(layout_, count_reachable_nodes());
}

bool PutPlanner::is_durable() const {
  const size_t stored_count = count_stored_fragments();
  return stored_count == fragments_.size() || stored_count >= count_required_fragments();
}

bool PutPlanner::is_fully_redundant() const {
  if (count_stored_fragments() < std::min(fragments_.size(), map_->count_active_nodes())) return false;
  const size_t stored_count = count_stored_fragments();
  const auto survives_loss = [&](size_t lost_count) {
    return stored_count >= lost_count + layout_.count_data_fragments();
  };
  std::vector<NodeIndex> nodes;
  for (const Fragment& fragment : fragments_) {
    if (fragment.stored_node != kNoNode) nodes.push_back(fragment.stored_node);
  }
  return !survives_loss(placement_.rack_limit) ||
         std::ranges::all_of(nodes, [&](NodeIndex node) { return survives_loss(map_->count_in_rack(node, nodes)); });
}

// Whether the next round would fail too while `full_count` nodes stay full. An unreachable node offers no space.
bool PutPlanner::lacks_space(size_t full_count) const {
  const ChunkLayout next_layout{layout_.chunk, select_scheme()};
  if (!excludes_full_nodes_ && next_layout.count_data_fragments() > 1) {
    return count_code_nodes(SIZE_MAX) < full_count + next_layout.count_fragments();
  }
  const size_t reachable_count = count_reachable_nodes();
  const ChunkLayout copies{layout_.chunk, {1, layout_.scheme.parity_fragments}};
  return reachable_count < full_count + store::count_required_fragments(copies, reachable_count);
}

ErrorCode PutPlanner::classify_failure() const {
  size_t full_count = 0;
  size_t rejected_count = 0;
  for (const Attempt& attempt : attempts_) {
    full_count += attempt.progress.has_error(ErrorCode::kNoSpace);
    rejected_count += attempt.progress.has_error(ErrorCode::kPermissionDenied);
  }
  if (rejected_count > 0 && rejected_count == attempts_.size()) return ErrorCode::kPermissionDenied;
  return full_count > 0 && lacks_space(full_count) ? ErrorCode::kNoSpace : ErrorCode::kUnavailable;
}

}  // namespace sparsefs::store
