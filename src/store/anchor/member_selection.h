#pragma once

// Which store nodes should be the anchor's members. No I/O or clock.

#include "store/anchor/paxos_state.h"

namespace sparsefs::store {

// A member that is down for this long is replaced, if that costs no redundancy.
inline constexpr Duration kMemberReplacementDelay = std::chrono::seconds(3);

// A node that is neither draining nor removed.
struct MemberCandidate {
  AnchorMember node;  // The ID is 0 unless its acceptor works.
  Duration down_duration{};
};

// Returns 2m+1 nodes, at least three, or all if there are fewer; spread over racks and then over machines. Two racks
// get m+1 each if they have them. It keeps as many of `members` as that allows, and returns them unchanged unless a
// majority of the result works. While a majority of `members` works, a change that leaves fewer, or lets one rack hold
// too many, waits until the nodes have been down for `dead_node_timeout`.
AnchorMembers select_members(const AnchorMembers& members, std::span<const MemberCandidate> candidates,
                             size_t parity_count, Duration dead_node_timeout);

// How many members may be down. If that is half of them, commits pause until maintenance has moved the anchor.
size_t count_tolerated_failures(size_t member_count);

// Whether the anchor tolerates the loss of any one rack. A node without a rack is its own.
bool can_survive_rack_loss(const AnchorMembers& members);

}  // namespace sparsefs::store
