#include "store/anchor/member_selection.h"

#include <map>

#include "store/anchor/paxos_codec.h"
#include "store/policy/placement.h"

namespace sparsefs::store {
namespace {

constexpr size_t kMinMemberCount = 3;

std::string get_host(const AnchorMember& node) { return get_machine_name({.address = node.address}); }

size_t count_in_rack(const AnchorMembers& nodes, const AnchorMember& node) {
  return node.rack.empty() ? 0 : std::ranges::count(nodes, node.rack, &AnchorMember::rack);
}

// Moves nodes from `pool` to `selected` until that has `count`.
void take_spread_nodes(const AnchorMembers& members, size_t count, AnchorMembers pool, AnchorMembers& selected) {
  const auto compute_cost = [&](const AnchorMember& node) {
    return std::tuple(count_in_rack(selected, node), std::ranges::count(selected, get_host(node), get_host),
                      !std::ranges::contains(members, node.name, &AnchorMember::name));
  };
  while (selected.size() < count && !pool.empty()) {
    const auto best = std::ranges::min_element(pool, {}, compute_cost);
    selected.push_back(*best);
    pool.erase(best);
  }
}

// Lower is better: the negated size, the pairs of nodes that share a rack, and those that share a machine.
std::tuple<ptrdiff_t, size_t, size_t> rate_spread(const AnchorMembers& nodes) {
  size_t rack_pair_count = 0;
  size_t machine_pair_count = 0;
  for (const AnchorMember& node : nodes) {
    rack_pair_count += std::max<size_t>(1, count_in_rack(nodes, node));
    machine_pair_count += std::ranges::count(nodes, get_host(node), get_host);
  }
  return {-std::ssize(nodes), rack_pair_count, machine_pair_count};
}

AnchorMembers select_with_timeout(const AnchorMembers& members, std::span<const MemberCandidate> candidates,
                                  size_t target_count, Duration down_timeout) {
  AnchorMembers pool;
  AnchorMembers dead_members;
  for (const auto& [node, down_duration] : candidates) {
    const auto member = std::ranges::find(members, node.name, &AnchorMember::name);
    if (node.id != 0) {
      // Copies of one disk may run under two names.
      if (!std::ranges::contains(pool, node.id, &AnchorMember::id)) pool.push_back(node);
    } else if (member != members.end()) {
      (down_duration < down_timeout ? pool : dead_members).push_back(*member);
    }
  }
  AnchorMembers selected = pool;
  std::erase_if(selected,
                [&](const auto& node) { return !std::ranges::contains(members, node.name, &AnchorMember::name); });
  // The greedy choice depends on its start, so only an improvement replaces a working member.
  for (;;) {
    AnchorMembers next;
    take_spread_nodes(selected, target_count, pool, next);
    if (rate_spread(next) >= rate_spread(selected)) break;
    selected = std::move(next);
  }
  // Dropping a member from an odd number tolerates no more failures, and it may return.
  take_spread_nodes(members, std::clamp(selected.size() | 1, kMinMemberCount, target_count), std::move(dead_members),
                    selected);
  std::ranges::sort(selected, {}, &AnchorMember::name);
  return selected;
}

size_t count_working_members(const AnchorMembers& members, std::span<const MemberCandidate> candidates) {
  return std::ranges::count_if(members, [&](const AnchorMember& member) {
    return std::ranges::contains(candidates, member.id, [](const MemberCandidate& other) { return other.node.id; });
  });
}

// A lower m never shrinks the anchor, or processes with different settings would undo each other's changes.
size_t compute_target_count(size_t member_count, std::span<const MemberCandidate> candidates, size_t parity_count) {
  std::map<std::string, size_t> rack_sizes;
  for (const MemberCandidate& candidate : candidates) ++rack_sizes[candidate.node.rack];
  // Two halves of m+1 stand for 2m+1. Rounding them up while a rack lacks a node would raise m for good.
  if (rack_sizes.size() == 2 && member_count > 0 && member_count % 2 == 0) --member_count;
  const size_t min_count = std::max({kMinMemberCount, 2 * parity_count + 1, member_count});
  // One of two racks has a majority of any odd number.
  const size_t half_count = (min_count + 1) / 2;
  const bool has_two_halves = rack_sizes.size() == 2 && std::ranges::all_of(rack_sizes, [&](const auto& rack) {
                                return !rack.first.empty() && rack.second >= half_count;
                              });
  return std::min(kMaxAnchorMemberCount, has_two_halves ? 2 * half_count : min_count | 1);
}

}  // namespace

AnchorMembers select_members(const AnchorMembers& members, std::span<const MemberCandidate> candidates,
                             size_t parity_count, Duration dead_node_timeout) {
  const size_t target_count = compute_target_count(members.size(), candidates, parity_count);
  AnchorMembers selected =
      select_with_timeout(members, candidates, target_count, std::min(kMemberReplacementDelay, dead_node_timeout));
  const bool is_weaker =
      selected.size() < members.size() || (can_survive_rack_loss(members) && !can_survive_rack_loss(selected));
  if (is_weaker && count_working_members(members, candidates) >= compute_majority(members.size())) {
    selected = select_with_timeout(members, candidates, target_count, dead_node_timeout);
  }
  return count_working_members(selected, candidates) >= compute_majority(selected.size()) ? selected : members;
}

// A half moves the anchor to at least three nodes, of which it must be a majority.
size_t count_tolerated_failures(size_t member_count) { return member_count < kMinMemberCount ? 0 : member_count / 2; }

bool can_survive_rack_loss(const AnchorMembers& members) {
  return std::ranges::all_of(members, [&](const AnchorMember& member) {
    return std::max<size_t>(1, count_in_rack(members, member)) <= count_tolerated_failures(members.size());
  });
}

}  // namespace sparsefs::store
