#pragma once

#include "store/cluster/erasure_code.h"
#include "store/cluster/request_group.h"

namespace sparsefs::store {

// Stores the fragments of one chunk on distinct nodes, over one or more rounds, under the rule of put_policy.h.
class ChunkPut {
 public:
  // `chunk` has its block hashes, and must outlive the put.
  ChunkPut(NodeClient& client, const ChunkLayout& configured_layout, EncodedChunk& chunk)
      : client_(client), configured_layout_(configured_layout), chunk_(chunk) {}

  // Sends the fragments that are still missing. Fails with kUnavailable if another round may succeed.
  Status run_round(RequestGroup& group);
  // Lets later rounds choose a smaller code because nodes are full. Until then, such a round fails with kNoSpace.
  void exclude_full_nodes() { excludes_full_nodes_ = true; }

 private:
  struct Attempt {
    size_t index;
    NodeIndex node;
    RequestId request;
  };
  struct Fragment {
    net::HttpBody record;
    NodeIndex stored_node = kNoNode;
    SteadyClock::time_point store_time;
  };

  size_t count_code_nodes(const PlacementMap& map, size_t max_count) const;
  ErasureScheme select_scheme(const PlacementMap& map) const;
  void encode_fragments(ErasureScheme scheme);
  void collect_acknowledgements(const RequestGroup& group);
  void start_missing_fragments(RequestGroup& group);
  NodeIndex select_node(const RequestGroup& group, size_t index,
                        const std::function<bool(NodeIndex)>& is_eligible) const;
  bool should_wait(const RequestGroup& group) const;
  void confirm_old_fragments(const RequestGroup& group);
  bool is_stored(size_t index) const { return fragments_[index].stored_node != kNoNode; }
  bool has_stored_on(NodeIndex node) const { return std::ranges::contains(fragments_, node, &Fragment::stored_node); }
  size_t count_stored_fragments() const;
  size_t count_reachable_nodes(const RequestGroup& group) const;
  bool is_durable(const RequestGroup& group) const;
  bool lacks_space(const RequestGroup& group, size_t full_count) const;
  Status describe_failure(const RequestGroup& group) const;

  NodeClient& client_;
  const ChunkLayout configured_layout_;
  EncodedChunk& chunk_;
  bool excludes_full_nodes_ = false;
  ChunkLayout layout_;
  std::vector<Fragment> fragments_;  // By index in `layout_`.

  // Of the current round.
  Placement placement_;
  std::vector<NodeIndex> target_nodes_;  // By fragment index: where it is stored or was last sent, or else its primary.
  std::vector<Attempt> attempts_;
};

}  // namespace sparsefs::store
