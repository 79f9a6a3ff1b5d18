#pragma once

#include "store/policy/node_health.h"
#include "store/policy/repair_plan.h"
#include "store/policy/request_progress.h"

namespace sparsefs::store {

// Decides which node gets which fragment of one chunk, over one or more rounds, and when the chunk is durable under the
// rule of put_policy.h. It has no bytes, does no I/O and never waits. For one thread.
class PutPlanner {
 public:
  // Send fragment `index` of layout() to `node`. The actions of a round are its requests, in the order of their IDs.
  struct Action {
    uint8_t index;
    NodeIndex node;
    bool is_hedge;
  };

  PutPlanner(const NodeHealth& health, const Clock& clock, const ChunkLayout& configured_layout)
      : health_(health), clock_(clock), configured_layout_(configured_layout) {}

  // Forgets the requests of the last round, and may change layout(). `map` must outlive the round.
  void begin_round(const PlacementMap& map);
  // An overload for a caller that caches the placements of `map`.
  void begin_round(const PlacementMap& map, const std::function<Placement(const ChunkLayout&)>& place_layout);
  // Lets later rounds choose a smaller code because nodes are full. Until then, such a round fails with kNoSpace.
  void exclude_full_nodes() { excludes_full_nodes_ = true; }
  void update_request(RequestId id, RequestProgress progress);
  // Call it after each event, and periodically, since a node's health changes without one.
  std::vector<Action> plan_requests();
  // False once the round is over.
  bool should_wait() const;

  // While a put waits for one node, another may lose the fragment that it acknowledged. Returns the nodes that the
  // caller must ask again, and pass to record_confirmation(), before it relies on is_durable().
  std::vector<NodeIndex> list_nodes_to_confirm() const;
  void record_confirmation(std::span<const NodeIndex> nodes, std::span<const FragmentHolder> holders);

  bool is_durable() const;
  // For a round that did not make the chunk durable. Returns kUnavailable if another round may succeed.
  ErrorCode classify_failure() const;
  size_t count_stored_fragments() const;
  size_t count_required_fragments() const;
  bool is_degraded() const { return count_stored_fragments() < configured_layout_.count_fragments(); }
  // For a durable chunk: whether it survives the loss of as many nodes and racks as it would with every node usable.
  bool is_fully_redundant() const;
  const ChunkLayout& layout() const { return layout_; }

 private:
  struct Attempt : Action {
    RequestProgress progress;
  };
  struct Fragment {
    NodeIndex stored_node = kNoNode;
    SteadyClock::time_point store_time;
  };

  size_t count_code_nodes(size_t max_count) const;
  ErasureScheme select_scheme() const;
  std::vector<NodeIndex> list_occupied_nodes(size_t index) const;
  bool keeps_rack_spread(NodeIndex node, std::span<const NodeIndex> occupied) const;
  bool can_keep_rack_spread(std::span<const NodeIndex> occupied) const;
  NodeIndex select_node(size_t index, const std::function<bool(NodeIndex)>& is_eligible) const;
  bool is_stored(size_t index) const { return fragments_[index].stored_node != kNoNode; }
  bool has_stored_on(NodeIndex node) const { return std::ranges::contains(fragments_, node, &Fragment::stored_node); }
  size_t count_reachable_nodes() const;
  bool lacks_space(size_t full_count) const;

  const NodeHealth& health_;
  const Clock& clock_;
  const ChunkLayout configured_layout_;
  bool excludes_full_nodes_ = false;
  ChunkLayout layout_;
  std::vector<Fragment> fragments_;  // By index in `layout_`.

  // The state of the current round.
  const PlacementMap* map_ = nullptr;
  Placement placement_;
  std::vector<NodeIndex> target_nodes_;  // By fragment index: where it is stored or was last sent, or else its primary.
  std::vector<Attempt> attempts_;        // By request ID.
};

}  // namespace sparsefs::store
